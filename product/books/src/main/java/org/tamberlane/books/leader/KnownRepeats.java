package org.tamberlane.books.leader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.NoticeCursor;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.message.NoticeMessage.Receipts;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.message.Receipt;

/**
 * The wins of a batch that the books have already, and that could change nothing. The leader leaves them out of the log, so
 * that retries and their spooled copies can't crowd out new wins.
 */
final class KnownRepeats {
    static final KnownRepeats NONE = new KnownRepeats(new BitSet());

    /** Most batches of new wins have none to speak of, so only their first few are tried at first. */
    private static final int SAMPLES = 6;

    private final BitSet places;

    private KnownRepeats(BitSet places) {
        this.places = places;
    }

    /** A batch of only repeats is logged empty, so that it takes its turn and its receipts tell how long that is. */
    record Sifted(KnownRepeats repeats, Notices rest) {}

    /** It reads each win once: nothing is applied meanwhile, and spools can hold several copies for each new win. */
    static Sifted sift(Notices batch, ShardState state) {
        if (batch.hasOnlyLosses() || !(batch.isForwarded() || beginsWithAny(batch, state))) {
            return new Sifted(NONE, batch);
        }
        var places = new BitSet();
        var rest = new PackedNotices.Packer();
        NoticeCursor win = batch.notices().cursor();
        for (int place = 0; win.next(); place++) {
            if (state.isMereRepeat(win)) {
                places.set(place);
            } else {
                rest.add(win);
            }
        }
        return places.isEmpty()
                ? new Sifted(NONE, batch)
                : new Sifted(new KnownRepeats(places), new Notices(batch.shard(), batch.batch(), rest.finish()));
    }

    private static boolean beginsWithAny(Notices batch, ShardState state) {
        NoticeCursor win = batch.notices().cursor();
        for (int place = 0; place < SAMPLES && win.next(); place++) {
            if (state.isMereRepeat(win)) {
                return true;
            }
        }
        return false;
    }

    /** The receipts of the whole batch, from those of the rest. */
    Receipts addTo(Receipts ofRest) {
        if (places.isEmpty()) {
            return ofRest;
        }
        int repeats = places.cardinality();
        Iterator<Receipt> rest = ofRest.receipts().iterator();
        List<Receipt> all = new ArrayList<>();
        for (int place = 0; place < ofRest.receipts().size() + repeats; place++) {
            all.add(places.get(place) ? Receipt.SAVED : rest.next());
        }
        return new Receipts(ofRest.shard(), ofRest.batch(), all, ofRest.repeats() + repeats);
    }
}
