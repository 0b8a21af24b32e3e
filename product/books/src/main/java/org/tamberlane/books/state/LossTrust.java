package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Which {@link Bid#source sources}' losses are not believed, because wins follow them. Each such win is billed after its
 * money was freed. A doubted loss frees nothing, and is only remembered, to show when the source's losses are final again.
 */
final class LossTrust {
    /** Fewer wins after losses may be accidents. */
    private static final int LEAST_CONTRADICTED = 20;
    /** Doubt begins above one such win in this many, and ends below half of that. */
    private static final int WINS_PER_CONTRADICTED = 100;
    /** Both counts are halved at so many wins, so that old evidence fades. */
    private static final int MOST_WINS = 10_000;

    final BidSet doubted = BidSet.ofRuns();

    private final Timeline timeline;
    /** Before {@link Format#COUNTED_WINS}, only those that have had a win after a loss of late. */
    private final Int2ObjectLinkedOpenHashMap<Evidence> bySource = new Int2ObjectLinkedOpenHashMap<>();

    private static final class Evidence {
        int wins;
        int contradicted;
        boolean isDoubted;
    }

    LossTrust(Timeline timeline) {
        this.timeline = timeline;
    }

    boolean doubts(int source) {
        Evidence evidence = bySource.get(source);
        return evidence != null && evidence.isDoubted;
    }

    List<Integer> doubtedSources() {
        return bySource.keySet().intStream().filter(this::doubts).boxed().toList();
    }

    /** Takes each new win. */
    void won(NoticeFields win, boolean wasFreed) {
        boolean countsAll = timeline.format() >= Format.COUNTED_WINS;
        Evidence evidence = countsAll || (wasFreed && timeline.format() >= Format.DOUBTED_LOSSES)
                ? bySource.computeIfAbsent(win.source(), _ -> new Evidence())
                : bySource.get(win.source());
        if (evidence == null) {
            return;
        }
        evidence.contradicted += wasFreed || doubted.contains(win) ? 1 : 0;
        if (++evidence.wins == MOST_WINS) {
            evidence.wins /= 2;
            evidence.contradicted /= 2;
        }
        evidence.isDoubted = evidence.contradicted >= LEAST_CONTRADICTED
                && evidence.contradicted * WINS_PER_CONTRADICTED * (evidence.isDoubted ? 2 : 1) > evidence.wins;
        if (evidence.contradicted == 0 && !countsAll) {
            bySource.remove(win.source());
        }
    }

    void write(WireWriter out) {
        out.list(
                bySource.int2ObjectEntrySet(),
                (item, each) -> item.number(each.getIntKey())
                        .number(each.getValue().wins)
                        .number(each.getValue().contradicted)
                        .flag(each.getValue().isDoubted));
    }

    void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            var evidence = new Evidence();
            bySource.put(in.index(), evidence);
            evidence.wins = in.index();
            evidence.contradicted = in.index();
            evidence.isDoubted = in.flag();
        }
    }
}
