package org.tamberlane.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountersTest {
    private static final List<GroupId> GROUPS = List.of(GroupId.order("spring"), GroupId.advertiser("acme"));

    @Test
    void aWinIsFiledUnderEveryOwnerAndThoseWithNoCapKeepAHundred() {
        List<FrequencyCap> caps = Stream.of("", "ORDER spring", "ADVERTISER acme")
                .map(owner -> new FrequencyCap(20, "7d", owner))
                .toList();

        for (FrequencyCap cap : caps) {
            List<Counters.Counter> expected = caps.stream()
                    .map(each -> new Counters.Counter(each.key("sale"), 7 * 24, each.equals(cap) ? 40 : 100))
                    .toList();
            assertThat(Counters.of("sale", GROUPS, List.of(cap)).all()).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    @Test
    void aCampaignWithNoCapFilesItsOpenBidsButLengthensNoRebuild() {
        Counters counters = Counters.of("sale", GROUPS, List.of());

        assertThat(counters.all()).hasSize(3);
        assertThat(counters.cappedHours()).isZero();
    }
}
