package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of the notice path: spools, claims, the horizon, corrections and win windows. */
final class NoticeMutants {
    private static final String OUTCOMES = "books/state/Outcomes";
    private static final String CORRECTIONS = "books/state/Corrections";
    private static final String PERIODS = "books/state/Periods";

    private NoticeMutants() {}

    static List<Mutant> all() {
        return List.of(
                new Mutant(
                                "the new day's lapses leave the old day what is claimed",
                                new Edit(
                                        "books/state/Accounts",
                                        "share as it is. rebalance(account, false, 0);",
                                        "\nrebalance(account, true, 0);"))
                        .under(Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "a day that has ended keeps what is claimed",
                                new Edit("books/state/SharedDays", "claimants.claimedNanoUsd(table.id(account))", "0"))
                        .under(Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "a win is told to be on disk only if it is",
                                new Edit(
                                        "escrow/notice/PendingWins",
                                        "safe ? NoticeOutcome.SPOOLED : NoticeOutcome.UNSAVED",
                                        "NoticeOutcome.SPOOLED"))
                        .under(Fault.SPOOL_DISK, Fault.CUT_LEDGER, Fault.CRASH),
                new Mutant(
                                "a segment stays until its wins have committed",
                                new Edit(
                                        "escrow/notice/PendingWins",
                                        "Known.IN_FULL && segment.batches.isEmpty() &&",
                                        "Known.IN_FULL &&"))
                        .under(Fault.CUT_LEDGER, Fault.CRASH),
                new Mutant(
                                "a claim keeps money from lapsing",
                                new Edit(PERIODS, "claimants.claimedNanoUsd(accounts.id(account))", "0"))
                        .under(Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "a claim keeps no money but its own wins'",
                                new Edit(PERIODS, "claimants.claimedNanoUsd(accounts.id(account))", "Long.MAX_VALUE"))
                        .under(Fault.TURN_AWAY_NOTICES, Fault.CRASH, Fault.STARVE),
                new Mutant(
                                "claimed money goes only to the wins that claimed it",
                                new Edit(
                                        "books/state/Claimants",
                                        "notice.takenStampMillis() < closing.getValue()",
                                        "true"))
                        .under(Fault.TURN_AWAY_NOTICES, Fault.SPOOL_DISK),
                new Mutant(
                                "a taker is held to its partial claims",
                                new Edit("books/state/Claimants", "!claimant.bound.allows(notice)", "false"))
                        .in(Scenario.AWAY),
                new Mutant(
                                "a broker tells the ledger of a lost bidder",
                                new Edit("escrow/broker/BidderLease", "pools.noteLost(heardStampMillis);", ""))
                        .in(Scenario.AWAY),
                new Mutant(
                                "a lost broker's bidders are awaited",
                                new Edit("books/state/SilentLeases", "lost.add(lease.renewedMillis);", ""))
                        .in(Scenario.AWAY),
                new Mutant(
                                "a bidder is not back while it may have wins to forward",
                                new Edit("escrow/bidder/BidderShard", "committer.hasKeptWins()", "false"))
                        .in(Scenario.AWAY),
                new Mutant(
                                "the wait for a lost bidder ends",
                                new Edit("books/state/LostBidders", "allMatch(this::mayWait)", "allMatch(_ -> true)"),
                                new Edit("books/state/LostBidders", "!mayWait(loss) && hasReturned(loss)", "false"))
                        .in(Scenario.AWAY),
                new Mutant(
                                "a later loss does not prolong it",
                                new Edit(
                                        "books/state/LostBidders",
                                        "allMatch(this::mayWait)",
                                        "anyMatch(this::mayWait)"))
                        .in(Scenario.AWAY),
                new Mutant(
                                "a claim keeps nothing for a win that is on record",
                                new Edit("books/leader/NeededClaims", "state.isSettled(bid) ||", ""))
                        .in(Scenario.WINDOWS),
                new Mutant(
                                "a win that is not on record stays claimed",
                                new Edit("books/leader/NeededClaims", "state.isSettled(bid) ||", "true ||"))
                        .under(Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "no more notices are under way than the next step can take",
                                new Edit("escrow/flow/SendWindow", "return (int) size;", "return 200_000;"))
                        .in(Scenario.OVERLOAD),
                new Mutant(
                                "reports and claims keep to a share of the wins that are answered",
                                new Edit(
                                        "escrow/notice/NoticeSender",
                                        "(int) (sent.underWayThen * 1e9 / tookNanos)",
                                        "Integer.MAX_VALUE"))
                        .in(Scenario.SLOW_LINK),
                new Mutant(
                                "bulk waits for its link's window",
                                new Edit("escrow/flow/Lane", "batch -> of(batch);", "batch -> CONTROL;"))
                        .in(Scenario.SLOW_LINK),
                new Mutant(
                                "a lane is behind when its link is slow, though the log is not",
                                new Edit(
                                        "escrow/notice/NoticeSender",
                                        "|| nowNanos - unqueuedNanos >= BEHIND_AFTER_NANOS",
                                        ""))
                        .in(Scenario.SLOW_LINK),
                new Mutant(
                                "a win's wait counts only while the ledger is behind",
                                new Edit("escrow/notice/BidThrottle", "if (!behind || lastNanos", "if (lastNanos"))
                        .in(Scenario.ELECTION),
                new Mutant(
                                "a win that the disk has refused is offered to it again",
                                new Edit(
                                        "escrow/notice/PendingWins",
                                        "(!refused || nowNanos - appendedNanos >= RETRY_NANOS)",
                                        "!refused"))
                        .under(Fault.SPOOL_DISK, Fault.CUT_LEDGER, Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "only the repeat of a pending win is left out",
                                new Edit(
                                        "escrow/notice/PendingWins",
                                        "bid.thread(), bid.number(), win.kind(), win.costNanoUsd()",
                                        "0, 0, win.kind(), 0"))
                        .under(Fault.CUT_LEDGER, Fault.TURN_AWAY_NOTICES),
                new Mutant(
                                "bidders bid less while the ledger is behind with wins",
                                new Edit("escrow/bidder/BidderShard", "wallet.setBidShare(committer.bidShare());", ""))
                        .in(Scenario.OVERLOAD),
                new Mutant(
                                "bidders bid in full again once it has caught up",
                                new Edit(
                                        "escrow/notice/BidThrottle",
                                        "lasting + change * seconds,",
                                        "lasting + Math.max(0, change) * seconds,"))
                        .in(Scenario.OVERLOAD),
                new Mutant(
                        "the leader leaves out only wins that are on record",
                        new Edit(OUTCOMES, "? isSettled(notice)", "? known.get(notice) == null || isSettled(notice)")),
                new Mutant(
                                "a new process claims the spool that it inherits",
                                new Edit(
                                        "escrow/notice/DueWins",
                                        "win.stampMillis() >= fromMillis",
                                        "fromMillis != 0 && win.stampMillis() >= fromMillis"))
                        .under(Fault.TURN_AWAY_NOTICES, Fault.CRASH, Fault.DRAIN),
                new Mutant(
                                "a spooled win goes on record past the horizon",
                                new Edit(OUTCOMES, "return isDated &&", "return false &&"))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                                "so does one that has only waited on its way",
                                new Edit(OUTCOMES, "timeline.format() >= Format.TAKEN_IN_TIME", "false"))
                        .in(Scenario.HORIZON),
                new Mutant(
                                "though its bidder's stamp is stale",
                                new Edit(
                                        OUTCOMES,
                                        "notice.takenStampMillis() > 0 &&",
                                        "notice.takenStampMillis() > timeline.ledgerMillis() - 10_000 &&"))
                        .in(Scenario.HORIZON),
                new Mutant(
                                "but no stale stamp makes a late win timely",
                                new Edit(OUTCOMES, "timeline.ledgerMillis() - LONGEST_IN_MEMORY_MILLIS", "0"))
                        .in(Scenario.HORIZON),
                new Mutant(
                                "past the horizon the archive tells repeats",
                                new Edit("books/state/KnownWins", "hasBit || archive.hasWon(bid)", "hasBit"))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                                "a win that the archive can't judge counts nowhere",
                                new Edit(OUTCOMES, "finding == null && !known.isCompleteFor(notice)", "false"))
                        .in(Scenario.LOST_ARCHIVE),
                new Mutant(
                                "an unverified win is listed once",
                                new Edit("books/state/FirstWins", "known.put(notice, WinState.SETTLED);", ""))
                        .in(Scenario.LOST_ARCHIVE),
                new Mutant(
                                "a price goes on record after its day is final",
                                new Edit(
                                        CORRECTIONS,
                                        "after = charges.correctUnpaid(before, notice, book, day, chargeFinal);",
                                        ""))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                        "a refused win counts against its budgets",
                        new Edit(OUTCOMES, "refusedBills.add(notice, book, day);", "")),
                new Mutant(
                                "a final day pays for its late wins",
                                new Edit(
                                        "books/state/FirstWins",
                                        "surelyNew && finalDays.charge(",
                                        "false && finalDays.charge("))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                                "a final day pays no more than it left",
                                new Edit("books/state/FinalDays", "- book.budget.later.nanoUsd(epochDay)", ""))
                        .in(Scenario.FINAL_DAYS),
                new Mutant(
                                "a final day's win that found no room is charged on a later line",
                                new Edit("books/state/ShardState", "outcomes.payments.payDue(winLog);", ""))
                        .in(Scenario.FINAL_DAYS),
                new Mutant(
                                "a round's decision charges such a win",
                                new Edit(
                                        "books/state/GroupHandler",
                                        "outcomes.payments.afterRound(notice, winLog);",
                                        ""))
                        .in(Scenario.FINAL_DAYS),
                new Mutant(
                                "a final day's win takes from the budget of the line that shows it",
                                new Edit(
                                        "books/state/Budget",
                                        "ofLine = line.addChargedEarlier(nanoUsd);",
                                        "line.addChargedEarlier(nanoUsd);"))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                        "a win that is on record is never refused",
                        new Edit(OUTCOMES, "&& !(book != null && isRepeat(notice))", "")),
                new Mutant(
                        "a refused bid counts once",
                        new Edit(
                                "books/state/RefusedNotices",
                                "known.putDayOfRefusal(notice, book != null, today);",
                                "")),
                new Mutant(
                                "a refused win that goes on record counts no more",
                                new Edit(OUTCOMES, "refused.withdraw(notice, book);", ""))
                        .under(Fault.CUT_PAST_HORIZON),
                new Mutant(
                        "a readable price corrects an unpriced win",
                        new Edit("books/state/WinState", "out.number(AS_UNPRICED)", "out.number(AS_SETTLED)")),
                new Mutant(
                        "a multiplier corrects a win that had none",
                        new Edit("books/wins/RecordedWin", "unpriced() || lacksMultiplier()", "unpriced()")),
                new Mutant(
                        "a price corrects a win only once",
                        new Edit(
                                CORRECTIONS,
                                "known.replace(notice, WinState.of(after, keeps, state.doubtful()));",
                                "")),
                new Mutant(
                        "free money pays for a late win",
                        new Edit(
                                "books/state/Charges",
                                "chargeUnheld(notice, afterLoss, book, day, gross) ? gross : 0",
                                "0")),
                new Mutant(
                                "bids keep their window when it is shortened",
                                new Edit(
                                        "books/state/Timeline",
                                        "bidsAreOpen && changed.winWindowMillis() != settings.winWindowMillis()",
                                        "false"))
                        .under(Fault.CHANGE_WINDOW));
    }
}
