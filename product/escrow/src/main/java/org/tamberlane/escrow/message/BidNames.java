package org.tamberlane.escrow.message;

import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.Iterator;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Bids with only what the leader needs to take them off a claim. Each is written as its differences from the last, and
 * in one number if only its own number has risen. They stay packed on their way.
 */
public final class BidNames extends AbstractCollection<Bid> {
    /** A little less than a bid takes when it is written whole. */
    static final int BYTES_PER_ITEM = 30;

    private static final int FIELDS = 7;
    private static final int NUMBER = FIELDS - 1;

    static final BidNames NONE = new BidNames(new byte[0]);

    private final byte[] bytes;
    private final int size;

    private BidNames(byte[] bytes) {
        this.bytes = bytes;
        int count = 0;
        var fields = new long[FIELDS];
        for (var in = new WireReader(bytes); !in.atEnd(); count++) {
            readNext(in, fields);
        }
        size = count;
    }

    /** The first of these, until they fill the room of so many whole bids. */
    public static BidNames of(Iterator<Bid> bids, int items) {
        var out = new WireWriter();
        int fitting = 0;
        for (var last = new long[FIELDS]; bids.hasNext(); fitting = out.size()) {
            long[] fields = fieldsOf(bids.next());
            writeNext(out, last, fields);
            if (out.size() > items * BYTES_PER_ITEM) {
                break;
            }
            last = fields;
        }
        return new BidNames(Arrays.copyOf(out.toBytes(), fitting));
    }

    /** A bid that has only the fields of a name. */
    public static Bid bid(
            int campaign, int generation, int thread, long lease, long stampMillis, long reservedNanoUsd, long number) {
        return new Bid(
                0, campaign, generation, 0, lease, thread, number, stampMillis, reservedNanoUsd, 0, 0, "", "", "", "");
    }

    static BidNames read(WireReader in) {
        return new BidNames(in.bytes());
    }

    void write(WireWriter out) {
        out.bytes(bytes);
    }

    /** How many whole bids would take as much room. */
    int items() {
        return Math.ceilDiv(bytes.length, BYTES_PER_ITEM);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Iterator<Bid> iterator() {
        var in = new WireReader(bytes);
        var fields = new long[FIELDS];
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !in.atEnd();
            }

            @Override
            public Bid next() {
                readNext(in, fields);
                return bid(
                        (int) fields[0],
                        (int) fields[1],
                        (int) fields[2],
                        fields[3],
                        fields[4],
                        fields[5],
                        fields[NUMBER]);
            }
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof BidNames names && Arrays.equals(bytes, names.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    private static long[] fieldsOf(Bid bid) {
        return new long[] {
            bid.campaign(),
            bid.generation(),
            bid.thread(),
            bid.lease(),
            bid.stampMillis(),
            bid.reservedNanoUsd(),
            bid.number()
        };
    }

    private static void writeNext(WireWriter out, long[] last, long[] fields) {
        if (fields[NUMBER] > last[NUMBER] && Arrays.mismatch(last, fields) == NUMBER) {
            out.number(fields[NUMBER] - last[NUMBER]);
            return;
        }
        out.number(0);
        for (int field = 0; field < FIELDS; field++) {
            out.difference(fields[field] - last[field]);
        }
    }

    private static void readNext(WireReader in, long[] fields) {
        long step = in.amount();
        fields[NUMBER] += step;
        for (int field = 0; field < FIELDS; field++) {
            fields[field] += step == 0 ? in.difference() : 0;
            // The first three are ints.
            WireReader.upTo(field < 3 ? Integer.MAX_VALUE : Long.MAX_VALUE, fields[field]);
        }
    }
}
