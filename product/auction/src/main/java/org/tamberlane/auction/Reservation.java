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

    /**
     * Appends a click's address, which leads to this page. It and the next three are called after {@link #writeWinUrl}.
     *
     * @param domains the digests of those to which an appended destination may lead
     */
    default void writeClickUrl(Bid bid, Output<?> page, Output<?> domains, Output<?> out) {
        out.raw(page.bytes(), 0, page.length());
    }

    /** Appends what stands between a click's address and its destination. */
    default void writeClickJoint(Output<?> out) {
        out.raw("?to=");
    }

    /** Appends the signed id by which a conversion names the bid. */
    default void writeClickId(Bid bid, Output<?> out) {
        writeBidId(out);
    }

    /** Appends the address at which a player tells what became of the ad. It has no query. */
    default void writePlayedUrl(Bid bid, Output<?> out) {
        writeBidId(out.raw("/played/"));
    }

    /**
     * For {@code ext.event_notification_token.payload}, or null if the bid has none. Called after {@link #writeWinUrl}, and
     * valid until the next call.
     */
    default byte @Nullable [] feedbackToken() {
        return null;
    }
}
