package org.tamberlane.ledger.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.shard.WinSpan;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.books.wins.WinRows;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.BooksShard;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.feed.SecondFeed;

/** Real books, and what a store that starts from nothing is fed from their win log. */
class LiveAudienceFeedTest {
    private static final long START = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final long HOUR = 3_600_000;
    private static final long KEY = 77;
    private static final long LIST = Profile.keyOf("list");
    private static final long ANN = 1;
    private static final long BOB = 2;

    private final BooksShard shard = new BooksShard();
    private final List<Long> rebuiltFrom = new ArrayList<>();
    private final CappedWins wins = new CappedWins(
            shard,
            millis -> {
                rebuiltFrom.add(millis);
                return 0;
            },
            1);
    private long now;

    @BeforeEach
    void makeTheAudience() {
        setTime(START);
        assertThat(set("acme", LIST, HOUR)).as("before the revision").isInstanceOf(Result.Refused.class);
        shard.submit(new TimeCommand.Step(0, 1, true, false, Format.REVISION));
        assertThat(set("acme", LIST, HOUR)).isEqualTo(Result.DONE);
    }

    @Test
    void aPixelAndACallBothAddAndTheBooksDateThemWhateverTheSendersClockShows() throws IOException {
        assertThat(pixel(ANN, now + 1_000 * HOUR)).isEqualTo(Receipt.SAVED);
        add(now - 1_000 * HOUR, BOB);

        assertThat(members()).containsExactly(ANN, BOB);
        assertThat(rebuild().impressions())
                .allMatch(entry ->
                        Profile.wallMillis(entry.tail()) - now < 1_000 && Profile.wallMillis(entry.tail()) >= now);
        assertThat(live().members(now)).isEqualTo(2);
    }

    @Test
    void anErasureEndsEarlierAdditionsAndThoseOnTheirWayButNoLaterOne() throws IOException {
        add(now, ANN, BOB);
        erase(ANN);
        pixel(ANN, now);
        add(now, ANN);
        assertThat(members()).containsExactly(BOB);
        assertThat(live().members(now)).isOne();

        pixel(ANN, now + 2_000);
        assertThat(members()).containsExactly(BOB, ANN);
        erase(ANN);
        assertThat(members()).containsExactly(BOB);
    }

    @Test
    void aPixelFencesItsUsersErasureAndAFloodOnlyThoseWithOlderFences() {
        EditPosition first = shard.position();
        pixel(ANN, now);
        assertThat(eraseAfter(first, ANN)).isInstanceOf(Result.Fenced.class);
        assertThat(eraseAfter(first, BOB)).isEqualTo(Result.DONE);

        var random = new Random(1);
        add(now, random.longs(50_000).toArray());
        EditPosition second = shard.position();
        add(now, random.longs(50_000).toArray());
        assertThat(eraseAfter(first, ANN)).isInstanceOf(Result.Fenced.class);
        assertThat(eraseAfter(second, ANN)).isEqualTo(Result.DONE);
    }

    @Test
    void anAdditionThatIsForwardedHoursLaterBringsNoErasedUserBack() throws IOException {
        long takenMillis = now;
        erase(ANN);
        setTime(START + 5 * HOUR);
        assertThat(List.of(pixel(ANN, takenMillis), pixel(BOB, takenMillis))).containsOnly(Receipt.SAVED);
        assertThat(members()).containsExactly(BOB);
    }

    @Test
    void aBiddersWordOfALostAdditionMarksTheListUntilTheLossIsAccepted() throws IOException {
        assertThat(send(Addition.lostBy(live().pixel()))).isEqualTo(Receipt.SAVED);
        assertThat(live().mayLackMembers(now)).isTrue();
        assertThat(members()).isEmpty();

        set("acme", LIST, HOUR);
        assertThat(live().mayLackMembers(now)).isFalse();
    }

    @Test
    void aMemberExpiresUnlessRenewedAndALongerTimeBringsNobodyBack() throws IOException {
        add(now, ANN, BOB);
        setTime(START + HOUR / 2);
        add(now, BOB);
        setTime(START + HOUR + 5_000);
        assertThat(members()).containsExactly(BOB);

        set("acme", Profile.keyOf("unused"), 48 * HOUR);
        setTime(START + 40 * HOUR);
        assertThat(members()).containsExactly(BOB);
        assertThat(live().members(now)).isOne();
    }

    @Test
    void aRebuildReadsAsFarBackAsMembersStay() throws IOException {
        set("acme", LIST, 100 * HOUR);
        var _ = wins.firstRow();
        assertThat(rebuiltFrom.getLast()).isLessThan(START - 100 * HOUR);
    }

    @Test
    void anAdditionUnderAFalseDateNeitherOutlivesItsTimeNorAnErasure() throws IOException {
        setTime(START + 1_000 * HOUR);
        add(now, ANN, BOB);
        step();
        setTime(START);
        step();
        assertThat(members()).containsExactly(ANN, BOB);

        erase(ANN);
        assertThat(members()).containsExactly(BOB);
        setTime(START + 2 * HOUR);
        assertThat(members()).isEmpty();
    }

    @Test
    void aRestoreKeepsAdditionsAndAnErasureThatIsHandedInEndsThem() throws IOException {
        add(now, ANN, BOB);
        shard.submit(new EpochCommand.Restore(now + 60_000, 0, 1));
        setTime(now + 60_000);
        add(now, BOB);
        assertThat(members()).containsExactly(ANN, BOB);

        shard.submit(new UserCommand.Erase(List.of(new Erasure(ANN, START + 30_000)), Conditions.NONE));
        assertThat(members()).containsExactly(BOB);
    }

    @Test
    void anAudienceThatIsMadeAgainStartsEmptyAndKeepsItsPixelOnlyForItsAdvertiser() throws IOException {
        long pixel = live().pixel();
        add(now, ANN);
        assertThat(set("rival", Profile.keyOf("other"), HOUR)).isNotEqualTo(Result.DONE);

        shard.submit(new UserCommand.RemoveAudience("visitors", LIST, Conditions.NONE));
        assertThat(add(now, BOB)).isNotEqualTo(Result.DONE);
        set("rival", Profile.keyOf("second"), HOUR);
        assertThat(send(new Addition(pixel, BOB, now))).isEqualTo(Receipt.REFUSED);

        shard.submit(new UserCommand.RemoveAudience("visitors", Profile.keyOf("second"), Conditions.NONE));
        set("acme", Profile.keyOf("third"), HOUR);
        assertThat(send(new Addition(pixel, BOB, now))).isEqualTo(Receipt.SAVED);
        assertThat(members()).containsExactly(BOB);
    }

    @Test
    void anUploadThatRacesTheAudiencesMakingDoesNotReplaceIt() {
        shard.submit(new UserCommand.AddMembers(new Members(5, now, 0, new long[] {ANN})));
        assertThat(shard.submit(new UserCommand.SetAudience("visitors", 5, 1, 0, KEY)))
                .isNotEqualTo(Result.DONE);
        assertThat(live().list()).isEqualTo(LIST);
    }

    @Test
    void aFloodSpendsOnlyItsPartOfTheRationAndItsListThenBlocksEverybodyUntilTheLossIsAccepted() throws IOException {
        shard.submit(
                new UserCommand.SetLiveAudience("small", Profile.keyOf("small"), "acme", HOUR, KEY, Conditions.NONE));
        assertThat(admitted(LIST, 0, Format.REVISED)).isEqualTo(8_000);
        assertThat(rebuild().catalog().live())
                .filteredOn(Catalog.Live::mayLackMembers)
                .extracting(Catalog.Live::list)
                .containsExactly(LIST);
        assertThat(admitted(Profile.keyOf("small"), 0, Format.REVISED)).isEqualTo(10);

        set("acme", LIST, HOUR);
        assertThat(live().mayLackMembers(now)).isFalse();
        assertThat(admitted(LIST, 24 * HOUR, Format.NEWEST)).isEqualTo(8_000);
        assertThat(admitted(Profile.keyOf("small"), 24 * HOUR, Format.NEWEST))
                .as("of the next audience")
                .isEqualTo(889);
        assertThat(live().mayLackMembers(now + HOUR))
                .as("once the refused would have expired")
                .isFalse();
    }

    @Test
    void rowsAreSmallAndTheBooksKeepOnlyASampleThatTellsTheSize() throws IOException {
        set("acme", LIST, 24 * HOUR);
        int empty = snapshot().length;
        var random = new Random(1);
        add(now, random.longs(50_000).toArray());
        assertThat(live().members(now)).isBetween(40_000L, 60_000L);
        assertThat(snapshot().length - empty).as("with the marks of the latest").isLessThan(12 * 50_000);
        for (int hour = 0; hour < 2; hour++) {
            for (int second = 0; second < 3_600; second++) {
                step(1_000);
            }
            shard.submit(new TimeCommand.WallTime("a", new ClockReading(now, 1, START), 0, List.of("a"), null));
        }
        assertThat(snapshot().length - empty).isLessThan(5_000);

        Books read = Books.read(new ByteArrayInputStream(snapshot()));
        assertThat(read.state().users().liveListOf("visitors").orElseThrow().members(now))
                .isEqualTo(live().members(now));

        List<WinRow> rows = new ArrayList<>();
        shard.scanWins(0, (_, row) -> rows.add(row));
        assertThat(WinSpan.EMPTY.with(rows.getFirst()))
                .as("what keeps a report from passing over them")
                .isEqualTo(WinSpan.EMPTY);
        var out = new WireWriter();
        WinRows.write(out, rows, Format.NEWEST);
        assertThat(out.size()).isLessThan(16 * rows.size());
        assertThat(WinRows.read(new WireReader(out.toBytes()))).isEqualTo(rows);
    }

    /** Of 20,000 pixels, under a ration of 10,000. */
    private long admitted(long list, long ledgerMillis, int format) {
        return shard.read(books -> {
            var lists = books.state().users().live();
            return LongStream.range(0, 20_000)
                    .filter(_ -> lists.admitPixel(lists.ofList(list), 10_000, format, ledgerMillis, now))
                    .count();
        });
    }

    private byte[] snapshot() throws IOException {
        var out = new ByteArrayOutputStream();
        shard.read(Books::capture).writeTo(out);
        return out.toByteArray();
    }

    private List<Long> members() throws IOException {
        Batch batch = rebuild();
        return batch.impressions().stream()
                .filter(entry -> !batch.catalog()
                        .liveByList()
                        .get(entry.head())
                        .hasExpired(Profile.wallMillis(entry.tail()), batch.wallMillis()))
                .map(Batch.Impression::user)
                .distinct()
                .toList();
    }

    private Batch rebuild() throws IOException {
        var from = new Progress(1, List.of(0L), 0, 0, 0);
        var ask = new Ask(1, Ask.Kind.LATEST, "east", from, 0, List.of());
        List<CappedWins.Read> reads = List.of(wins.read(0, SecondFeed.NONE, 1_000));
        return Batch.decode(shard.read(books -> UserFeed.batch(ask, from, reads, books, KEY, false))
                .encode());
    }

    private LiveList live() {
        return shard.read(books -> books.state().users().liveListOf("visitors").orElseThrow());
    }

    private Result set(String advertiser, long list, long ttlMillis) {
        return shard.submit(
                new UserCommand.SetLiveAudience("visitors", list, advertiser, ttlMillis, KEY, Conditions.NONE));
    }

    private Result add(long sentMillis, long... users) {
        return shard.submit(
                new UserCommand.AddToAudience("visitors", new Members(LIST, sentMillis, 0, users), Conditions.NONE));
    }

    private Receipt pixel(long user, long takenMillis) {
        return send(new Addition(live().pixel(), user, takenMillis));
    }

    private Receipt send(Addition addition) {
        var notices = new NoticeMessage.Notices(
                0, 1, List.of(addition.into(new NoticeFields()).notice()));
        var answer = (Result.Answer) shard.submit(new NoticeCommand.Settle("broker", notices));
        return ((NoticeMessage.Receipts) answer.message()).receipts().getFirst();
    }

    /** As the admin API dates one. */
    private void erase(long user) {
        long millis = Math.max(
                now + 1_500,
                shard.read(books -> books.state().users().erasures().dateOf(user)) + 1);
        shard.submit(
                new UserCommand.Erase(List.of(new Erasure(user, millis)), Conditions.NONE, List.of(), now + 1_500));
    }

    private Result eraseAfter(EditPosition fence, long user) {
        var conditions = new Conditions(CampaignWrite.ANY_VERSION, Command.NO_KEY, fence);
        return shard.submit(new UserCommand.Erase(List.of(new Erasure(user, now)), conditions, List.of(), now));
    }

    private void step() {
        step(1);
    }

    private void step(long byMillis) {
        long fromMillis = shard.read(books -> books.state().timeline().ledgerMillis());
        shard.submit(new TimeCommand.Step(fromMillis, byMillis, false, false, Format.REVISION));
    }

    /** The wall clock leaps, and an operator confirms it. */
    private void setTime(long millis) {
        now = millis;
        shard.submit(new TimeCommand.WallTime("a", new ClockReading(millis, 1, START), 0, List.of("a"), null));
        shard.submit(new TimeCommand.ConfirmTime(millis));
    }
}
