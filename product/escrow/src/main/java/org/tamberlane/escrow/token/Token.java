package org.tamberlane.escrow.token;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.tamberlane.escrow.message.Bid;

/** What a token says: the fields of a {@link Bid}, in an object that one thread fills again and again. */
public final class Token {
    public int shard;
    public int campaign;
    public int generation;
    public int day;
    public long lease;
    public int thread;
    public long number;
    public long stampMillis;
    public long reservedNanoUsd;
    public long quantityMillionths;
    public long timeMillis;
    public final Span exchange = new Span();
    public final Span creative = new Span();
    public final Span requestId = new Span();
    public final Span impId = new Span();
    public long epoch;
    public int source;

    /** A notice's price below this is unreadable. It goes no further than the bidder that reads it. */
    public long leastCpmNanoUsd;

    /** A text, as UTF-8 in someone else's array. */
    public static final class Span {
        public byte[] bytes = {};
        public int from;
        public int length;

        @SuppressWarnings("ReferenceEquality")
        public void set(byte[] bytes, int from, int length) {
            if (this.bytes != bytes) { // Storing a reference costs a collector's barrier.
                this.bytes = bytes;
            }
            this.from = from;
            this.length = length;
        }

        private void set(String text) {
            byte[] utf8 = text.getBytes(UTF_8);
            set(utf8, 0, utf8.length);
        }

        @Override
        public String toString() {
            return new String(bytes, from, length, UTF_8);
        }
    }

    public static Token of(Bid bid, long leastCpmNanoUsd) {
        var token = new Token();
        token.shard = bid.shard();
        token.campaign = bid.campaign();
        token.generation = bid.generation();
        token.day = bid.day();
        token.lease = bid.lease();
        token.thread = bid.thread();
        token.number = bid.number();
        token.stampMillis = bid.stampMillis();
        token.reservedNanoUsd = bid.reservedNanoUsd();
        token.quantityMillionths = bid.quantityMillionths();
        token.timeMillis = bid.timeMillis();
        token.exchange.set(bid.exchange());
        token.creative.set(bid.creative());
        token.requestId.set(bid.requestId());
        token.impId.set(bid.impId());
        token.epoch = bid.epoch();
        token.source = bid.source();
        token.leastCpmNanoUsd = leastCpmNanoUsd;
        return token;
    }

    public Bid bid() {
        return new Bid(
                shard,
                campaign,
                generation,
                day,
                lease,
                thread,
                number,
                stampMillis,
                reservedNanoUsd,
                quantityMillionths,
                timeMillis,
                exchange.toString(),
                creative.toString(),
                requestId.toString(),
                impId.toString(),
                epoch,
                source);
    }

    /** Drops what only the win log needs. */
    public void trimForLoss() {
        quantityMillionths = 0;
        timeMillis = 0;
        exchange.length = 0;
        creative.length = 0;
        requestId.length = 0;
        impId.length = 0;
        leastCpmNanoUsd = 0;
    }
}
