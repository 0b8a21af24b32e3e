package org.tamberlane.auction;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Output;

/** The money behind one bid, which gives the bid its names. They are ASCII that needs no JSON or XML escaping. */
public interface Reservation {
    void writeBidId(Output<?> out);

    /** Appends the whole billing URL, price macro included. */
    void writeWinUrl(Bid bid, Output<?> out);

    /** Called just after {@link #writeWinUrl}, and only for exchanges whose losses are final or reported. */
    void writeLossUrl(Bid bid, Output<?> out);

    /** Appends all that replaces the click macro, which leads to this page. Called after {@link #writeWinUrl}. */
    default void writeClickUrl(Output<?> page, Output<?> out) {
        out.raw(page.bytes(), 0, page.length());
    }

    /**
     * For {@code ext.event_notification_token.payload}, or null if the bid has none. Called after {@link #writeWinUrl}, and
     * valid until the next call.
     */
    default byte @Nullable [] feedbackToken() {
        return null;
    }
}
