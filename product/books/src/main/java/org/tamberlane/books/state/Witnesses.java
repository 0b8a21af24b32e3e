package org.tamberlane.books.state;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The times that nodes have counted to through an outage of the ledger. A machine that was suspended counts too little, so
 * only the latest count matters. It can refute the wall clocks by itself, but needs a second witness to set the time.
 * A region's brokers are one witness, since they may share a host.
 */
final class Witnesses {
    private final Map<String, Long> millisByName = new TreeMap<>();

    void hearBroker(String region, long countedMillis) {
        millisByName.merge("region " + region, countedMillis, Math::max);
    }

    void hearReplica(String replica, long countedMillis) {
        millisByName.merge("replica " + replica, countedMillis, Math::max);
    }

    void step(long byMillis) {
        millisByName.replaceAll((_, millis) -> millis + byMillis);
    }

    void clear() {
        millisByName.clear();
    }

    boolean isEmpty() {
        return millisByName.isEmpty();
    }

    /** Zero if there is none. */
    long latestMillis() {
        return isEmpty() ? 0 : Collections.max(millisByName.values());
    }

    boolean bearOut(long millis) {
        return isNear(latestMillis(), millis);
    }

    boolean prove(long millis) {
        return bearOut(millis)
                && millisByName.values().stream()
                                .filter(each -> isNear(each, millis))
                                .count()
                        > 1;
    }

    private static boolean isNear(long millis, long otherMillis) {
        return Math.abs(millis - otherMillis) <= ReplicaClock.LEAP_MILLIS;
    }

    void write(WireWriter out) {
        out.records(
                millisByName.entrySet(),
                (item, each) -> item.text(each.getKey()).number(each.getValue()));
    }

    void read(WireReader in) {
        for (int left = in.more() ? in.index() : 0; left > 0; left--) {
            in.recordInto(item -> millisByName.put(item.text(), item.amount()));
        }
    }
}
