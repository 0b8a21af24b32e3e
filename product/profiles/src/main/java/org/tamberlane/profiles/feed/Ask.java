package org.tamberlane.profiles.feed;

import java.util.List;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a profiles node sends to a ledger node.
 *
 * @param catalogDigest of the ledger's catalog as the sender last heard it
 * @param remembered erasures that a restore may have lost, to be committed first
 * @param newestFormat that the sender knows
 */
public record Ask(
        long id,
        Kind kind,
        String region,
        Progress progress,
        long catalogDigest,
        List<Erasure> remembered,
        int newestFormat) {
    public Ask(long id, Kind kind, String region, Progress progress, long catalogDigest, List<Erasure> remembered) {
        this(id, kind, region, progress, catalogDigest, remembered, Format.NEWEST);
    }

    /** The order is part of the format. */
    public enum Kind {
        /** It only tells what is in force in the region, and gets no answer. */
        REPORT,
        /** For whatever that replica has. */
        MORE,
        /** For all that any replica had committed when it arrived. */
        LATEST
    }

    public byte[] encode() {
        return new WireWriter()
                .header(Format.USERS)
                .number(id)
                .choice(kind)
                .text(region)
                .record(progress, Progress::write)
                .number(catalogDigest)
                .list(remembered, Erasure::write)
                .number(newestFormat)
                .toBytes();
    }

    public static Ask decode(byte[] frame) {
        var in = new WireReader(frame);
        in.header("question of a profiles node");
        return new Ask(
                in.number(),
                in.choice(Kind.values()),
                in.text(),
                in.record(Progress::read),
                in.number(),
                in.list(Erasure::read),
                in.atEnd() ? Format.USERS : in.index());
    }
}
