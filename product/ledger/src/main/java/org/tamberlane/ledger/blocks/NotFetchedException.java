package org.tamberlane.ledger.blocks;

import java.io.IOException;

/** A reader needs blocks that this replica has yet to fetch, and that the others have. */
public final class NotFetchedException extends IOException {
    public NotFetchedException(long lackingBytes) {
        super("this node has yet to fetch %d MB of older wins, so ask another"
                .formatted(Math.ceilDiv(lackingBytes, 1_000_000)));
    }
}
