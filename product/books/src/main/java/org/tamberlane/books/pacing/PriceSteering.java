package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.PacerCommand;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.state.Timeline;

/** Looks at each {@code lowest_cost} campaign in turn, and proposes the price that its {@link PriceController} has come to. */
final class PriceSteering {
    private static final long SWEEP_MILLIS = 15_000;

    /** A new price costs a listing at every bidder. With more campaigns, a sweep takes longer. */
    private static final int MOST_LOOKS_PER_SECOND = 1_000;

    /** A smaller change is not listed, unless it reaches a bound. */
    private static final double LEAST_CHANGE = 0.015;

    /** Spend may not depend on the price at all, as under agreed prices. The way back up must then not grow without end. */
    private static final long DEEPEST_FALL = 1_000;

    private final Throttles throttles;
    private final Int2ObjectOpenHashMap<PriceController> controllers = new Int2ObjectOpenHashMap<>();
    private long reviewedMillis;
    private int swept;

    /** In campaigns, times {@link #SWEEP_MILLIS}. */
    private long due;

    PriceSteering(Throttles throttles) {
        this.throttles = throttles;
    }

    void review(ShardState state, List<Command> changes) {
        long millis = Math.min(state.timeline().ledgerMillis() - reviewedMillis, 1_000);
        reviewedMillis = state.timeline().ledgerMillis();
        List<CampaignBook> books = state.campaigns();
        due += millis * books.size();
        for (long looks = Math.ceilDiv(millis * MOST_LOOKS_PER_SECOND, 1_000);
                looks > 0 && due >= SWEEP_MILLIS;
                due -= SWEEP_MILLIS) {
            swept = (swept + 1) % books.size();
            CampaignBook book = books.get(swept);
            if (isWorthALook(book)) {
                look(book, state.timeline(), changes);
                looks--;
            } else {
                controllers.remove(swept);
            }
        }
        due %= SWEEP_MILLIS;
    }

    private static boolean isWorthALook(CampaignBook book) {
        return book.terms().isPriceSteered()
                && book.listing().open()
                && (book.listing().pacedNanoUsd() > 0 || book.today().usedNanoUsd() != 0);
    }

    private void look(CampaignBook book, Timeline timeline, List<Command> changes) {
        Throttles.Progress progress = throttles.progress(book, timeline);
        long listed = book.listing().priceNanoUsd();
        PriceController controller =
                controllers.computeIfAbsent(book.number(), _ -> new PriceController(listed, progress));
        long most = book.terms().priceNanoUsd();
        long least = Math.max(book.terms().leastBidNanoUsd(), most / DEEPEST_FALL);
        long price = controller.next(progress, least, most, book.terms().fees());
        if (price != listed
                && (price == least
                        || price == most
                        || Math.abs((double) price / (double) listed - 1) >= LEAST_CHANGE)) {
            changes.add(new PacerCommand.SetPrice(book.number(), price));
        }
    }
}
