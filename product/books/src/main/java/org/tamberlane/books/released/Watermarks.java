package org.tamberlane.books.released;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * How far each broker's bidders had got with committing their wins, in the formats that had no claims. No
 * period closes until the lowest watermark has passed it. Entries in those formats must still replay as they did.
 */
public final class Watermarks {
    /** A watermark may trail ledger time by this much before periods wait for it. */
    private static final long SLACK_MILLIS = 11_000;

    private record Mark(long lease, long lastReply, long stampMillis, long refreshedMillis, long renewedMillis) {}

    private final Long2ObjectLinkedOpenHashMap<Mark> markByLease = new Long2ObjectLinkedOpenHashMap<>();

    /** Takes a renewal of a live lease. */
    public void hear(Renewal renewal, long nowMillis) {
        long lease = renewal.lease();
        Mark last = markByLease.get(lease);
        if (renewal.lastReply() > (last == null ? 0 : last.lastReply)) {
            add(new Mark(lease, renewal.lastReply(), renewal.watermarkMillis(), nowMillis, nowMillis));
        } else if (last != null) {
            long lower = Math.min(last.stampMillis, renewal.watermarkMillis());
            add(new Mark(lease, last.lastReply, lower, last.refreshedMillis, nowMillis));
        }
    }

    /** How far behind ledger time periods must close, while bidders still have wins that may belong to them. */
    public long lagMillis(long nowMillis) {
        long lowest = Renewal.NO_WATERMARK;
        for (Mark mark : markByLease.values()) {
            if (nowMillis - mark.refreshedMillis < Terms.LEASE_MILLIS) {
                lowest = Math.min(lowest, mark.stampMillis);
            }
        }
        return Math.max(0, nowMillis - Math.min(nowMillis, lowest) - SLACK_MILLIS);
    }

    public void forgetExpired(long nowMillis) {
        markByLease.values().removeIf(mark -> nowMillis - mark.renewedMillis >= Terms.LEASE_MILLIS);
    }

    public void write(WireWriter out) {
        out.records(
                markByLease.values(),
                (item, mark) -> item.number(mark.lease)
                        .number(mark.lastReply)
                        .number(mark.stampMillis)
                        .number(mark.refreshedMillis)
                        .number(mark.renewedMillis));
    }

    public void read(WireReader in) {
        in.records(item -> new Mark(item.amount(), item.amount(), item.amount(), item.amount(), item.amount()))
                .forEach(this::add);
    }

    private void add(Mark mark) {
        markByLease.put(mark.lease, mark);
    }
}
