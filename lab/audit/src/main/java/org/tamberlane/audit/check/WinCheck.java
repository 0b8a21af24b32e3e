package org.tamberlane.audit.check;

import static org.tamberlane.audit.witness.Event.NEVER;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.Dollars;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.summary.Account;
import org.tamberlane.audit.summary.ListedWin;
import org.tamberlane.audit.summary.Run;
import org.tamberlane.audit.summary.Settlement;
import org.tamberlane.audit.summary.Summary;
import org.tamberlane.audit.summary.Tally;
import org.tamberlane.audit.summary.Times;
import org.tamberlane.audit.summary.WinDigest;
import org.tamberlane.audit.witness.Event.Fault;

/** Compares the ledger's win log, streamed once, with the wins that the exchange sent. */
final class WinCheck {
    private record Totals(long wins, long charged, long fees, long writtenOff) {
        static final Totals NONE = new Totals(0, 0, 0, 0);

        static Totals of(Spend spend) {
            return new Totals(spend.wins(), spend.charged(), spend.fees(), spend.writtenOff());
        }

        Totals plus(Totals other) {
            return new Totals(
                    wins + other.wins, charged + other.charged, fees + other.fees, writtenOff + other.writtenOff);
        }

        boolean atMost(Totals other) {
            return wins <= other.wins
                    && charged <= other.charged
                    && fees <= other.fees
                    && writtenOff <= other.writtenOff;
        }
    }

    private final Summary summary;
    private final WriteOffCheck writeOffs;
    private final Instant start;
    private final NavigableSet<String> runIds;
    private final Map<String, ListedWin> listedByBidId = new HashMap<>();
    private final Set<String> listedAndLogged = new HashSet<>();
    private final Map<CampaignDay, WinDigest> unlistedInLog = new HashMap<>();
    private final Map<CampaignDay, Totals> logTotals = new HashMap<>();
    private final Map<CampaignDay, Long> chargedBeforeRun = new HashMap<>();
    private final Map<CampaignDay, Long> chargedLater = new HashMap<>();
    private final Tally offences = new Tally();
    private final Corrections corrections = new Corrections(this::check, this::mayHaveBeenSpooled, offences);
    private long charged;

    WinCheck(Summary summary, WriteOffCheck writeOffs) {
        this.summary = summary;
        this.writeOffs = writeOffs;
        start = Instant.EPOCH.plusNanos(summary.start());
        runIds = new TreeSet<>(summary.runs().stream().map(Run::id).toList());
        for (ListedWin win : summary.listedWins()) {
            if (listedByBidId.put(win.settlement().bidId(), win) != null) {
                offences.add(() -> "two bids have the id " + win.settlement().bidId());
            }
        }
    }

    void read(WinLine line) {
        // It is no win, so one of these runs' that has only such a line is missed below.
        if (line.has("unverified") && line.cost() == 0 && line.charged() == 0 && line.writtenOff() == 0) {
            return;
        }
        logTotals.merge(
                line.campaignDay(),
                new Totals(line.has("correction") ? 0 : 1, line.charged(), line.fees(), line.writtenOff()),
                Totals::plus);
        if (line.cost() != line.media() + line.writtenOff()) {
            offences.add(() -> "cost is not charged, less fees, plus written off in " + line);
        }
        ListedWin listed = listedByBidId.get(line.bidId());
        if (line.has("after_final_day") && listed != null && listed.day() != null) {
            chargedLater.merge(new CampaignDay(line.campaignDay().campaign(), listed.day()), line.charged(), Long::sum);
        }
        corrections.read(line);
    }

    /** Call after the last line. */
    void finish() {
        corrections.finish();
    }

    private void check(WinLine line) {
        ListedWin listed = listedByBidId.get(line.bidId());
        if (listed != null) {
            charged += line.charged();
            compare(listed, line);
        } else if (isOfTheseRuns(line)) {
            charged += line.charged();
            unlistedInLog.merge(
                    line.campaignDay(),
                    WinDigest.of(line.bidId(), line.cost(), line.charged(), line.fees()),
                    WinDigest::plus);
            writeOffs.addPriceAboveBid(line.writtenOff());
        } else if (OffsetDateTime.parse(line.noticeTime()).toInstant().isBefore(start)) {
            chargedBeforeRun.merge(line.campaignDay(), line.charged(), Long::sum);
        }
    }

    /** What later days' lines show as charged to this one's budget, as it was final. */
    long chargedLater(CampaignDay campaignDay) {
        return chargedLater.getOrDefault(campaignDay, 0L);
    }

    long chargedBeforeRun(CampaignDay campaignDay) {
        return chargedBeforeRun.getOrDefault(campaignDay, 0L);
    }

    /** Wins may still be arriving, so the log must sum to something between the spend read before it and after. */
    void checkSums(Map<CampaignDay, Spend> before, Map<CampaignDay, Spend> after) {
        Set<CampaignDay> days = new HashSet<>(after.keySet());
        summary.accounts().forEach(account -> days.add(account.campaignDay));
        for (CampaignDay day : days) {
            Totals logged = logTotals.getOrDefault(day, Totals.NONE);
            if (!totals(before, day).atMost(logged) || !logged.atMost(totals(after, day))) {
                offences.add(() -> "the win log of %s sums to %s, but its spend shows %s"
                        .formatted(day, logged, totals(after, day)));
            }
        }
    }

    List<Finding> findings() {
        long acknowledged = compareDigests();
        Tally lostLate = new Tally();
        Tally lostDeferred = new Tally();
        long late = 0;
        long onlyDeferred = 0;
        long stillSpooled = 0;
        for (ListedWin listed : summary.listedWins()) {
            Settlement win = listed.settlement();
            boolean logged = listedAndLogged.contains(win.bidId());
            boolean isLate = win.winSent() > win.received() + win.windowNanos(summary.windowNanos());
            if (win.refusal() != 0 && !(isLate && win.refusal() == 410)) {
                (isLate ? lostLate : offences).add(() -> describe(win) + " was refused with " + win.refusal());
            }
            if (win.acknowledged() != NEVER) {
                acknowledged++;
                late += isLate ? 1 : 0;
                if (!logged) {
                    offences.add(() -> describe(win) + " is not in the win log");
                    if (isLate) {
                        lostLate.add(() -> describe(win) + " is not in the win log");
                    }
                }
            } else if (win.deferred() != NEVER && logged) {
                onlyDeferred++;
            } else if (win.deferred() != NEVER && spoolMayBeOutOfReach(win)) {
                stillSpooled++;
            } else if (win.deferred() != NEVER) {
                lostDeferred.add(() -> describe(win) + " is not in the win log");
            }
        }
        return List.of(
                Finding.of(
                        Rule.WINS_CHARGED_ONCE,
                        offences,
                        acknowledged > 0,
                        "%,d acknowledged; %s charged".formatted(acknowledged, Dollars.text(charged))),
                Finding.of(Rule.LATE_NOTICES_SAVED, lostLate, late > 0, "%,d sent after their window".formatted(late)),
                Finding.of(
                        Rule.DEFERRED_NOTICES_SAVED,
                        lostDeferred,
                        onlyDeferred > 0,
                        "%,d saved though never acknowledged%s"
                                .formatted(
                                        onlyDeferred,
                                        stillSpooled == 0
                                                ? ""
                                                : "; " + stillSpooled
                                                        + " met a full disk or a node that is still lost")));
    }

    /** A run's id starts each of its request ids, and never another run's id. */
    private boolean isOfTheseRuns(WinLine line) {
        String nearest = runIds.floor(line.requestId());
        return nearest != null && line.requestId().startsWith(nearest);
    }

    private void compare(ListedWin listed, WinLine line) {
        Settlement win = listed.settlement();
        if (!listedAndLogged.add(line.bidId())) {
            offences.add(() -> describe(win) + " is in the win log twice");
        } else if (line.cost() != win.cost()
                || line.media() > win.chargeable()
                || line.charged()
                        != (line.charged() == 0 && line.fees() == 0
                                ? 0
                                : win.fees().gross(line.media()))
                || !line.campaignDay().campaign().equals(win.campaign())
                || !isOnItsDay(listed, line)) {
            offences.add(() -> "%s cost %s on a bid of %s, but the win log has %s"
                    .formatted(describe(win), Dollars.text(win.cost()), Dollars.text(win.reserved()), line));
        } else {
            writeOffs.check(
                    win,
                    line,
                    listed.day() == null ? line.campaignDay() : new CampaignDay(win.campaign(), listed.day()));
        }
    }

    private boolean mayHaveBeenSpooled(String bidId) {
        ListedWin listed = listedByBidId.get(bidId);
        return listed != null && listed.settlement().deferred() != NEVER;
    }

    /** A win that waited in a spool until its day was final goes on a later one's line. */
    private static boolean isOnItsDay(ListedWin listed, WinLine line) {
        String day = line.campaignDay().day();
        return listed.day() == null
                || listed.day().equals(day)
                || (line.has("after_final_day")
                        && listed.settlement().deferred() != NEVER
                        && day.compareTo(listed.day()) > 0);
    }

    /** Returns how many wins the exchange's digests cover. */
    private long compareDigests() {
        Map<CampaignDay, WinDigest> sent = new HashMap<>();
        unlistedInLog.keySet().forEach(day -> sent.put(day, WinDigest.EMPTY));
        for (Account account : summary.accounts()) {
            sent.put(account.campaignDay, account.unlistedWins);
        }
        sent.forEach((day, expected) -> {
            WinDigest logged = unlistedInLog.getOrDefault(day, WinDigest.EMPTY);
            if (!logged.equals(expected)) {
                offences.add(() ->
                        "listed wins aside, %s has %d for %s at the exchange, and a different %d for %s in the win log"
                                .formatted(
                                        day,
                                        expected.wins(),
                                        Dollars.text(expected.charged()),
                                        logged.wins(),
                                        Dollars.text(logged.charged())));
            }
        });
        return sent.values().stream().mapToLong(WinDigest::wins).sum();
    }

    private boolean spoolMayBeOutOfReach(Settlement win) {
        return summary.events().faults().stream()
                .anyMatch(fault -> fault.kind() == Fault.Kind.FULL_DISK
                        ? fault.scope() == Fault.Scope.BIDDER && fault.overlaps(win.winSent(), win.deferred())
                        : fault.strikesHolder() && fault.end() == NEVER);
    }

    private static Totals totals(Map<CampaignDay, Spend> spends, CampaignDay day) {
        Spend spend = spends.get(day);
        return spend == null ? Totals.NONE : Totals.of(spend);
    }

    static String describe(Settlement win) {
        return "win %s of %s (bid %s, sent %s, 503 %s, 204 %s)"
                .formatted(
                        win.bidId(),
                        win.campaign(),
                        Times.instant(win.asked()),
                        Times.instant(win.winSent()),
                        Times.instant(win.deferred()),
                        Times.instant(win.acknowledged()));
    }
}
