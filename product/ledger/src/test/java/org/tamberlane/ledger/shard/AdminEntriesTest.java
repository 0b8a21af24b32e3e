package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;
import org.tamberlane.ledger.history.HistoryFiles;

class AdminEntriesTest {
    private static final int CAMPAIGNS = 12;

    private ShardBooks books;
    private AdminEntries entries;

    static ShardBooks emptyBooks(Path folder) throws IOException {
        return new ShardBooks(0, 1, log(folder, Segments.WINS), new HistoryFiles(log(folder, Segments.HISTORY)));
    }

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        books = emptyBooks(folder);
        entries = new AdminEntries(books, () -> {});
    }

    @Test
    void aCommandTooLargeForTheLogNeverReachesIt() {
        var result = entries.submit(edit(CampaignWrite.read("a")), ReplicatedLog.MAX_ENTRY_BYTES + 1);

        assertThat(entries.takeLarge()).isEmpty();
        assertThat(result.resultNow()).isInstanceOf(Result.Refused.class);
    }

    @Test
    void smallEditsThatReplaceLargeCampaignsTakeSeveralEntries() throws IOException {
        storeLarge();
        for (int i = 0; i < CAMPAIGNS; i++) {
            var _ = entries.submit(edit(new CampaignWrite(campaign(i, 1), CampaignWrite.ANY_VERSION)), 200);
        }

        int first = entries.takeSmall(true, 0).size();

        assertThat(first).isLessThan(CAMPAIGNS);
        assertThat(entries.takeSmall(false, 0).size()).isEqualTo(CAMPAIGNS - first);
    }

    @Test
    void editsOfTheirStatusShareOne() throws IOException {
        storeLarge();
        for (int i = 0; i < CAMPAIGNS; i++) {
            var _ = entries.submit(edit(Merge.write(Set.of(Merge.Part.STATUS), campaign(i, 1), campaign(i, 1))), 200);
        }

        assertThat(entries.takeSmall(true, 0).size()).isEqualTo(CAMPAIGNS);
    }

    @Test
    void whatTheBooksDateWaitsForTheTimeAndKeepsNoStopBack() {
        Group order = Group.unlimited(GroupId.order("o"), "acme");
        List<Command> dated = List.of(
                new GroupCommand.Write(order, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false),
                new GroupCommand.Copy(List.of(), List.of()),
                new EditCommand.Delete("dana", "a", 1, Command.NO_KEY, Command.NO_KEY),
                new EpochCommand.StateBudgets("dana", List.of(), false));
        entries.hold(true, true);
        var results =
                dated.stream().map(command -> entries.submit(command, 200)).toList();
        var stop = entries.submit(new EditCommand.CopyTurns(List.of()), 200);

        commitOthers();
        assertThat(results).noneMatch(CompletableFuture::isDone);
        assertThat(stop).isDone();

        entries.hold(false, false);
        commitOthers();
        assertThat(results).allMatch(CompletableFuture::isDone);
    }

    @Test
    void whileOnlyTheTimeOfDayIsInDoubtOnlyLiveAudiencesWait() {
        entries.hold(false, true);
        var results = Stream.of(
                        new UserCommand.SetLiveAudience("live", 1, "acme", 30_000, 1, Conditions.NONE),
                        new UserCommand.AddToAudience("live", new Members(1, 1, 0, new long[] {7}), Conditions.NONE))
                .map(command -> entries.submit(command, 200))
                .toList();
        var deletion = entries.submit(new EditCommand.Delete("dana", "a", 1, Command.NO_KEY, Command.NO_KEY), 200);

        commitOthers();
        assertThat(results).noneMatch(CompletableFuture::isDone);
        assertThat(deletion).isDone();

        entries.hold(false, false);
        commitOthers();
        assertThat(results).allMatch(CompletableFuture::isDone);
    }

    private void commitOthers() {
        for (var taken = entries.takeLarge(); !taken.isEmpty(); taken = entries.takeLarge()) {
            AdminEntries.answer(taken, 0, List.of(Result.DONE), null);
        }
    }

    private void storeLarge() throws IOException {
        for (int i = 0; i < CAMPAIGNS; i++) {
            books.apply(books.encode(List.of(edit(new CampaignWrite(campaign(i, 50_000), CampaignWrite.ABSENT)))));
        }
    }

    private static EditCommand.Edit edit(CampaignWrite write) {
        return new EditCommand.Edit("dana", List.of(write));
    }

    private static PackedCampaign campaign(int number, int adBytes) {
        String ads = IntStream.range(0, 60)
                .mapToObj(i -> """
                {"id": "c%d", "type": "banner", "sizes": ["300x250"], "markup": "%s", "domain": "acme.example"}
                """.formatted(i, "x".repeat(adBytes)))
                .collect(Collectors.joining(","));
        return PackedCampaign.of(CampaignJson.parse("""
                {"id": "c%d", "advertiser": "acme", "daily_budget": "1", "bid_cpm": "1", "creatives": [%s]}
                """.formatted(number, ads)));
    }

    private static BlockLog log(Path folder, String suffix) throws IOException {
        return new BlockLog(
                new Segments(folder.resolve(suffix), suffix), _ -> Optional.empty(), Throwable::printStackTrace);
    }
}
