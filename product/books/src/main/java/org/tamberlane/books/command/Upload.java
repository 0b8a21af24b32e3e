package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Names an encoded campaign that went ahead of its write, as {@link EditCommand.Piece}s. The write is stale if any is missing.
 *
 * @param id drawn at random
 */
public record Upload(long id, int bytes) {
    static void write(WireWriter out, Upload upload) {
        out.number(upload.id).number(upload.bytes);
    }

    static Upload read(WireReader in) {
        return new Upload(in.number(), in.index());
    }
}
