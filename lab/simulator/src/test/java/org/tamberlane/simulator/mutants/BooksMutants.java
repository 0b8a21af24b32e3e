package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of midnight, of windows, of write-offs, of edits, and of how much the books keep. */
final class BooksMutants {
    private static final String COMMAND_CHECK = "books/state/CommandCheck";
    private static final String TIME = "books/state/TimeHandler";
    private static final String SHARED_DAYS = "books/state/SharedDays";
    private static final String TIMELINE = "books/state/Timeline";
    private static final String CHARGES = "books/state/Charges";
    private static final String SUMS = "books/state/Sums";
    private static final String DAYS = "books/state/Days";

    private BooksMutants() {}

    static List<Mutant> all() {
        return List.of(
                new Mutant(
                        "a bidder turns the day by its own clock",
                        new Edit("escrow/message/Listing", "? day + 1 : day", "? day : day")),
                new Mutant(
                        "the ledger opens tomorrow ahead of midnight",
                        new Edit("books/state/Calendar", "LEAST_LEAD_MILLIS = 10_000", "LEAST_LEAD_MILLIS = 0")),
                new Mutant(
                                "a day shares its money with one later day at a time",
                                new Edit(SHARED_DAYS, "if (sharing ||", "if ("))
                        .in(Scenario.ODD_MIDNIGHT),
                new Mutant(
                                "a win opens a day that the backup never had",
                                new Edit(
                                        "books/state/Epochs",
                                        "!restores.isEmpty() && notice.epoch()",
                                        "false && notice.epoch()"))
                        .in(Scenario.ODD_MIDNIGHT),
                new Mutant(
                        "late write-offs count against their day", new Edit(SUMS, "+ lateWriteOffsNanoUsd(day)", "")),
                new Mutant(
                        "late write-offs count against a total budget",
                        new Edit(SUMS, "+ rows.get(campaign, LIFETIME_LATE_WRITE_OFFS)", "")),
                new Mutant(
                                "no money waits for a longer window than it was leased for",
                                new Edit(TIMELINE, "(!pastWindows.isEmpty() &&", "(false &&"))
                        .in(Scenario.WINDOWS),
                new Mutant(
                                "money waits for a longer window though it is reported under a shorter",
                                new Edit(TIME, "periods.holdUntilClosing(account, outlasting)", "{}"))
                        .in(Scenario.WINDOWS),
                new Mutant(
                                "bidders hear of the periods that will close ahead",
                                new Edit(TIMELINE, "openUntilMillis(period) < thenMillis", "false"))
                        .in(Scenario.WINDOWS),
                new Mutant(
                        "a win whose price may rise keeps its bid's money",
                        new Edit(CHARGES, "if (win.mayBeRepriced() &&", "if (false &&")),
                new Mutant(
                        "a win keeps what a correction to zero takes back",
                        new Edit(CHARGES, "keeps && after.mayBeRepriced()", "false")),
                new Mutant(
                                "a claim keeps a win's money for its price",
                                new Edit("books/state/KeptMoney", "- claimants.claimedNanoUsd(owner.account)", ""))
                        .under(Fault.TURN_AWAY_NOTICES),
                new Mutant(
                        "the money that a win keeps returns after its window", new Edit(TIME, "kept.closeDue();", "")),
                new Mutant(
                        "an unpriced win counts for its bid after its window too",
                        new Edit("books/state/KeptMoney", "dropDoubted(period);", "")),
                new Mutant(
                        "a late price is written off as late, and counts",
                        new Edit(
                                CHARGES,
                                "RecordedWin after = priced.paidWith(paid,",
                                "long price = Math.min(gross, paid); RecordedWin after = new RecordedWin(priced.day(), priced.costNanoUsd(), price, priced.costNanoUsd() - price, priced.timing(), priced.basis(), priced.stated(), priced.fees()).paidWith(paid,")),
                new Mutant(
                                "a new window's bids are stamped in its own periods",
                                new Edit(
                                        "escrow/lease/Holder",
                                        "Math.max(stampMillis, terms.windowFromMillis())",
                                        "stampMillis"))
                        .in(Scenario.WINDOWS),
                new Mutant(
                                "money that was leased before the window was raised does not wait for it",
                                new Edit(TIMELINE, "format < Format.WINDOW_PERIODS", "true"))
                        .in(Scenario.WINDOWS),
                new Mutant(
                        "the ledger repeats a grant until it is acknowledged",
                        new Edit("books/state/BrokerLease", "firstSentIn.getLong(i) > reply ||", "")),
                new Mutant("a snapshot keeps the sums that it was taken with", new Edit(SUMS, "snapshots++;", ""))
                        .under(Fault.SNAPSHOT),
                new Mutant(
                        "a new price is listed",
                        new Edit(
                                "books/state/CampaignTable",
                                "|| book.terms.priceNanoUsd() != before.bidNanoUsd()",
                                "")),
                new Mutant(
                        "an edit counts once",
                        new Edit("books/state/EditHandler", "recentEdits.once( edit.key(),", "recentEdits.once(0,")),
                new Mutant(
                        "a turn of the stop switch counts once",
                        new Edit("books/state/Switches", "recentEdits.once(flip.key(),", "recentEdits.once(0,")),
                new Mutant(
                        "a patch sets only what it names",
                        new Edit(
                                "books/command/Merge",
                                ".withDailyBudget(source.apply(Part.DAILY_BUDGET)",
                                ".withDailyBudget(ours")),
                new Mutant(
                        "a patch takes away no total budget that its sender never saw",
                        new Edit("books/command/Guard", "disjoint(pinned, before.otherThan(seen))", "true")),
                new Mutant(
                                "a logged amount must be in range",
                                new Edit(COMMAND_CHECK, "money.nanoUsd() <= MOST_NANO_USD", "true"))
                        .in(Scenario.MALFORMED),
                new Mutant(
                                "a logged time zone must have rules",
                                new Edit(COMMAND_CHECK, "!withRules.contains(name)", "false"))
                        .in(Scenario.MALFORMED),
                new Mutant(
                                "an unreadable entry is refused",
                                new Edit(
                                        "books/Books",
                                        "return List.of(new Result.Refused(String.valueOf(e.getMessage())));",
                                        "throw e;"))
                        .in(Scenario.MALFORMED),
                new Mutant(
                                "a final day leaves the snapshot",
                                new Edit(
                                        DAYS,
                                        "while (byDate.getFirst()",
                                        "while (byDate.isEmpty() && byDate.getFirst()"))
                        .in(Scenario.MANY_DAYS),
                new Mutant(
                                "a final day goes into the history",
                                new Edit(DAYS, "onRemoved.accept(removed, byDate.getFirst());", ""))
                        .in(Scenario.MANY_DAYS),
                new Mutant(
                                "the keys of old edits are forgotten",
                                new Edit(
                                        "books/state/RecentEdits", "while (!appliedByKey.isEmpty()", "while (MOST < 0"))
                        .in(Scenario.MANY_DAYS));
    }
}
