package org.tamberlane.profiles.feed;

import java.util.List;
import java.util.stream.IntStream;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How far a store has been fed. Feeding it anything again changes nothing.
 *
 * @param epoch of the books and the user key, outside which the rest means nothing
 * @param winRows the next row of each shard's win log
 * @param serial the lists before this one are loaded
 * @param page the next one of the list with that serial
 */
public record Progress(long epoch, List<Long> winRows, long erasures, long serial, int page) {
    public static final Progress NONE = new Progress(0, List.of(), 0, 0, 0);

    /** For a question that wants only the erasures that follow. A ledger node of format 7 sends wins too. */
    public Progress forErasures(long count) {
        return new Progress(epoch, winRows, count, Long.MAX_VALUE, 0);
    }

    public boolean isForErasures() {
        return serial == Long.MAX_VALUE;
    }

    /** What both have reached. */
    public Progress least(Progress other) {
        if (epoch != other.epoch || winRows.size() != other.winRows.size()) {
            return NONE;
        }
        Progress ofLists = serial < other.serial || (serial == other.serial && page < other.page) ? this : other;
        List<Long> rows = IntStream.range(0, winRows.size())
                .mapToObj(shard -> Math.min(winRows.get(shard), other.winRows.get(shard)))
                .toList();
        return new Progress(epoch, rows, Math.min(erasures, other.erasures), ofLists.serial, ofLists.page);
    }

    public static void write(WireWriter out, Progress progress) {
        out.number(progress.epoch).list(progress.winRows, WireWriter::number);
        out.number(progress.erasures).number(progress.serial).number(progress.page);
    }

    public static Progress read(WireReader in) {
        return new Progress(in.number(), in.list(WireReader::amount), in.amount(), in.amount(), in.index());
    }
}
