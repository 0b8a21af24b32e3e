package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.helpers.NOPLogger;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.metrics.Meters;
import org.tamberlane.bidder.settings.CookieSettings;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.bidder.url.ConversionTerms;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.Addition;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.spool.KeptFiles;
import org.tamberlane.escrow.token.Token;

/** Real files, with the test in the place of the thread and of the ledger. */
class KeptNoticesTest {
    private static final long AUDIENCE = -7;
    private static final long OTHER_AUDIENCE = 8;
    private static final Settings WITH_NEW_KEY =
            Samples.settings(Map.of("1", new byte[] {1}, "2", new byte[] {2}), "2");

    @TempDir
    Path dataDir;

    private final List<Notice> saved = new ArrayList<>();
    private final List<NoticeOutcome> outcomes = new ArrayList<>();
    private Function<Notice, NoticeOutcome> ledger = _ -> NoticeOutcome.UNSAVED;
    private Settings settings = Samples.SETTINGS;
    private long freeBytes = Long.MAX_VALUE;
    private boolean diskFails;
    private int offers;
    private long nowNanos;
    private PrometheusRegistry metrics;
    private KeptFiles files;
    private KeptNotices kept;

    @BeforeEach
    void start() throws IOException {
        metrics = new PrometheusRegistry();
        files = new KeptFiles(dataDir, new Disk(), NOPLogger.NOP_LOGGER);
        KeptNotices.Committers committers = (notice, sender, ticket) -> {
            offers++;
            NoticeOutcome outcome = ledger.apply(notice);
            if (outcome == NoticeOutcome.SAVED) {
                saved.add(notice);
            }
            sender.answer(ticket, outcome);
        };
        kept = new KeptNotices(files, committers, () -> settings, new Meters(metrics), () -> {});
    }

    @Test
    void eventsOfAnOutageOutlastAKillAndArriveAsTheyWereTaken() throws IOException {
        List<Notice> events =
                new ArrayList<>(List.of(shown(3, 1).click(), shown(0, 2).conversion(5, 20)));
        LongStream.rangeClosed(1, 5_000).forEach(user -> events.add(addition(AUDIENCE, user)));
        events.forEach(this::submit);
        assertThat(outcomes).containsOnly(NoticeOutcome.SPOOLED);
        files.write(false);

        start();
        run(3);
        recover();

        assertThat(saved).hasSameSizeAs(events);
        assertThat(Set.copyOf(saved)).isEqualTo(Set.copyOf(events));
        assertThat(keptFiles()).isEmpty();
        assertThat(files.bytes()).isZero();
    }

    @Test
    void whatTheLedgerHasAnsweredIsNotSentAgain() throws IOException {
        ledger = notice -> notice.bid().number() == 1 ? NoticeOutcome.SAVED : NoticeOutcome.GONE;
        submit(shown(0, 1).click());
        submit(shown(0, 2).click());
        files.write(false);
        run(2);

        assertThat(outcomes).containsExactly(NoticeOutcome.SAVED, NoticeOutcome.GONE);
        assertThat(offers).isEqualTo(2);
        assertThat(keptFiles()).isEmpty();
    }

    @Test
    void eventsThatTheLedgerCannotTakeCostItAnOfferASecondAndHoldUpNoOtherShard() {
        LongStream.range(0, 3_000).forEach(number -> submit(shown(0, number).click()));
        submit(shown(1, 0).click());
        ledger = notice -> notice.bid().shard() == 1 ? NoticeOutcome.SAVED : NoticeOutcome.UNSAVED;
        run(1);
        assertThat(saved).containsExactly(shown(1, 0).click());

        offers = 0;
        run(10);
        assertThat(offers).isEqualTo(10);
    }

    @Test
    void aFloodedAudienceIsMarkedEvenAfterAKillAndTakesNoOthersRoom() throws IOException {
        for (long user = 1; !outcomes.contains(NoticeOutcome.UNSAVED); ) {
            outcomes.clear();
            for (int i = 0; i < 20_000; i++) {
                submit(addition(AUDIENCE, Long.MAX_VALUE - user++));
            }
            files.write(true);
        }
        outcomes.clear();
        List<Notice> others = List.of(addition(OTHER_AUDIENCE, 1), shown(0, 1).click());
        others.forEach(this::submit);
        assertThat(outcomes).containsOnly(NoticeOutcome.SPOOLED);
        assertThat(files.bytes()).isBetween(48L << 20, 49L << 20);
        run(1);

        start();
        ledger = notice -> Addition.of(notice).user() > 1 ? NoticeOutcome.GONE : NoticeOutcome.SAVED;
        run(2);
        assertThat(saved).containsAll(others);
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
    }

    @Test
    void repeatsTakeNoPlaceAndNoRoomAndEachGetsTheFirstsAnswer() {
        List<NoticeCommitter.Sender> underWay = new ArrayList<>();
        kept = new KeptNotices(
                files,
                (_, sender, _) -> underWay.add(sender),
                () -> settings,
                new Meters(new PrometheusRegistry()),
                () -> {});
        List<Notice> events = List.of(
                shown(0, 1).click(), shown(0, 1).conversion(5, 20), shown(0, 1).conversion(6, 20));
        events.forEach(this::submit);
        long bytes = files.bytes();

        for (NoticeOutcome answer : List.of(NoticeOutcome.UNSAVED, NoticeOutcome.SAVED, NoticeOutcome.GONE)) {
            IntStream.range(0, 100).forEach(_ -> events.forEach(this::submit));
            assertThat(underWay).hasSize(3);
            assertThat(files.bytes()).isEqualTo(bytes);
            outcomes.clear();
            underWay.forEach(sender -> sender.answer(0, answer));
            underWay.clear();
            assertThat(outcomes)
                    .hasSizeBetween(300, 303)
                    .containsOnly(answer == NoticeOutcome.UNSAVED ? NoticeOutcome.SPOOLED : answer);
        }
    }

    @Test
    void oneCampaignsFloodOfConversionsLeavesRoomForAnothers() {
        for (long ref = 0; !outcomes.contains(NoticeOutcome.UNSAVED); ) {
            outcomes.clear();
            for (int i = 0; i < 20_000; i++) {
                submit(shown(0, 1).conversion(ref++, 0));
            }
            files.write(true);
        }
        submit(new ShownBid(0, 8, 3, 9, 0, 2, 1_000, "plain", 11, false).conversion(1, 20));
        assertThat(outcomes.getLast()).isEqualTo(NoticeOutcome.SPOOLED);
    }

    @Test
    void damageLosesOnlyItsOwnRecordsAndMarksTheirAudience() throws IOException {
        LongStream.rangeClosed(1, 100).forEach(user -> submit(addition(AUDIENCE, user)));
        files.write(true);
        byte[] bytes = Files.readAllBytes(keptFiles().getFirst());
        bytes[bytes.length / 2] ^= 1;
        Files.write(keptFiles().getFirst(), bytes);

        start();
        recover();

        assertThat(saved).filteredOn(notice -> !Addition.of(notice).isLost()).hasSize(99);
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
        assertThat(counted("additions", "lost")).isOne();
    }

    @Test
    void aDiskThatFailsForAWhileLosesNothing() throws IOException {
        submit(shown(0, 1).click());
        files.write(true);
        start();
        diskFails = true;
        submit(shown(0, 2).click());
        assertThat(files.write(true)).isFalse();
        recover();
        assertThat(saved).containsExactly(shown(0, 2).click());

        diskFails = false;
        recover();
        assertThat(saved).contains(shown(0, 1).click()).hasSize(2);
    }

    @Test
    void aStartWritesNothingSoAFullDiskCannotStopIt() {
        run(1);
        assertThat(dataDir).isEmptyDirectory();
    }

    @Test
    void aDiskThatIsNearlyFullIsLeftToTheWins() throws IOException {
        submit(addition(AUDIENCE, 1));
        files.write(true);
        start();
        freeBytes = 1 << 20;
        submit(shown(0, 1).click());
        files.write(true);
        assertThat(keptFiles()).hasSize(1);

        files.makeRoomForWins(kept);
        assertThat(keptFiles()).isEmpty();
        recover();
        assertThat(saved).contains(shown(0, 1).click());
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
        assertThat(counted("additions", "lost")).isOne();
    }

    @Test
    void aStopMarksTheAudiencesOfTheAdditionsThatItCannotSave() throws IOException {
        submit(addition(OTHER_AUDIENCE, 1));
        files.write(true);
        freeBytes = 1 << 20;
        submit(addition(AUDIENCE, 2));
        assertThat(kept.saveForStop()).isFalse();
        assertThat(counted("additions", "lost")).isOne();

        start();
        recover();
        assertThat(saved).contains(addition(OTHER_AUDIENCE, 1));
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKillMarksTheAudiencesOfTheAdditionsThatWereOnlyInMemory(boolean syncs) throws IOException {
        submit(addition(OTHER_AUDIENCE, 1));
        kept.write(true);
        freeBytes = 1 << 20;
        submit(addition(AUDIENCE, 2));
        kept.write(syncs);

        start();
        recover();
        assertThat(saved).contains(addition(OTHER_AUDIENCE, 1));
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNoneWhoseAdditionsHaveReachedTheLedgerOrTheDiskSince(boolean getsRoom) throws IOException {
        freeBytes = 1 << 20;
        submit(addition(AUDIENCE, 1));
        run(3);
        if (getsRoom) {
            freeBytes = Long.MAX_VALUE;
            run(1);
        } else {
            recover();
        }
        ledger = _ -> NoticeOutcome.UNSAVED;
        freeBytes = 1 << 20;
        submit(addition(OTHER_AUDIENCE, 2));
        run(1);

        start();
        recover();
        assertThat(saved).contains(addition(AUDIENCE, 1));
        assertThat(markedAudiences()).containsExactly(OTHER_AUDIENCE);
    }

    @Test
    void aKillMarksTheAudienceOfAnAdditionThatHasJustMadeRoomForWins() throws IOException {
        submit(addition(AUDIENCE, 1));
        kept.write(true);
        start();
        freeBytes = 1 << 20;
        files.makeRoomForWins(kept);
        kept.write(true);

        start();
        recover();
        assertThat(markedAudiences()).containsExactly(AUDIENCE);
    }

    @Test
    void callsUnderAKeyThatTheBidderLacksWaitForItAndForgedOnesGoThen() throws IOException {
        settings = cutOff(Samples.SETTINGS);
        var signer = new NoticeUrls(WITH_NEW_KEY);
        var win = new Output.Plain();
        signer.writeWin(Token.of(Samples.win(1).bid(), 0), PriceFormat.STANDARD, win);
        var id = new Output.Plain();
        signer.events().writeClickId(Token.of(Samples.win(1).bid(), 0), id);
        String url = text(win).replace("${AUCTION_PRICE}", "1.25");
        var terms = new ConversionTerms("order-é", 20);
        for (Unverified call : List.of(
                Unverified.ofWin(Target.parse(url), 77),
                Unverified.ofWin(Target.parse(url.replace("?price", "AAAA?price")), 77),
                Unverified.ofEvent(Target.parse("/conversion/" + text(id) + "?mail=ann"), terms))) {
            assertThat(kept.keep(call)).isEqualTo(NoticeOutcome.SPOOLED);
        }
        recover();
        assertThat(saved).isEmpty();

        start();
        settings = WITH_NEW_KEY;
        recover();
        ShownBid shown = signer.events().readId(Target.parse("/conversion/" + text(id)));
        assertThat(saved)
                .containsExactlyInAnyOrder(
                        new Notice(Notice.Kind.WIN, Samples.win(1).bid(), 1_250_000, 77), terms.of(shown));
        assertThat(counted("unverified_wins", "not_ours")).isOne();
        assertThat(keptFiles()).isEmpty();
    }

    private void submit(Notice event) {
        kept.submit(event, (_, outcome) -> outcomes.add(outcome), 0);
    }

    private void recover() {
        ledger = _ -> NoticeOutcome.SAVED;
        run(5);
    }

    private void run(int seconds) {
        for (int turn = 0; turn < 10 * seconds; turn++) {
            files.deleteSettled();
            kept.tend(nowNanos += 100_000_000);
            kept.write(true);
        }
    }

    private List<Long> markedAudiences() {
        return saved.stream()
                .filter(notice -> notice.kind() == Notice.Kind.ADDITION)
                .map(Addition::of)
                .filter(Addition::isLost)
                .map(Addition::audience)
                .toList();
    }

    private double counted(String kind, String outcome) {
        return metrics.scrape(name -> name.contains("kept")).get(0).getDataPoints().stream()
                .filter(point -> point.getLabels().get("kind").equals(kind)
                        && point.getLabels().get("outcome").equals(outcome))
                .mapToDouble(point -> ((CounterDataPointSnapshot) point).getValue())
                .sum();
    }

    private List<Path> keptFiles() throws IOException {
        return new DiskFiles().list(dataDir.resolve("kept"));
    }

    private static Settings cutOff(Settings of) {
        return new Settings(
                of.exchangesByName(),
                of.noticeUrl(),
                of.signingSecretsById(),
                of.signingKeyId(),
                Set.of(),
                CookieSettings.DEFAULT,
                of.agreedKeyIds(),
                true,
                () -> false);
    }

    private static String text(Output.Plain out) {
        return new String(out.bytes(), 0, out.length(), ISO_8859_1);
    }

    private static ShownBid shown(int shard, long number) {
        return new ShownBid(shard, 7, 3, 9, 0, number, 1_000, "plain", 11, false);
    }

    private static Notice addition(long audience, long user) {
        return new Addition(audience, user, 1_800_000_000_000L)
                .into(new NoticeFields())
                .notice();
    }

    /** It syncs nothing, which keeps the test quick. */
    private final class Disk extends DiskFiles {
        @Override
        public Output open(Path file) throws IOException {
            requireSound();
            Output real = super.open(file);
            return new Output() {
                @Override
                public void write(ByteBuffer bytes, long position) throws IOException {
                    real.write(bytes, position);
                }

                @Override
                public void sync() {}

                @Override
                public void close() throws IOException {
                    real.close();
                }
            };
        }

        @Override
        public void read(Path file, ByteBuffer into, long position) throws IOException {
            requireSound();
            super.read(file, into, position);
        }

        @Override
        public void syncFolder(Path folder) {}

        @Override
        public long freeBytes(Path folder) {
            return Files.exists(folder) ? freeBytes : super.freeBytes(folder);
        }

        private void requireSound() throws IOException {
            if (diskFails) {
                throw new IOException("Input/output error");
            }
        }
    }
}
