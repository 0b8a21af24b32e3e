package org.tamberlane.books.state;

import org.tamberlane.escrow.Windows;

/** Hears of bids and their first outcomes as the books apply them. Nothing that it keeps is part of the books. */
public interface BidObserver {
    BidObserver NONE = new BidObserver() {};

    /** The one that hears of the bids in one of the {@link Windows}. The stamps that it gets are those of their permits. */
    default BidObserver in(int window) {
        return window == Windows.ORDINARY ? this : NONE;
    }

    /** Money that was bid under about this stamp. What a dead holder had is left out. The mark is of one of its bids. */
    default void bid(int campaign, int exchangeMark, long stampMillis, long nanoUsd) {}

    /** @param owedNanoUsd its price, or all that it reserved if a correction may still raise that */
    default void won(int campaign, String exchange, long stampMillis, long reservedNanoUsd, long owedNanoUsd) {}

    /** A final loss. */
    default void lost(int campaign, long stampMillis, long reservedNanoUsd) {}
}
