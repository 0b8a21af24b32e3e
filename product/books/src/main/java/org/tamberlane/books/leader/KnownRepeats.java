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

    /** A batch of nothing else is logged empty, so that it takes its turn and its receipts tell how long that is. */
    static KnownRepeats in(Notices batch, ShardState state) {
        var places = new BitSet();
        int tried = batch.hasOnlyLosses()
                ? 0
                : batch.isForwarded() ? batch.notices().size() : SAMPLES;
        NoticeCursor win = batch.notices().cursor();
        for (int place = 0; (place < tried || !places.isEmpty()) && win.next(); place++) {
            places.set(place, state.isMereRepeat(win));
        }
        return places.isEmpty() ? NONE : new KnownRepeats(places);
    }

    Notices leaveOutOf(Notices batch) {
        if (places.isEmpty()) {
            return batch;
        }
        var rest = new PackedNotices.Packer();
        NoticeCursor win = batch.notices().cursor();
        for (int place = 0; win.next(); place++) {
            if (!places.get(place)) {
                rest.add(win);
            }
        }
        return new Notices(batch.shard(), batch.batch(), rest.finish());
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
