package org.tamberlane.bidder.log;

import java.util.concurrent.atomic.LongAdder;
import org.tamberlane.auction.text.Output;

/** The lines on their way from one bidding thread to the writer, which holds the lock only to swap two buffers. */
final class LineBuffer {
    private static final int MOST_BYTES = 4 << 20;

    private final LongAdder dropped;
    private Output.Plain filling = new Output.Plain();
    private Output.Plain taken = new Output.Plain();

    LineBuffer(LongAdder dropped) {
        this.dropped = dropped;
    }

    synchronized void add(Output<?> lines) {
        if (filling.length() + lines.length() > MOST_BYTES) {
            dropped.add(count(lines, 0));
        } else {
            filling.raw(lines.bytes(), 0, lines.length());
        }
    }

    /** Valid until the next call. */
    synchronized Output<?> take() {
        Output.Plain full = filling;
        filling = taken;
        filling.clear();
        taken = full;
        return full;
    }

    static int count(Output<?> lines, int from) {
        int count = 0;
        for (int at = from; at < lines.length(); at++) {
            count += lines.bytes()[at] == '\n' ? 1 : 0;
        }
        return count;
    }
}
