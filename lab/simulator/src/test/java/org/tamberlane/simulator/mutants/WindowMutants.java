package org.tamberlane.simulator.mutants;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of long billing windows, and of losses that prove false. */
final class WindowMutants {
    private static final String LEASES = "books/state/Leases";
    private static final String PERMIT = "escrow/wallet/Permit";
    private static final String SOURCES = "books/state/Sources";

    private WindowMutants() {}

    static List<Mutant> all() {
        return Stream.concat(
                        underFaults().map(mutant -> mutant.in(Scenario.BILLING_WINDOWS)),
                        Stream.of(
                                new Mutant(
                                                "a restore waits for long windows",
                                                new Edit(
                                                        "books/state/RestoreWait",
                                                        "books.forEach(this::awaitLongBids);",
                                                        ""))
                                        .in(Scenario.LONG_RESTORES),
                                new Mutant(
                                                "and for those that the bidders noted after the backup",
                                                new Edit("escrow/wallet/WindowNotes", "note.epoch != epoch", "false"))
                                        .in(Scenario.LONG_RESTORES),
                                new Mutant(
                                                "a window is noted on disk before its first bid",
                                                new Edit(
                                                        "escrow/wallet/WindowNotes",
                                                        "durable != null && durable.get(campaign)",
                                                        "true"))
                                        .in(Scenario.LONG_RESTORES),
                                new Mutant(
                                                "a note that comes late recalls the money",
                                                new Edit("books/state/RestoreWait", "if (mayHaveMoney)", "if (false)"))
                                        .in(Scenario.LONG_RESTORES),
                                new Mutant(
                                                "a long bid needs no win for twice its window",
                                                new Edit(SOURCES, "2 * Windows.leadMillis(window)", "0"))
                                        .in(Scenario.SILENT_EXCHANGE),
                                new Mutant(
                                                "long bids without wins count",
                                                new Edit(SOURCES, "since.overdue += open.remove(", "open.remove("))
                                        .in(Scenario.SILENT_EXCHANGE)))
                .toList();
    }

    private static Stream<Mutant> underFaults() {
        return Stream.of(
                new Mutant(
                        "a long bid's stamp leads",
                        new Edit(PERMIT, "Windows.stampMillis(generation(row), stampMillis)", "stampMillis")),
                new Mutant(
                        "its money is reported under that stamp",
                        new Edit(
                                "escrow/wallet/WalletLease",
                                "Windows.stampMillis(slice.generation(), bidStampMillis())",
                                "bidStampMillis()")),
                new Mutant(
                        "a dead bidder's long money waits for its window",
                        new Edit(
                                "escrow/broker/BidderLease",
                                "rest, newestStampMillis(pool)",
                                "rest, newestStampMillis")),
                new Mutant(
                        "so does a dead broker's",
                        new Edit(LEASES, "accounts.newestStampMillis(account), used", "lease.newestStampMillis, used")),
                new Mutant(
                        "a dead broker's ordinary money does not",
                        new Edit(
                                LEASES,
                                "accounts.newestStampMillis(account), used",
                                "Math.max(accounts.newestStampMillis(account), lease.newestStampMillis + 40_000), used")),
                new Mutant(
                        "long money lapses at the end of its step",
                        new Edit(
                                "books/state/Periods",
                                "Math.ceilDiv(period, step) * step",
                                "period / (2 * step) * (2 * step)")),
                new Mutant(
                        "long money is leased for today, even on its eve",
                        new Edit(LEASES, "isLong ? book.today() : book.days.leased()", "book.days.leased()")),
                new Mutant(
                        "midnight recalls long money",
                        new Edit(
                                "books/state/CampaignTable",
                                "boolean newSerial = newGeneration || book.today().epochDay() != before.day();",
                                "boolean newSerial = newGeneration;")),
                new Mutant(
                        "a cut recalls long money",
                        new Edit(
                                "books/state/CampaignTable",
                                "boolean newSerial = newGeneration ||",
                                "boolean newSerial =")),
                new Mutant("long money pays for no bid after midnight", new Edit(PERMIT, "dayIsOver ? REFUSED :", "")),
                new Mutant(
                        "a day waits for its long bids' horizon",
                        new Edit("books/state/Day", "&& lastLongStampMillis < oldestStampMillis", "")),
                new Mutant(
                        "losses that wins follow free nothing",
                        new Edit("books/state/Outcomes", "trust.doubts(notice.source())", "false")));
    }
}
