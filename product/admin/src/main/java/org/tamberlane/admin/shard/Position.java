package org.tamberlane.admin.shard;

import java.util.Base64;
import java.util.List;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** A place in the order of every shard's edits, as callers are given it and send it back. */
public record Position(List<EditPosition> byShard) {
    public static final String HEADER = "Tamberlane-Position";
    public static final String FENCE_HEADER = "Tamberlane-Fence";

    private static final int VERSION = 1;

    /** Throws {@link IllegalArgumentException} or {@link MalformedException} unless it is one that {@link #text} gave. */
    public static Position parse(String text) {
        var in = new WireReader(Base64.getUrlDecoder().decode(text)).expectVersion("position", VERSION);
        var position = new Position(in.list(EditPosition::read));
        if (!in.atEnd()) {
            throw new MalformedException("bytes follow the position");
        }
        return position;
    }

    public String text() {
        byte[] bytes = new WireWriter()
                .number(VERSION)
                .list(byShard, EditPosition::write)
                .toBytes();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
