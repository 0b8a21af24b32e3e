package org.tamberlane.escrow.message;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Some bytes of an encoded model, which only the ledger and the bidders read. A deleted model has one piece, with no bytes. */
public record ModelPiece(long sequence, String name, int index, int count, byte[] bytes) {
    /** A definition waits for no more than this on a link. */
    public static final int MOST_BYTES = 256 << 10;

    public static InputStream join(List<ModelPiece> pieces) {
        return new SequenceInputStream(Collections.enumeration(pieces.stream()
                .map(piece -> new ByteArrayInputStream(piece.bytes))
                .toList()));
    }

    public static void write(WireWriter out, ModelPiece piece) {
        out.number(piece.sequence)
                .text(piece.name)
                .number(piece.index)
                .number(piece.count)
                .bytes(piece.bytes);
    }

    public static ModelPiece read(WireReader in) {
        return new ModelPiece(in.amount(), in.text(), in.index(), in.index(), in.bytes());
    }
}
