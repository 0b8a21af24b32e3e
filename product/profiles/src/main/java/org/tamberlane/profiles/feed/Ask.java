package org.tamberlane.profiles.feed;

import java.util.List;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a profiles node sends to a ledger node.
 *
 * @param catalogDigest of the ledger's catalog as the sender last heard it
 * @param remembered erasures that a restore may have lost, to be committed first
 * @param newestFormat that the sender knows
 * @param epochs all whose erasures its folder has copied. A node of format 8 names none
 * @param acceptsLoss its operator has given up the erasures that an earlier folder of the region had
 * @param mostWins of each shard, with its additions, or zero for a whole batch
 * @param fullLists the live lists for whose additions the store has no room
 */
public record Ask(
        long id,
        Kind kind,
        String region,
        Progress progress,
        long catalogDigest,
        List<Erasure> remembered,
        int newestFormat,
        List<Long> epochs,
        boolean acceptsLoss,
        int mostWins,
        List<Long> fullLists) {
    private static final Tag<List<Long>> EPOCHS = Tag.ofList(1, WireWriter::number, WireReader::number);
    private static final Tag<Boolean> ACCEPTS_LOSS = Tag.ofFlag(2);
    private static final Tag<Integer> MOST_WINS = Tag.ofIndex(3);
    private static final Tag<List<Long>> FULL_LISTS = Tag.ofList(4, WireWriter::number, WireReader::number);

    public Ask(
            long id,
            Kind kind,
            String region,
            Progress progress,
            long catalogDigest,
            List<Erasure> remembered,
            int newestFormat,
            List<Long> epochs,
            boolean acceptsLoss) {
        this(id, kind, region, progress, catalogDigest, remembered, newestFormat, epochs, acceptsLoss, 0, List.of());
    }

    public Ask(long id, Kind kind, String region, Progress progress, long catalogDigest, List<Erasure> remembered) {
        this(id, kind, region, progress, catalogDigest, remembered, Format.NEWEST, List.of(), false);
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
                .inFormat(Format.NEWEST)
                .number(id)
                .choice(kind)
                .text(region)
                .record(progress, Progress::write)
                .number(catalogDigest)
                .list(remembered, Erasure::write)
                .number(newestFormat)
                .tagged(EPOCHS, epochs)
                .tagged(ACCEPTS_LOSS, acceptsLoss)
                .tagged(MOST_WINS, mostWins)
                .tagged(FULL_LISTS, fullLists)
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
                in.atEnd() ? Format.USERS : in.index(),
                in.tagged(EPOCHS),
                in.tagged(ACCEPTS_LOSS),
                in.tagged(MOST_WINS),
                in.tagged(FULL_LISTS));
    }
}
