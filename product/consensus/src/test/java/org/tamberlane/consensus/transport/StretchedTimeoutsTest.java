package org.tamberlane.consensus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Function;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class StretchedTimeoutsTest {
    private long term;
    private RaftPeerId leader;
    private boolean isCutOff;
    private Duration sync = Duration.ZERO;

    private final StretchedTimeouts timeouts = new StretchedTimeouts(
            fake(DivisionProperties.class, method -> switch (method) {
                case "minRpcTimeoutMs" -> 600;
                case "maxRpcTimeoutMs" -> 900;
                default -> TimeDuration.ONE_MILLISECOND.multiply(900);
            }),
            fake(DivisionInfo.class, method -> method.equals("getLeaderId") ? leader : term),
            new Strain(0),
            () -> isCutOff,
            () -> sync,
            () -> sync.toMillis() >= 500 ? sync : Duration.ZERO);

    @Test
    void termsThatElectNobodyLengthenTheRounds() {
        assertThat(longestAfterTerms(4)).isEqualTo(2_400);
    }

    @Test
    void termsWithoutAMajorityDoNot() {
        isCutOff = true;
        longestAfterTerms(10);
        isCutOff = false;

        assertThat(longestAfterTerms(1)).isEqualTo(900);
    }

    @Test
    void everyRoundOutlastsTheTwoSyncsOfASlowVote() {
        sync = Duration.ofMillis(300);

        assertThat(timeouts.minRpcTimeoutMs()).isEqualTo(900);
        assertThat(timeouts.maxRpcTimeoutMs()).isEqualTo(1_800);
    }

    @Test
    void evenTheShortestRoundOutlastsARehearsedVote() {
        sync = Duration.ofSeconds(1);

        assertThat(timeouts.minRpcTimeoutMs()).isEqualTo(4_900);
        assertThat(timeouts.maxRpcTimeoutMs()).isEqualTo(5_900);
    }

    @Test
    void aSlowDiskDoesNotDelayNoticingALostLeader() {
        sync = Duration.ofSeconds(5);
        leader = RaftPeerId.valueOf("a");

        assertThat(timeouts.minRpcTimeoutMs()).isEqualTo(600);
        assertThat(timeouts.maxRpcTimeoutMs()).isEqualTo(900);
    }

    @Test
    void theShortestNeverPassesALongestThatIsReadLater() {
        sync = Duration.ofSeconds(5);
        int shortest = timeouts.minRpcTimeoutMs();
        sync = Duration.ZERO;

        assertThat(timeouts.maxRpcTimeoutMs()).isGreaterThanOrEqualTo(shortest);
    }

    private int longestAfterTerms(int terms) {
        int longest = 0;
        for (int left = terms; left > 0; left--) {
            term++;
            longest = timeouts.maxRpcTimeoutMs();
        }
        return longest;
    }

    private static <T> T fake(Class<T> type, Function<String, Object> answers) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> answers.apply(method.getName())));
    }
}
