package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Custody;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Message.Claims;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Wire;

/** Ledger time starts at 1,000 s, and the window is 300 s. */
class ClaimSenderTest {
    private static final long TAKER = 7;
    private static final long NEARLY_DUE = 700_000;

    private final List<Claims> sent = new ArrayList<>();
    private final UncommittedWins wins = new UncommittedWins();
    private final ClaimSender sender = new ClaimSender(0, TAKER, wins, (claims, _) -> sent.add(claims), 0);
    private final CompletableFuture<Void> committed = new CompletableFuture<>();
    private boolean knowsInherited = true;
    private long closingBeforeMillis;

    @Test
    void overdueWinsAreClaimedUntilTheyCommitAndRepeatsCountOnce() {
        wins.add(List.of(win(1, 5, NEARLY_DUE), win(1, 5, NEARLY_DUE), win(2, 5, NEARLY_DUE)), committed, 0);
        tickAt(900);
        assertThat(sent).isEmpty();
        tickAt(1_000);
        assertThat(sent.getLast().largest()).containsExactly(new Claim(new AccountId(1, 5, 1), 2 * 105));

        committed.complete(null);
        for (int second = 2; second < 60; second++) {
            tickAt(second * 1_000L);
        }
        assertThat(sent.subList(1, sent.size())).hasSize(40).allMatch(Claims::isEmpty);
    }

    @Test
    void aWinIsClaimedOnlyOnceItIsNearlyDueAndNeverIfItsMoneyHasLapsed() {
        wins.add(List.of(win(1, 5, 1_000_000), win(2, 6, 600_000)), committed, 0);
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
        wins.add(List.of(win(1, 5, 900_000)), committed, 0);
        tickAt(1_000);
        assertThat(sent).isEmpty();

        closingBeforeMillis = 950_000;
        tickAt(2_000);
        assertThat(sent.getLast().largest()).extracting(Claim::nanoUsd).containsExactly(105L);
    }

    @Test
    void anyBacklogFitsInOneBoundedMessageThatCoversIt() {
        int campaigns = 40_000;
        int each = 6;
        assertThat(campaigns * each).isGreaterThan(UncommittedWins.MOST_WINS);
        wins.add(
                IntStream.range(0, campaigns * each)
                        .mapToObj(number -> win(number, number % campaigns, NEARLY_DUE))
                        .toList(),
                committed,
                0);
        tickAt(1_000);

        Claims claims = sent.getLast();
        int others = campaigns - Claims.MOST_LISTED;
        assertThat(Wire.encode(claims)).hasSizeLessThan(20_000);
        assertThat(claims.largest())
                .allMatch(claim ->
                        claim.nanoUsd() == each * (100L + claim.account().campaign()));
        assertThat(claims.otherCampaigns().cardinality()).isEqualTo(others);
        assertThat(claims.otherNanoUsd()).isEqualTo(each * (100L + others - 1));

        committed.complete(null);
        tickAt(5_000);
        assertThat(sent.getLast().isEmpty()).isTrue();
    }

    @Test
    void anEarlierProcessesClaimsAreReplacedOnlyOnceItsWholeSpoolIsRead() {
        knowsInherited = false;
        wins.inherit(List.of(win(1, 5, 600_000).in(new Custody(3, 600_000, true))), committed, 0);
        tickAt(1_000);
        assertThat(sent).isEmpty();

        knowsInherited = true;
        tickAt(2_000);
        assertThat(sent).extracting(Claims::taker).containsExactly(3L);
    }

    private void tickAt(long millis) {
        long stampMillis = 1_000_000 + millis;
        long nowNanos = millis * Terms.NANOS_PER_MILLI;
        wins.tick(nowNanos);
        sender.tick(
                stampMillis,
                new LedgerTerms(Format.NEWEST, 1, 300_000, stampMillis - 320_000, 0, closingBeforeMillis, 0, List.of()),
                knowsInherited,
                nowNanos);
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
        return new Notice(Notice.Kind.WIN, bid, 1, 0, new Custody(TAKER, 1_000_000, false));
    }
}
