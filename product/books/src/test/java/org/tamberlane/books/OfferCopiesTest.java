package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;

/** The books keep one array for each offer, whatever its groups add and whichever snapshots are being written. */
class OfferCopiesTest {
    private static final int CAMPAIGNS = 2_000;
    private static final int AD_BYTES = 50_000;
    private static final long HALF_A_COPY = CAMPAIGNS * AD_BYTES / 2L;
    private static final Group ORDER = Group.unlimited(GroupId.order("spring"), "acme");
    private static final Instant END = Instant.parse("2027-06-01T00:00:00Z");

    private final Story story = new Story();

    @BeforeEach
    void fillTheOrder() {
        write(ORDER);
        for (int i = 0; i < CAMPAIGNS; i++) {
            story.put(CampaignJson.parse("""
                    {"id": "c%d", "advertiser": "acme", "order": "spring", "daily_budget": "1", "bid_cpm": "1", "creatives":
                     [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "%s", "domain": "acme.example"}]}
                    """.formatted(i, "x".repeat(AD_BYTES))));
        }
    }

    @Test
    void anOrdersEndIsAddedOnlyWhenADefinitionIsSent() {
        long before = liveBytes();

        write(ORDER.withTimes("UTC", null, END));
        assertThat(liveBytes() - before).isLessThan(HALF_A_COPY);
        story.restart();
        assertThat(liveBytes() - before).isLessThan(HALF_A_COPY);

        List<Instant> ends = new ArrayList<>();
        for (List<Definition> page = after(0);
                !page.isEmpty();
                page = after(page.getLast().sequence())) {
            page.forEach(
                    sent -> ends.add(CampaignCodec.decodeOutline(sent.offer()).endTime()));
        }
        assertThat(ends).hasSize(CAMPAIGNS).containsOnly(END);
    }

    @Test
    void aPauseCopiesNoOfferForASnapshotThatWaits() {
        byte[] expected = Story.bytes(story.books.capture());
        Snapshot waiting = story.books.capture();
        long before = liveBytes();

        write(ORDER.withLimits(Campaign.Status.PAUSED, null, null));
        story.put(Story.campaign("c7", 5, null, "UTC", null, null).withOrder("spring"));

        assertThat(liveBytes() - before).isLessThan(HALF_A_COPY);
        assertThat(Arrays.mismatch(Story.bytes(waiting), expected)).isNegative();
    }

    private List<Definition> after(long sequence) {
        return story.books
                .state()
                .definitions(new FetchDefinitions(0, sequence, false))
                .definitions();
    }

    private void write(Group group) {
        story.apply(new GroupCommand.Write(group, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false));
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
