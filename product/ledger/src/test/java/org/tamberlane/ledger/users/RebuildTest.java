package org.tamberlane.ledger.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.BooksShard;
import org.tamberlane.profiles.MapStore;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.feed.SecondFeed;

/** Random histories of real books, in which every command may be held up after it was dated. */
class RebuildTest {
    private static final long START = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final long KEY = 77;
    private static final long LIST = Profile.keyOf("list");
    private static final int USERS = 6;
    private static final Progress NOTHING = new Progress(1, List.of(0L), 0, 0, 0);

    private final BooksShard shard = new BooksShard();
    private final CappedWins wins = new CappedWins(shard, _ -> 0, 1);
    private final List<Command> onTheirWay = new ArrayList<>();
    private long now = START;
    private long bids;

    @BeforeEach
    void found() {
        report();
        shard.submit(new TimeCommand.Step(0, 1, true, false, Format.REVISION));
        shard.submit(new UserCommand.SetLiveAudience("visitors", LIST, "acme", 86_400_000, KEY, Conditions.NONE));
        var capped = CampaignJson.parse("""
                {"id": "sale", "advertiser": "acme", "daily_budget": "1000", "bid_cpm": "1",
                 "frequency_caps": [{"impressions": 100, "per": "24h"}],
                 "creatives": [{"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "<p>", "domain": "acme.example"}]}
                """);
        shard.submit(new EditCommand.Edit("dana", List.of(new CampaignWrite(capped, CampaignWrite.ANY_VERSION))));
    }

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRebuiltStoreHasWhatARunningOneHas(int seed) throws IOException {
        var random = new Random(seed);
        var running = new MapStore();
        Progress progress = NOTHING;
        List<MapStore.Entry> compared = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            long user = 1L + random.nextInt(USERS);
            switch (random.nextInt(12)) {
                case 0 -> onTheirWay.add(erasure(user));
                case 1 -> onTheirWay.add(addition(user));
                case 2 -> onTheirWay.add(pixel(user));
                case 3 -> onTheirWay.add(win(user, now + random.nextLong(Profile.MOST_CLOCK_LEAD_MILLIS)));
                case 4, 5 -> {
                    now += random.nextInt(2_000);
                    report();
                }
                case 6, 7 -> {
                    progress = feed(running, progress);
                    var rebuilt = new MapStore();
                    feed(rebuilt, NOTHING);
                    assertThat(rebuilt.entries()).as("step %d", step).hasSameElementsAs(running.entries());
                    compared.addAll(running.entries());
                }
                default -> {
                    if (!onTheirWay.isEmpty()) {
                        shard.submit(onTheirWay.remove(random.nextInt(onTheirWay.size())));
                    }
                }
            }
            if (step == 300) {
                restore(user, now - random.nextInt(5_000));
                progress = NOTHING;
            }
        }
        assertThat(compared).anyMatch(entry -> entry.head() == LIST).anyMatch(entry -> entry.head() != LIST);
    }

    /** It has lost one erasure, which a profiles node hands in. */
    private void restore(long erased, long erasedMillis) {
        shard.submit(new EpochCommand.Restore(now, 0, 1));
        report();
        shard.submit(new UserCommand.Erase(List.of(new Erasure(erased, erasedMillis)), Conditions.NONE));
    }

    private Progress feed(MapStore store, Progress from) throws IOException {
        var ask = new Ask(1, Ask.Kind.LATEST, "east", from, 0, List.of());
        List<CappedWins.Read> reads = List.of(wins.read(from.winRows().getFirst(), SecondFeed.NONE, 10_000));
        Batch batch = shard.read(books -> UserFeed.batch(ask, from, reads, books, KEY, false));
        store.apply(batch, Objects.requireNonNull(batch.catalog()));
        return batch.next();
    }

    /** As the admin API dates one. */
    private Command erasure(long user) {
        long untilMillis = now + Profile.MOST_CLOCK_LEAD_MILLIS;
        long lastMillis = shard.read(books -> books.state().users().erasures().dateOf(user));
        var erasure = new Erasure(user, Math.max(untilMillis, lastMillis + 1));
        return new UserCommand.Erase(List.of(erasure), Conditions.NONE, List.of(), untilMillis);
    }

    private Command addition(long user) {
        long lastMillis = shard.read(books -> books.state().users().erasures().latestMillis());
        var page = new Members(LIST, Math.max(now, lastMillis + 1), 0, new long[] {user});
        return new UserCommand.AddToAudience("visitors", page, Conditions.NONE);
    }

    private Command pixel(long user) {
        long pixel = shard.read(books ->
                books.state().users().liveListOf("visitors").orElseThrow().pixel());
        return settle(new Addition(pixel, user, now).into(new NoticeFields()).notice());
    }

    private Command win(long user, long bidMillis) {
        CampaignBook book = shard.read(books -> books.state().campaignsById().get("sale"));
        long epoch = shard.read(books -> books.state().epochs().getLast().tag());
        var bid = new Bid(
                0,
                book.number(),
                1,
                book.today().epochDay(),
                1,
                0,
                ++bids,
                1,
                1_000,
                1_000_000,
                bidMillis,
                "one",
                "c",
                "r",
                "1",
                epoch,
                Bid.NO_SOURCE,
                user,
                ForeignBid.NONE,
                List.of());
        return settle(new Notice(Notice.Kind.WIN, bid, 1_000, bidMillis));
    }

    private static Command settle(Notice notice) {
        return new NoticeCommand.Settle("broker", new NoticeMessage.Notices(0, 1, List.of(notice)));
    }

    private void report() {
        shard.submit(new TimeCommand.WallTime("a", new ClockReading(now, 1, now), 0, List.of("a"), null));
    }
}
