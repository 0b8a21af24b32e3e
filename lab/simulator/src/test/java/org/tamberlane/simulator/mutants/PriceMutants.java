package org.tamberlane.simulator.mutants;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules for paced prices and for models. */
final class PriceMutants {
    private static final String TABLE = "books/state/CampaignTable";
    private static final String TOTALS = "books/state/WinTotals";
    private static final String FEED = "escrow/message/ModelFeed";

    private PriceMutants() {}

    static List<Mutant> all() {
        Stream<Mutant> prices = Stream.of(
                new Mutant(
                        "no paced price is under the campaign's least",
                        new Edit(TABLE, "Math.max(nanoUsd, book.terms.leastBidNanoUsd())", "nanoUsd")),
                new Mutant(
                        "no paced price is above bid_cpm",
                        new Edit(TABLE, "raised < book.terms.priceNanoUsd() ? raised : 0", "raised")),
                new Mutant(
                        "a paced price is in the listing's bytes",
                        new Edit("escrow/message/Listing", "number(listing.pacedNanoUsd())", "number(0)")),
                new Mutant(
                        "the pacer steers prices",
                        new Edit("books/pacing/DemandPacer", "prices.review(state, marks);", "")));
        Stream<Mutant> models = Stream.of(
                new Mutant(
                        "a model is used only when it is whole",
                        new Edit(FEED, "pieces.size() == piece.count()", "true")),
                new Mutant("a new version drops the old one's pieces", new Edit(FEED, "pieces.clear();", "")),
                new Mutant(
                        "a broker fetches the models that the ledger names",
                        new Edit("escrow/broker/ShardBroker", "reply.terms().modelSequence()", "0")));
        Stream<Mutant> doubts = Stream.of(
                new Mutant(
                        "a doubted win counts for its bid",
                        new Edit(TOTALS, "win.doubtedNanoUsd(notice, timeline.format())", "0")),
                new Mutant(
                        "a correction to a doubted price frees nothing",
                        new Edit(
                                TOTALS,
                                "addDoubted(doubted, book, day);",
                                "addDoubted(Math.min(0, doubted), book, day);")),
                new Mutant(
                        "a doubted price corrects a missing one",
                        new Edit("books/wins/RecordedWin", "notice.costNanoUsd() < costNanoUsd", "false")));
        return Stream.of(
                        prices.map(mutant -> mutant.in(Scenario.PRICES)),
                        models.map(mutant -> mutant.in(Scenario.MODELS)),
                        doubts)
                .flatMap(mutants -> mutants)
                .toList();
    }
}
