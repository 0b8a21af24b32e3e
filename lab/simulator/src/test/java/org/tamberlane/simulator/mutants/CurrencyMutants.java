package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of bidding in other currencies. */
final class CurrencyMutants {
    private CurrencyMutants() {}

    static List<Mutant> all() {
        return List.of(
                without(
                        "a bid is rounded down to its currency's step",
                        "campaign/Conversion",
                        "/ step * step;",
                        "/ step * step + step;"),
                without(
                        "a win's cost is rounded up",
                        "campaign/Conversion",
                        "Rates.scaleUp(product,",
                        "Rates.scaleDown(product,"),
                without(
                        "a bill is not rounded before it is converted",
                        "campaign/Conversion",
                        "Rates.scaleUp(product,",
                        "Rates.scaleUp(Math.ceilDiv(product, 1000) * 1000,"),
                without(
                        "a bid reserves only what it is worth after its rounding",
                        "campaign/Conversion",
                        "costNanos(bidNanos(cpmNanoUsd), multiplierMillionths, rate)",
                        "billNanos(cpmNanoUsd, multiplierMillionths)"),
                without(
                        "a notice keeps the exchange's bill",
                        "escrow/message/NoticeFields",
                        "numbers[BILLED] = nanos;",
                        ""),
                without(
                        "a correction takes back the bill that was listed",
                        "books/wins/WinRow",
                        "0 : billedNanos(corrected)",
                        "0 : 0"),
                without(
                                "a win without its multiplier keeps its bill",
                                "books/wins/WinRow",
                                "win.stated().billedNanos() > 0",
                                "false")
                        .in(Scenario.MULTIPLIERS),
                without(
                                "a price is charged up to the bid for the impressions won",
                                "books/wins/RecordedWin",
                                "stated > 0 &&",
                                "false &&")
                        .in(Scenario.MULTIPLIERS),
                without(
                                "a price and a multiplier that come apart are rounded once",
                                "books/wins/RecordedWin",
                                "if (price.exists())",
                                "if (false)")
                        .in(Scenario.MULTIPLIERS),
                without(
                                "a doubted price is for a later multiplier",
                                "books/wins/RecordedWin",
                                "lacksMultiplier() || stated.price().exists()",
                                "lacksMultiplier()")
                        .in(Scenario.MULTIPLIERS),
                without("a multiplier of zero is for an earlier price", "books/wins/RecordedWin", "|| bringsZero", "")
                        .in(Scenario.MULTIPLIERS),
                without(
                                "a multiplier of zero is for a later price",
                                "books/wins/RecordedWin",
                                "stated.millionths() == Notice.ZERO_MULTIPLIER &&",
                                "false &&")
                        .in(Scenario.MULTIPLIERS),
                without(
                        "old rates stop the bids that need them",
                        "escrow/wallet/Wallet",
                        "if (table.isStale(",
                        "if (false && table.isStale("),
                without(
                        "rates are replaced only at the version that was checked",
                        "books/state/RateEdits",
                        "stored.version() != set.basedOnVersion()",
                        "false"),
                without(
                        "a snapshot keeps the rates",
                        "books/state/SnapshotLayout",
                        "out.record(timeline.rates,",
                        "out.record(RateTable.NONE,"));
    }

    private static Mutant without(String rule, String source, String code, String replacement) {
        return new Mutant(rule, new Mutant.Edit(source, code, replacement)).in(Scenario.RATES);
    }
}
