package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The mark of the write that last set or removed each audience. An id that is forgotten has the newest forgotten mark. */
final class AudienceMarks {
    private static final int MOST = 2 * UserBook.MOST_AUDIENCES;

    /** Oldest first. */
    private final SequencedMap<String, Long> byId = new LinkedHashMap<>();

    private long forgotten;

    long of(String id) {
        return byId.getOrDefault(id, forgotten);
    }

    void set(String id, long mark) {
        byId.putLast(id, mark);
        if (byId.size() > MOST) {
            forgotten = byId.pollFirstEntry().getValue();
        }
    }

    void write(WireWriter out) {
        out.number(forgotten)
                .list(byId.entrySet(), (item, each) -> item.text(each.getKey()).number(each.getValue()));
    }

    void read(WireReader in) {
        forgotten = in.amount();
        for (int left = in.index(); left > 0; left--) {
            byId.put(in.text(), in.amount());
        }
    }
}
