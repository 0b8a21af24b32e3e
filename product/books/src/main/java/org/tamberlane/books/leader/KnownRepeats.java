package org.tamberlane.books.leader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.Message.Notices;
import org.tamberlane.escrow.message.Message.Receipts;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Receipt;

/**
 * The wins of a batch that the books have already, and that could change nothing. The leader leaves them out of the log, so
 * that retries and their spooled copies can't crowd out new wins.
 */
final class KnownRepeats {
    static final KnownRepeats NONE = new KnownRepeats(new BitSet());

    /** Most batches of new wins have none to speak of, so a few of their wins are tried first. */
    private static final int SAMPLES = 4;

    private final BitSet places;

    private KnownRepeats(BitSet places) {
        this.places = places;
    }

    /** A batch of nothing else is logged empty, so that it takes its turn and its receipts tell how long that is. */
    static KnownRepeats in(Notices batch, ShardState state) {
        List<Notice> wins = batch.notices();
        int stride = Math.ceilDiv(wins.size(), SAMPLES);
        if (!batch.isForwarded()
                && IntStream.iterate(wins.size() - 1, place -> place >= 0, place -> place - stride)
                        .noneMatch(place -> state.isMereRepeat(wins.get(place)))) {
            return NONE;
        }
        var places = new BitSet();
        IntStream.range(0, wins.size())
                .filter(place -> state.isMereRepeat(wins.get(place)))
                .forEach(places::set);
        return new KnownRepeats(places);
    }

    Notices leaveOutOf(Notices batch) {
        if (places.isEmpty()) {
            return batch;
        }
        List<Notice> rest = IntStream.range(0, batch.notices().size())
                .filter(place -> !places.get(place))
                .mapToObj(batch.notices()::get)
                .toList();
        return new Notices(batch.shard(), batch.batch(), rest);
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
