package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of fees. */
final class FeeMutants {
    private FeeMutants() {}

    static List<Mutant> all() {
        return List.of(
                without(
                                "fees are rounded down",
                                "campaign/Fees",
                                "cpmFeeParts(packed, millionths)) / PARTS;",
                                "cpmFeeParts(packed, millionths) + PARTS - 1) / PARTS;")
                        .in(Scenario.FEES),
                without(
                                "the fee for impressions follows the multiplier",
                                "campaign/Fees",
                                "millionths == ONE_IMPRESSION ?",
                                "true ?")
                        .in(Scenario.FEES),
                without(
                                "a notice carries its bid's fees",
                                "escrow/message/NoticeFields",
                                "numbers[FEES] = bid.fees();",
                                "")
                        .in(Scenario.FEES),
                without(
                                "an edit of the fees is a new definition",
                                "campaign/codec/CampaignCodec",
                                "return one.length == other.length && outline.equals(decodeOutline(other).withBidCpm(outline.bidCpm()))",
                                "return outline.equals(decodeOutline(other).withBidCpm(outline.bidCpm()).withFees(outline.pricing().fees()))")
                        .in(Scenario.FEES),
                without(
                                "a price above the bid is not paid from the fees",
                                "books/wins/RecordedWin",
                                "== notice.quantityMillionths() ? notice.mediaNanoUsd()",
                                "== notice.quantityMillionths() ? notice.reservedNanoUsd()")
                        .in(Scenario.FEES),
                without(
                                "a write-off earns no fee",
                                "books/wins/WinFees",
                                "media < 0 ? 0 : grossNanoUsd(media)",
                                "grossNanoUsd(Math.max(0, media))")
                        .in(Scenario.FEES),
                without(
                                "a late win needs free money for its fees too",
                                "books/state/Charges",
                                "chargeUnheld(notice, afterLoss, book, day, gross)",
                                "chargeUnheld(notice, afterLoss, book, day, RecordedWin.priceNanoUsd(notice))")
                        .in(Scenario.FEES),
                without(
                                "a correction pays fees on the new price",
                                "books/state/Charges",
                                "RecordedWin after = priced.paidWith(paid,",
                                "RecordedWin after = priced.paidWith(Math.min(paid, priced.priceNanoUsd() + before.feesNanoUsd()),")
                        .in(Scenario.FEES),
                without(
                                "a win's note keeps its fees",
                                "books/state/WinState",
                                "WinFees.NONE : WinFees.read(in)",
                                "WinFees.NONE : WinFees.NONE")
                        .in(Scenario.FEES),
                without(
                                "a day's figures keep its fees",
                                "books/state/ExchangeTotals",
                                "plainFees[place] += feesNanoUsd;",
                                "")
                        .in(Scenario.FEES),
                without(
                                "fees are for the impressions that were billed",
                                "books/wins/WinFees",
                                "RecordedWin.paidMillionths(notice)",
                                "notice.quantityMillionths()")
                        .in(Scenario.FEES_MULTIPLIED),
                without(
                                "a deferred win counts for its fees",
                                "books/state/DeferredWins",
                                "RecordedWin.grossNanoUsd(notice)",
                                "RecordedWin.priceNanoUsd(notice)")
                        .in(Scenario.FEES_BILLED_LATE),
                without(
                                "a final day pays the fees of its late wins",
                                "books/state/FirstWins",
                                "notice.day(), day, gross)",
                                "notice.day(), day, RecordedWin.priceNanoUsd(notice))")
                        .in(Scenario.FEES_OF_FINAL_DAYS),
                without(
                                "a settlement needs room for the fees",
                                "books/state/RestoreWriteOffs",
                                "win.unpaidNanoUsd() <= roomNanoUsd(",
                                "win.uncoveredNanoUsd() <= roomNanoUsd(")
                        .in(Scenario.FEES_RESTORED));
    }

    private static Mutant without(String rule, String source, String code, String replacement) {
        return new Mutant(rule, new Mutant.Edit(source, code, replacement));
    }
}
