package org.tamberlane.simulator.check;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.wins.RecordedWin;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.TakenBy;
import org.tamberlane.simulator.check.CampaignModel.DayModel;

/** One bid in the exchange's books, and what has become of it. */
final class SentBid {
    /** The part of the 15 s of grace that a notice can count on, however the steps of ledger time fall. */
    private static final long SURE_GRACE_MILLIS = 11_000;

    final CampaignModel campaign;
    final DayModel day;
    final Bid bid;

    /** What the bidder promised the exchange. */
    final long windowMillis;

    /** Every win notice that a bidder has taken for it. */
    final List<Notice> wins = new ArrayList<>();

    /** The sum of its rows in the win log. */
    @Nullable
    RecordedWin recorded;

    boolean lost;
    boolean lostInWindow;
    boolean refused;

    /** The least that its refused notices have billed, while it is not on record. */
    long refusedNanoUsd;

    /** Win notices that came in time, and wait for their commit at a bidder that is in touch with the ledger. */
    int timelyWinsWaiting;

    private final Uptime uptime;
    private final long sentUptimeMillis;
    private boolean atRisk;
    private boolean wasPaid;
    private long mayRiseNanoUsd;

    SentBid(CampaignModel campaign, Bid bid, long windowMillis, Uptime uptime) {
        this.campaign = campaign;
        this.day = campaign.day(bid.day());
        this.bid = bid;
        this.windowMillis = windowMillis;
        this.uptime = uptime;
        this.sentUptimeMillis = uptime.millis();
    }

    long ageMillis() {
        return uptime.millis() - sentUptimeMillis;
    }

    /** The horizon runs from the end of a long billing window. */
    long horizonAgeMillis() {
        return ageMillis() - (Windows.isLong(bid.generation()) ? windowMillis : 0);
    }

    long windowEndMillis() {
        return sentUptimeMillis + windowMillis;
    }

    /** Whether a notice that commits now is certainly in time. */
    boolean isInWindow() {
        return ageMillis() <= windowMillis + SURE_GRACE_MILLIS;
    }

    boolean isChargedInFull() {
        return recorded != null && recorded.chargedNanoUsd() == grossNanoUsd(recorded.basis(), recorded.costNanoUsd());
    }

    /** Each price that came without a multiplier, with each multiplier of another notice, rounded up once. */
    Stream<Notice> joinedWins() {
        return wins.stream()
                .filter(win -> win.price().exists())
                .flatMap(priced -> wins.stream()
                        .filter(other -> other.statedMillionths() > 0)
                        .map(other -> {
                            long cost = BigDecimal.valueOf(priced.price().cpmNanos(), 3)
                                    .multiply(BigDecimal.valueOf(other.statedMillionths(), 6))
                                    .multiply(BigDecimal.valueOf(priced.price().ratePicoUsd(), 12))
                                    .setScale(0, RoundingMode.CEILING)
                                    .longValueExact();
                            return new Notice(priced.kind(), bid, cost, 0, TakenBy.NONE, 0, other.statedMillionths());
                        }));
    }

    /** A notice's cost, up to the bid for the impressions that it states. */
    long priceNanoUsd(Notice.Kind kind, long costNanoUsd) {
        return statedMillionths(kind, costNanoUsd)
                .map(stated -> Math.ceilDiv(Math.multiplyExact(bid.mediaNanoUsd(), stated), bid.quantityMillionths()))
                .reduce(Math.min(costNanoUsd, bid.mediaNanoUsd()), Math::min);
    }

    /** The same with its fees. */
    long grossNanoUsd(Notice.Kind kind, long costNanoUsd) {
        return withFees(priceNanoUsd(kind, costNanoUsd), kind, costNanoUsd);
    }

    /** Some media with the fees for the impressions that a notice states, up to those of the bid. */
    long withFees(long mediaNanoUsd, Notice.Kind kind, long costNanoUsd) {
        return bid.fees() == 0
                ? mediaNanoUsd
                : ExactFees.grossNanoUsd(
                        bid,
                        mediaNanoUsd,
                        statedMillionths(kind, costNanoUsd).reduce(bid.quantityMillionths(), Math::min));
    }

    /** Whether that is the kind and cost of a notice which said that no impression is billed. */
    boolean statesZero(Notice.Kind kind, long costNanoUsd) {
        return kind == Notice.Kind.UNPRICED_WIN
                && costNanoUsd == 0
                && wins.stream().anyMatch(win -> win.statedMillionths() == Notice.ZERO_MULTIPLIER);
    }

    private LongStream statedMillionths(Notice.Kind kind, long costNanoUsd) {
        if (statesZero(kind, costNanoUsd)) {
            return LongStream.of(0);
        }
        return Stream.concat(wins.stream(), joinedWins())
                .filter(win -> win.kind() == kind && win.costNanoUsd() == costNanoUsd && win.statedMillionths() > 0)
                .mapToLong(Notice::statedMillionths);
    }

    /** Counts its price among what the ledger must hold, for as long as the exchange could bill it in time, or raise it. */
    void updateRisk() {
        wasPaid |= isChargedInFull();
        boolean risk = !lost && !wasPaid && (timelyWinsWaiting > 0 || (recorded == null && isInWindow()));
        if (risk != atRisk) {
            atRisk = risk;
            day.risk(bid, risk ? bid.reservedNanoUsd() : -bid.reservedNanoUsd());
        }
        long mayRise = recorded != null
                        && recorded.timing() == WinRow.Timing.IN_WINDOW
                        && recorded.mayBeRepriced()
                        && !risk
                        && isInWindow()
                ? bid.reservedNanoUsd() - recorded.chargedNanoUsd()
                : 0;
        day.atRiskNanoUsd += mayRise - mayRiseNanoUsd;
        mayRiseNanoUsd = mayRise;
    }
}
