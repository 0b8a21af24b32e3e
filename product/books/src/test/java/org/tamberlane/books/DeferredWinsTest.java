package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;

class DeferredWinsTest {
    private static final GroupId ACME = new GroupId(GroupId.Kind.ADVERTISER, "acme");

    private final Story story = new Story(10);
    private final List<Story> shards = List.of(story, new Story());

    @ParameterizedTest
    @CsvSource({
        "WIN, 400",
        "UNPRICED_WIN, 400",
        "WIN_WITHOUT_MULTIPLIER, 400",
        "WIN, 4000",
        "UNPRICED_WIN, 4000",
        "WIN_WITHOUT_MULTIPLIER, 4000"
    })
    void aNoticeIsDeferredOnlyUntilItsFirstRound(Notice.Kind kind, long delaySeconds) {
        Bid bid = story.holder().want(1).bid();
        Group spent = Group.unlimited(ACME, "acme").withLimits(Campaign.Status.ACTIVE, null, new Money(0));
        shards.forEach(
                shard -> shard.apply(new GroupCommand.Write(spent, Merge.Part.ALL, CampaignWrite.ANY_VERSION, true)));
        story.pass(1_000 * delaySeconds);
        var notice = new Notice(kind, bid, DOLLAR / 1_000, 0);
        assertThat(story.notify(notice)).isEqualTo(Receipt.DEFERRED);

        var round = new ShareRound(
                List.of(shards.stream()
                        .map(shard -> shard.books.state().groups().get(ACME).balance())
                        .toList()),
                1);
        applyEach(round.conclusions(applyEach(round.divisions(applyEach(round.openings())))));

        assertThat(story.notify(notice)).isEqualTo(delaySeconds < 3_600 ? Receipt.SAVED : Receipt.GONE);
    }

    private List<Result> applyEach(List<? extends GroupCommand> byShard) {
        return IntStream.range(0, byShard.size())
                .mapToObj(shard -> shards.get(shard).apply(byShard.get(shard)))
                .toList();
    }
}
