package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What the ledger tells holders with each permit, so that none of them goes by its own fleet file.
 *
 * @param format the newest that the shard, and so its holders, may use
 * @param shards how many the ledger has, or zero if that is not settled yet
 * @param winWindowMillis how long the money of a bid under this permit is held for its win
 * @param openFromMillis the periods of all older stamps have closed
 * @param epoch the tag of these books, for each bid to carry
 * @param closingBeforeMillis the periods of older stamps are due to close while claims made now stand
 * @param windowFromMillis bids under this window take no older stamp, so that they share no period with the last window's
 * @param withoutWins the sources that have long had no new win here
 * @param keyPins the fingerprint that each signing key's id had first
 * @param modelSequence that of the newest {@link ModelPiece}, or zero
 * @param revision the shard's, or zero before revision 2 of {@link Format#REVISED}
 */
public record LedgerTerms(
        int format,
        int shards,
        long winWindowMillis,
        long openFromMillis,
        long epoch,
        long closingBeforeMillis,
        long windowFromMillis,
        List<Winless> withoutWins,
        BooksTime time,
        KeyPins keyPins,
        RateTable rates,
        long modelSequence,
        int revision) {
    /** Before the first reply. */
    public static final LedgerTerms UNKNOWN =
            new LedgerTerms(Format.OLDEST_LIVE, 0, 0, 0, Bid.UNTAGGED, 0, 0, List.of());

    public LedgerTerms(
            int format,
            int shards,
            long winWindowMillis,
            long openFromMillis,
            long epoch,
            long closingBeforeMillis,
            long windowFromMillis,
            List<Winless> withoutWins) {
        this(
                format,
                shards,
                winWindowMillis,
                openFromMillis,
                epoch,
                closingBeforeMillis,
                windowFromMillis,
                withoutWins,
                BooksTime.UNKNOWN,
                KeyPins.NONE,
                RateTable.NONE,
                0,
                0);
    }

    /** The books' wall time, or zero if they do not know it. */
    public long wallMillis() {
        return time.millis();
    }

    /** A broker that has yet to hear the ledger names no window. */
    public boolean isFromLedger() {
        return winWindowMillis > 0;
    }

    /** A node must stop if it is too old or too new for the shard, or wrong about the shards: it would leave out fields, or campaigns and wins. */
    public void requireFit(int shardsInFleetFile) {
        Format.requireKnown("the ledger's", format);
        Format.knownRevision(revision);
        if (format < Format.OLDEST_LIVE && isFromLedger()) {
            throw new IllegalStateException("the ledger is at format " + format + ", and this release needs "
                    + Format.OLDEST_LIVE + "; " + Format.HOW_TO_REACH_OLDEST_LIVE);
        }
        if (shards != 0 && shards != shardsInFleetFile) {
            throw new IllegalStateException(
                    "shards: the ledger has " + shards + ", and this node's fleet file says " + shardsInFleetFile);
        }
    }

    public static void write(WireWriter out, LedgerTerms terms) {
        out.number(Format.header(terms.format(), terms.revision()))
                .number(terms.shards())
                .number(terms.winWindowMillis())
                .number(terms.openFromMillis())
                .number(terms.epoch())
                .number(terms.closingBeforeMillis())
                .number(terms.windowFromMillis())
                .records(terms.withoutWins(), Winless::write)
                .number(terms.wallMillis());
        terms.keyPins().write(out);
        out.record(terms.rates(), RateTable::write);
        out.number(terms.modelSequence()).number(terms.time().confirmations());
    }

    public static LedgerTerms read(WireReader in) {
        int header = in.index();
        int shards = in.index();
        long winWindowMillis = in.amount();
        long openFromMillis = in.amount();
        long epoch = in.number();
        long closingBeforeMillis = in.amount();
        long windowFromMillis = in.more() ? in.amount() : 0;
        List<Winless> withoutWins = in.more() ? in.records(Winless::read) : List.of();
        long wallMillis = in.more() ? in.amount() : 0;
        KeyPins keyPins = KeyPins.read(in);
        RateTable rates = in.more() ? in.record(RateTable::read) : RateTable.NONE;
        long modelSequence = in.more() ? in.amount() : 0;
        var time = new BooksTime(wallMillis, in.more() ? in.index() : 0);
        return new LedgerTerms(
                Format.formatIn(header),
                shards,
                winWindowMillis,
                openFromMillis,
                epoch,
                closingBeforeMillis,
                windowFromMillis,
                withoutWins,
                time,
                keyPins,
                rates,
                modelSequence,
                Format.revisionIn(header));
    }
}
