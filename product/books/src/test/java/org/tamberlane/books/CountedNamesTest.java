package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.LogEntry;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome.Kind;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.CampaignCodec;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.Format;

/** Names and labels take a shard's room, though an entry of format 7 replays as it did. */
class CountedNamesTest {
    private static final Naming LONG = new Naming("x".repeat(255), List.of("€".repeat(255), "y".repeat(255)));
    private static final GroupCommand NAMED_GROUP = new GroupCommand.Write(
            Group.unlimited(GroupId.advertiser("other"), "other").withNaming(LONG),
            Merge.Part.ALL,
            CampaignWrite.ANY_VERSION,
            false);

    @ParameterizedTest
    @ValueSource(ints = {Format.GROUPS, Format.COUNTED_SIZES})
    void aFullShardRefusesThem(int format) {
        var story = new Story(1, format);
        // The fillers share their offers, whose padding is never read.
        byte[] offer = Arrays.copyOf(CampaignCodec.encode(Story.campaign(1).offer()), 1 << 20);
        List<CampaignWrite> fillers = IntStream.range(0, 1_024)
                .mapToObj(i -> new PackedCampaign(
                        Story.campaign("c" + i, 1, null, "UTC", null, null),
                        i > 0 ? offer : Arrays.copyOf(offer, offer.length - 1_000)))
                .map(filler -> new CampaignWrite(filler, CampaignWrite.ABSENT))
                .toList();
        story.books.apply(new LogEntry(format, List.of(new EditCommand.Edit("dana", fillers))), _ -> {});
        boolean counts = format >= Format.COUNTED_SIZES;

        assertThat(story.put(Story.campaign(1).withNaming(LONG)).kind()).isEqualTo(counts ? Kind.FULL : Kind.UPDATED);
        assertThat(((Result.GroupWritten) story.apply(NAMED_GROUP)).kind())
                .isEqualTo(counts ? Kind.FULL : Kind.CREATED);

        story.upgrade();
        assertThat(story.put(story.book().campaign().withStatus(Campaign.Status.PAUSED))
                        .kind())
                .isEqualTo(Kind.UPDATED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Format.GROUPS, Format.COUNTED_SIZES})
    void aDeletionFreesTheirRoomAndARestartCountsAlike(int format) {
        var story = new Story(1, format);
        long bare = story.books.reports().usage().bytes();
        story.put(Story.campaign(1).withNaming(LONG).withStatus(Campaign.Status.ARCHIVED));
        story.apply(NAMED_GROUP);
        assertUsage(story, new Usage(1, bare + 2L * LONG.bytes()));

        story.apply(new EditCommand.Delete("dana", Story.ID, CampaignWrite.ANY_VERSION, 1, 2));

        assertUsage(story, new Usage(0, bare + LONG.bytes()));
        assertThat(story.book().terms().naming()).isEqualTo(format >= Format.COUNTED_SIZES ? Naming.NONE : LONG);
    }

    private static void assertUsage(Story story, Usage expected) {
        assertThat(story.books.reports().usage()).isEqualTo(expected);
        story.restart();
        assertThat(story.books.reports().usage()).isEqualTo(expected);
    }
}
