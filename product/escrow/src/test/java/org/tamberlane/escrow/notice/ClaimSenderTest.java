package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;

/** Ledger time starts at 1,000 s, and the window is 300 s. */
class ClaimSenderTest {
    private static final long NEARLY_DUE = 700_000;

    private final List<Claims> sent = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Notices> batches = new ArrayList<>();
    private final Set<Long> saved = new HashSet<>();
    private ModelDisk disk = new ModelDisk(8_000, List.of());
    private NoticeCommitter committer = start();
    private boolean diskWorks = true;
    private long nowNanos;
    private long closingBeforeMillis;

    @Test
    void overdueWinsAreClaimedUntilTheyCommitAndRepeatsCountOnce() {
        take(List.of(win(1, 5, NEARLY_DUE), win(1, 5, NEARLY_DUE), win(2, 5, NEARLY_DUE)));
        tickAt(900);
        assertThat(sent).isEmpty();

        tickAt(1_000);
        assertThat(sent.getLast().largest()).containsExactly(new Claim(new AccountId(1, 5, 1), 2 * 105, NEARLY_DUE));

        acknowledge();
        for (int second = 2; second < 60; second++) {
            tickAt(second * 1_000L);
        }
        assertThat(sent.subList(1, sent.size())).hasSize(40).allMatch(Claims::isEmpty);
    }

    @Test
    void claimsThatOutlastAWindowCountTheYoungWinsToo() {
        take(List.of(win(1, 5, 1_000_000), win(2, 6, NEARLY_DUE)));
        tickAt(1_000);

        assertThat(sent.getLast().largest()).extracting(Claim::nanoUsd).containsExactly(106L, 105L);
    }

    @Test
    void eachPartOfAClaimSaysHowOldItsBidsAre() {
        take(List.of(win(1, 5, 999_000), win(2, 5, NEARLY_DUE), win(3, 5, 996_000)));
        tickAt(1_000);

        var account = new AccountId(1, 5, 1);
        assertThat(sent.getLast().largest())
                .containsExactly(new Claim(account, 105, NEARLY_DUE), new Claim(account, 210, 995_000));
    }

    @Test
    void aWinIsClaimedOnlyOnceItIsNearlyDueAndNeverIfItsMoneyHasLapsed() {
        take(List.of(win(1, 5, 1_000_000), win(2, 6, 600_000)));
        tickAt(200_000);
        assertThat(sent).isEmpty();

        tickAt(280_000);
        tickAt(900_000);
        assertThat(sent)
                .flatExtracting(Claims::largest)
                .extracting(Claim::nanoUsd)
                .containsExactly(105L, 105L);
    }

    @Test
    void aWinIsClaimedWhenManyPeriodsAreAboutToCloseAtOnce() {
        take(List.of(win(1, 5, 900_000)));
        tickAt(1_000);
        assertThat(sent).isEmpty();

        closingBeforeMillis = 950_000;
        tickAt(2_000);
        assertThat(sent.getLast().largest()).extracting(Claim::nanoUsd).containsExactly(105L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBacklogTooLargeToRememberFitsInOneBoundedMessageThatCoversIt(boolean restarts) {
        int campaigns = 40_000;
        int each = 6;
        for (int round = 0; round < each; round++) {
            take(IntStream.range(round * campaigns, (round + 1) * campaigns)
                    .mapToObj(number -> win(number, number % campaigns, NEARLY_DUE))
                    .toList());
            tickAt((round + 1) * 3_000L);
        }
        if (restarts) {
            disk = disk.afterRestart();
            committer = start();
            tickAt(19_000);
        }
        tickAt(22_000);

        Claims claims = sent.getLast();
        int others = campaigns - Claims.MOST_LISTED;
        assertThat(Wire.encode(claims)).hasSizeLessThan(70_000);
        assertThat(claims.largest())
                .allMatch(claim ->
                        claim.nanoUsd() == each * (100L + claim.account().campaign()));
        assertThat(claims.groups().stream()
                        .mapToInt(group -> group.campaigns().size())
                        .sum())
                .isEqualTo(others);
        for (ClaimGroup group : claims.groups()) {
            assertThat(group.campaigns().intStream().mapToLong(campaign -> each * (100L + campaign)))
                    .allMatch(nanoUsd -> nanoUsd <= group.nanoUsd() && group.nanoUsd() < 2 * nanoUsd);
        }

        for (long millis = 23_000; millis < 28_000; millis += 100) {
            tickAt(millis);
            acknowledge();
        }
        assertThat(disk.segments).isEmpty();
        assertThat(sent.getLast().isEmpty()).isTrue();
    }

    /** The newest wins go first while the disk stalls, so a file gets some that are on record before it is summed. */
    @Test
    void winsThatAreKnownOnlyByTheirSumsStayClaimedThoughAnotherFileHoldsMoreThanWasSummed() {
        closingBeforeMillis = 950_000;
        int count = 0;
        for (int round = 0; round < 4; round++) {
            take(wins(count, count += 50_000));
            passTime(3_000);
        }
        diskWorks = false;
        take(wins(count, count += 20_000));
        passTime(3_000);
        passTime(5_000);
        acknowledge();
        passTime(10);
        acknowledge();
        diskWorks = true;
        disk.work();
        for (int round = 0; round < 3; round++) {
            take(wins(count, count += 8_000));
            passTime(3_000);
        }

        while (saved.size() < count) {
            sent.clear();
            passTime(3_000);
            assertThat(sent.getLast().largest().stream()
                            .mapToLong(Claim::nanoUsd)
                            .sum())
                    .isGreaterThanOrEqualTo(105L * (count - saved.size()));
            // No more than a file's worth, so that each state is seen.
            acknowledge(8_000);
        }
    }

    @Test
    void countingIsLeftToAnotherThreadAndItsClaimsKeepTheStampOfItsStart() {
        closingBeforeMillis = 950_000;
        disk.holdsWorkAside = true;
        take(wins(0, 2));
        tickAt(1_000);
        take(wins(2, 3));
        tickAt(2_000);
        assertThat(sent).isEmpty();

        disk.workAside();
        tickAt(2_010);
        Claims claims = sent.getFirst();
        assertThat(claims.largest()).extracting(Claim::nanoUsd).containsExactly(210L);
        assertThat(batches.stream().flatMap(batch -> batch.notices().stream()))
                .allMatch(win -> win.takenBy().takenStampMillis() < claims.stampMillis()
                        == win.bid().number() < 2);
    }

    @Test
    void anEarlierProcessesClaimsAreReplacedOnlyOnceItsWholeSpoolIsRead() {
        disk = new ModelDisk(8_000, List.of(List.of(win(1, 5, 600_000).in(new TakenBy(3, 600_000, true)))));
        committer = start();
        diskWorks = false;
        tickAt(1_000);
        assertThat(sent).isEmpty();

        disk.work();
        tickAt(2_000);
        assertThat(sent).extracting(Claims::taker).containsExactly(3L);
    }

    private NoticeCommitter start() {
        return new NoticeCommitter(0, disk, (_, message) -> record(message), random, nowNanos);
    }

    private void record(Message message) {
        if (message instanceof Notices batch) {
            batches.add(batch);
        } else if (!sent.contains(message)) {
            sent.add((Claims) message);
        }
    }

    private void take(List<Notice> wins) {
        wins.forEach(win -> committer.submit(win, (_, _) -> {}, 0));
        tickAt(nowNanos / Terms.NANOS_PER_MILLI);
    }

    private void passTime(long millis) {
        tickAt(nowNanos / Terms.NANOS_PER_MILLI + millis);
    }

    private void acknowledge() {
        acknowledge(Integer.MAX_VALUE);
    }

    private void acknowledge(int most) {
        for (int left = most; left > 0 && !batches.isEmpty(); ) {
            Notices batch = batches.removeFirst();
            left -= batch.notices().size();
            batch.notices().forEach(win -> saved.add(win.bid().number()));
            var receipts = Collections.nCopies(batch.notices().size(), Receipt.SAVED);
            committer.receive(new NoticeMessage.Receipts(0, batch.batch(), receipts), nowNanos + 1);
        }
    }

    private void tickAt(long millis) {
        long stampMillis = 1_000_000 + millis;
        nowNanos = millis * Terms.NANOS_PER_MILLI;
        var terms =
                new LedgerTerms(Format.NEWEST, 1, 300_000, stampMillis - 320_000, 0, closingBeforeMillis, 0, List.of());
        committer.tick("broker", stampMillis, terms, nowNanos);
        committer.sendClaims("broker", stampMillis, nowNanos);
        if (diskWorks) {
            disk.work();
        }
    }

    private static List<Notice> wins(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> win(number, 5, 900_000))
                .toList();
    }

    /** It reserved 100 more than its campaign's number. */
    private static Notice win(long number, int campaign, long stampMillis) {
        var bid = new Bid(
                0,
                campaign,
                1,
                0,
                Terms.bidderLease(1, 0),
                0,
                number,
                stampMillis,
                100 + campaign,
                1,
                0,
                "",
                "",
                "",
                "");
        return new Notice(Notice.Kind.WIN, bid, 1, 0);
    }
}
