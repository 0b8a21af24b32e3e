package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of leases, periods and time. */
final class LeaseMutants {

    private static final String BIDDER_LEASE = "escrow/broker/BidderLease";
    private static final String LEDGER_LEASES = "books/state/Leases";
    private static final String OUTCOMES = "books/state/Outcomes";
    private static final String CHARGES = "books/state/Charges";
    private static final String REPLICA_CLOCK = "books/state/ReplicaClock";
    private static final String WALL_CLOCK = "books/state/WallClock";
    private static final String LATE_CHARGE = "long covered =";

    private LeaseMutants() {}

    static List<Mutant> all() {
        return List.of(
                new Mutant(
                        "a message carries all that is unacknowledged",
                        new Edit(
                                "escrow/lease/Unacknowledged",
                                "return entries;",
                                "forEachRow(batches, sent::remove); batches.clear(); return entries;")),
                new Mutant(
                        "a broker counts what an expired bidder still had as used",
                        new Edit(BIDDER_LEASE, "return end(true, nowNanos);", "return end(false, nowNanos);")),
                new Mutant(
                        "a broker lends no more than its pool has free",
                        new Edit(
                                "escrow/broker/Pool",
                                "return unspentNanoUsd() - get(LENT) - get(FOR_LEDGER);",
                                "return unspentNanoUsd();")),
                new Mutant(
                        "a lease closes only with all its use reported",
                        new Edit("escrow/broker/RegionLease", "if (isClosing()) { reportAllUse(); }", "")),
                new Mutant(
                        "a closing lease gives up only the reports that have no use",
                        new Edit(
                                "escrow/lease/Holder",
                                "reports.forget(row -> accounts.at(row).get(Totals.USED) == 0);",
                                "reports.forget(row -> true);")),
                new Mutant(
                        "a row is cleared in every lease before another pool gets it",
                        new Edit(BIDDER_LEASE, "rows.clear(row);", "")),
                new Mutant(
                        "a reply repeats recalls until they are acknowledged",
                        new Edit(
                                LEDGER_LEASES,
                                "campaigns.listings.page(renewal.listingsSeen(),",
                                "campaigns.listings.page(unsent(lease, renewal.listingsSeen()),"),
                        new Edit(LEDGER_LEASES, "private long nextId = 1;", """
                                private long nextId = 1;
                                private final java.util.Map<Long, Long> sent = new java.util.HashMap<>();
                                private long unsent(BrokerLease lease, long seen) {
                                    Long before = sent.put(lease.id(), campaigns.listings.lastSequence());
                                    return Math.max(before == null ? 0 : before, seen);
                                }""")),
                new Mutant(
                        "a bidder's lease ends with its broker's",
                        new Edit(
                                "escrow/broker/ShardBroker",
                                "ended.lease() == regionLease.lease() -> regionLease = null;",
                                "ended.lease() == regionLease.lease() -> { last = regionLease; regionLease = null; }"),
                        new Edit(
                                "escrow/broker/ShardBroker",
                                "private long openNonce;",
                                "private long openNonce; private RegionLease last;"),
                        new Edit("escrow/broker/ShardBroker", "case Renewal renewal -> {", """
                                case Renewal renewal when last != null && Terms.brokerLease(renewal.lease()) == last.lease() -> {
                                    if (regionLease != null && last.answer(renewal, draining, nowNanos) instanceof Reply old) {
                                        toBidders.send(bidder, new Reply(
                                                shard, old.lease(), old.sequence(), regionLease.bidderPermit(nowNanos),
                                                false, regionLease.stops(), old.grants(), old.listings(), false, old.terms()));
                                    }
                                }
                                case Renewal renewal -> {""")),
                new Mutant(
                        "what an expired holder still had counts as used",
                        new Edit(LEDGER_LEASES, "long used = restIsUsed ? rest : 0;", "long used = 0;")),
                new Mutant(
                                "expiry is final",
                                new Edit(
                                        LEDGER_LEASES,
                                        "if (lease == null || lease.ended) {",
                                        "if (lease != null) { lease.ended = false; } else {"))
                        .under(Fault.FREEZE, Fault.CUT_NODE, Fault.CUT_LEDGER),
                new Mutant(
                        "at most one step of ledger time is uncommitted",
                        new Edit("books/leader/EntryFlow", "inFlight.size() < MOST_ENTRIES_IN_FLIGHT", "true"),
                        new Edit("books/leader/LedgerClock", "isOverdue ? RETRY_MILLIS : SLOW_MILLIS", "leastMillis"),
                        new Edit("books/state/TimeHandler", "step.fromMillis() == timeline.ledgerMillis()", "true")),
                new Mutant(
                                "ledger time keeps up with slow commits",
                                new Edit(
                                        "books/leader/LedgerClock",
                                        "slowBeforeNanos = slowNanos; slowNanos = nowNanos;",
                                        ""))
                        .in(Scenario.SLOW_COMMITS),
                new Mutant(
                                "an outage is no slow commit",
                                new Edit(
                                        "books/leader/LedgerClock",
                                        "!isOverdue && !hasFallenBehind && elapsedMillis <= patienceMillis",
                                        "!isOverdue"),
                                new Edit("books/leader/LedgerClock", "if (silentNanos > 0)", "if (false)"))
                        .in(Scenario.SLOW_COMMITS),
                new Mutant(
                        "wins and losses have separate bitmaps",
                        new Edit(OUTCOMES, "!won.contains(notice) && lost.add(notice)", "won.add(notice)")),
                new Mutant(
                        "a notice counts in the period of its stamp",
                        new Edit(
                                "books/state/Periods",
                                "reservedNanoUsd) { long period = lapsingWith(accounts.generation(account), Timeline.periodOf(stampMillis))",
                                "reservedNanoUsd) { long period = Timeline.periodOf(timeline.ledgerMillis())")),
                new Mutant(
                        "a win after a loss resolves nothing", new Edit(CHARGES, LATE_CHARGE, resolveIf("afterLoss"))),
                new Mutant(
                        "a win after its period resolves nothing",
                        new Edit(CHARGES, LATE_CHARGE, resolveIf("!afterLoss"))),
                new Mutant(
                                "money is used only once its send can't be cancelled",
                                new Edit(
                                        "escrow/wallet/Slice",
                                        "(long) ATOMIC.getVolatile(page, start + COMMITTED) - get(USED)",
                                        "get(GRANTED) - get(RETURNED) - availableNanoUsd() - get(USED)"),
                                new Edit(BIDDER_LEASE, "used < 0 ||", ""),
                                new Edit(BIDDER_LEASE, "if (used > 0) {", "if (used != 0) {"),
                                new Edit(LEDGER_LEASES, "used < 0 ||", ""),
                                new Edit(LEDGER_LEASES, "if (used > 0 ||", "if (used != 0 ||"))
                        .under(Fault.SNAPSHOT),
                new Mutant(
                        "a cut below committed money recalls it",
                        new Edit("books/state/CampaignTable", "dailyCut || totalCut", "false")),
                new Mutant(
                                "a holder compares grants by their difference",
                                new Edit(
                                        "escrow/lease/Holder",
                                        "if (more > 0) {",
                                        "if (grant.grantedNanoUsd() > account.get(Totals.GRANTED)) {"))
                        .in(Scenario.HUGE_TOTALS),
                new Mutant(
                                "the ledger compares grants by their difference",
                                new Edit(
                                        "books/state/Leases",
                                        "allotment.grantedNanoUsd() - granted <= 0",
                                        "allotment.grantedNanoUsd() <= granted"))
                        .in(Scenario.HUGE_TOTALS),
                new Mutant(
                                "a snapshot may hold a total that has wrapped",
                                new Edit("books/state/Day", "Sums.LAPSED, in.number()", "Sums.LAPSED, in.amount()"))
                        .in(Scenario.HUGE_TOTALS),
                new Mutant(
                        "a bidder books to the new day from its first moment",
                        new Edit(
                                "escrow/message/Listing",
                                "wallMillis >= nextDayMillis",
                                "wallMillis >= nextDayMillis + 300")),
                new Mutant(
                                "a win counts only in books that knew its campaign",
                                new Edit("books/state/Epochs", "return notice.epoch() == tag;", "return true;"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a restore forgets the campaigns that its backup lacks",
                                new Edit(
                                        "books/state/Epochs",
                                        "return notice.campaign() < next.campaigns();",
                                        "return true;"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a restored campaign waits for its open bids",
                                new Edit(
                                        "books/state/Leases",
                                        "timeline.restoreWait.holdsBack(allotment.campaign())",
                                        "false"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a win that was open at a restore is timely",
                                new Edit("books/state/Charges", "timeline.restoreWait.awaits(notice)", "false"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a win that a restore leaves unpaid is written off as such",
                                new Edit(
                                        "books/state/RestoreWait",
                                        "return awaitsStatements && hasReleased(bid)",
                                        "return false && hasReleased(bid)"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a restore's write-offs count against the budget",
                                new Edit(
                                        "books/state/Day",
                                        "all.uncoveredNanoUsd()",
                                        "all.withRestore(BigInteger.ZERO).uncoveredNanoUsd()"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a settlement charges no more than is stated",
                                new Edit(
                                        "books/state/RestoreWriteOffs",
                                        "win.unpaidNanoUsd() <= roomNanoUsd(book, day, ceilings)",
                                        "true"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a settlement goes by the stated budget",
                                new Edit(
                                        "books/state/Unsettled",
                                        "stated == null ? day.budgetNanoUsd()",
                                        "true ? day.budgetNanoUsd()"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a settlement charges a win once",
                                new Edit(
                                        "books/state/RestoreWriteOffs",
                                        "known.replace(notice, WinState.of(after, false, false));",
                                        ""))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a statement goes on record",
                                new Edit(
                                        "books/state/RestoreWriteOffs",
                                        "record(command.actor(), statement, book);",
                                        ""))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a restore ages no bid",
                                new Edit(
                                        "books/state/EpochHandler",
                                        "leases.releaseAll();",
                                        "leases.releaseAll(); time.advance(restoreMillis - backupMillis);"))
                        .in(Scenario.RESTORES),
                new Mutant(
                                "a leap of a wall clock is ignored",
                                new Edit(REPLICA_CLOCK, "-most, most) : counted;", "-most, most) : wallMillis;"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a count ends with its machine's boot",
                                new Edit(
                                        REPLICA_CLOCK,
                                        "state = State.LOST; } else",
                                        "countedMillis = reading.wallMillis(); } else"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a machine that has booted takes the time from the others",
                                new Edit(
                                        WALL_CLOCK,
                                        "clock.countFrom(seenMillis);",
                                        "clock.countFrom(reading.wallMillis());"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a broker that kept running refutes the clocks",
                                new Edit(
                                        "books/state/Leases",
                                        "timeline.wallClock.witness(lease.region(), renewal.counted());",
                                        ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a count from before a confirmation means nothing",
                                new Edit(WALL_CLOCK, "confirmations++;", ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant("one witness does not set the time", new Edit("books/state/Witnesses", "> 1;", "> 0;"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a lone survivor may have been suspended",
                                new Edit(WALL_CLOCK, "|| witnesses.prove(millis)", "|| true"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "only a brief outage is taken on trust",
                                new Edit(WALL_CLOCK, "|| totalMillis > MOST_BELIEVED_MILLIS", ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "outages that are taken on trust add up",
                                new Edit(WALL_CLOCK, "believedMillis = totalMillis;", ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "nothing is bid until the time is known",
                                new Edit("books/state/Leases", "timeline.wallClock.awaitsTime()", "false"),
                                new Edit("books/state/Leases", "|| timeline.doubtsDate()", ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "an operator can take a false date back",
                                new Edit(WALL_CLOCK, "return goesBack;", "return false;"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "no wall clock moves the time by which data is deleted",
                                new Edit(WALL_CLOCK, "reachedMillis == 0 ? millis : reachedMillis", "millis"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "nothing is bid on a date that may have ended in an outage",
                                new Edit("books/leader/Leader", "dateWait.stopsBids()", "false"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "edits wait while the books can't tell that their date may have ended",
                                new Edit("books/leader/Leader", "dateWait.holdsEdits()", "false"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a campaign's new daily budget waits for the date",
                                new Edit("books/state/CampaignTable", "if (!timeline.doubtsDate())", "if (true)"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a group's new daily budget waits for the date",
                                new Edit("books/state/GroupBook", "if (!timeline.doubtsDate())", "if (true)"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a budget that has waited applies once the date is known",
                                new Edit("books/state/TimeHandler", "campaigns.applyWaitingBudgets();", ""))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "a false date makes no group forget a day",
                                new Edit(
                                        "books/state/GroupBook",
                                        "timeline.reachedWallMillis()",
                                        "timeline.wallMillis()"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "corrected clocks take back what was believed on their word",
                                new Edit(WALL_CLOCK, "doAgree ? trustedMillis : 0", "0"))
                        .in(Scenario.WRONG_DATE),
                new Mutant(
                                "days follow the median clock",
                                new Edit(WALL_CLOCK, "counts[(counts.length - 1) / 2]", "counts[counts.length - 1]"),
                                new Edit(
                                        WALL_CLOCK,
                                        "passedMillis = times[times.length - majority()]",
                                        "passedMillis = times[times.length - 1]"),
                                new Edit(WALL_CLOCK, "!heedsClocks.getAsBoolean() || !isSet", "true"))
                        .under(Fault.CRASH, Fault.CRASH_ALL, Fault.WRONG_WALL_CLOCK));
    }

    private static String resolveIf(String condition) {
        return """
                BrokerLease lease = leases.get(notice.brokerLease());
                int late = lease == null ? Arena.NONE : lease.find(notice.campaign(), notice.generation());
                if (late != Arena.NONE && %s) {
                    resolve(late, notice, 0);
                }
                """.formatted(condition) + LATE_CHARGE;
    }
}
