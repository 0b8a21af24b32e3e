package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.wire.TextRange;

/**
 * A bid as its clicks and conversions know it. They are notices that move no money, and they lack all that only a win needs.
 *
 * @param timeMillis when it was made
 * @param creative a {@link #digest} of the creative's id, which a click id has no room for
 * @param isTest its events count for nothing
 */
public record ShownBid(
        int shard,
        int campaign,
        long epoch,
        long lease,
        int thread,
        long number,
        long timeMillis,
        String exchange,
        long creative,
        boolean isTest) {
    public static final long CLICK_WINDOW_MILLIS = TimeUnit.DAYS.toMillis(1);
    public static final long CONVERSION_WINDOW_MILLIS = TimeUnit.DAYS.toMillis(30);
    public static final int DIGEST_BYTES = 6;

    /** From a token that has its bid's time, exchange and creative. A test bid reserves nothing. */
    public static ShownBid of(NoticeFields bid) {
        return new ShownBid(
                bid.shard(),
                bid.campaign(),
                bid.epoch(),
                bid.lease(),
                bid.thread(),
                bid.number(),
                bid.bidTimeMillis(),
                bid.exchange(),
                digest(bid.creativeText()),
                bid.reservedNanoUsd() == 0);
    }

    /** Tells a name from the few others that it is compared with. It is stored, so it must never change. */
    public static long digest(TextRange name) {
        long hash = 0xCBF29CE484222325L; // FNV-1a
        for (int at = name.from; at < name.to; at++) {
            hash = (hash ^ (name.bytes[at] & 0xFF)) * 0x100000001B3L;
        }
        return HashCommon.murmurHash3(hash) >>> (Long.SIZE - Byte.SIZE * DIGEST_BYTES);
    }

    /** What an event's {@link Bid#creative} is for the creative with this id. */
    public static String creativeMark(String id) {
        return mark(digest(new TextRange().set(id)));
    }

    public String id() {
        return Bid.idPrefix(shard, epoch, lease, thread) + Long.toString(number, 36);
    }

    public Notice click() {
        return notice(Notice.Kind.CLICK, "", 0);
    }

    /** @param ref a hash of what tells it from the bid's other conversions. It takes the place of the request's id */
    public Notice conversion(long ref, long valueNanoUsd) {
        return notice(Notice.Kind.CONVERSION, HexFormat.of().toHexDigits(ref), valueNanoUsd);
    }

    private Notice notice(Notice.Kind kind, String ref, long valueNanoUsd) {
        var bid = new Bid(
                shard,
                campaign,
                0,
                0,
                lease,
                thread,
                number,
                0,
                0,
                0,
                timeMillis,
                exchange,
                mark(creative),
                ref,
                "",
                epoch,
                Bid.NO_SOURCE);
        return new Notice(kind, bid, valueNanoUsd, 0);
    }

    private static String mark(long digest) {
        return Long.toString(digest, 36);
    }
}
