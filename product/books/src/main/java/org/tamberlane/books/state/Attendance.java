package org.tamberlane.books.state;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.tamberlane.escrow.message.RollCall;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Which bidders the brokers have now, and had lately, as the sum of their {@link RollCall#names}. */
final class Attendance {
    private static final Tag<List<Map.Entry<Long, RollCall>>> CALLS = Tag.ofList(
            4,
            (out, each) -> out.number(each.getKey()).record(each.getValue(), RollCall::write),
            in -> Map.entry(in.amount(), in.record(RollCall::read)));
    private static final Tag<List<Map.Entry<Long, Integer>>> NAMES = Tag.ofList(
            5,
            (out, each) -> out.number(each.getKey()).number(each.getValue()),
            in -> Map.entry(in.amount(), (int) in.number()));

    private final SortedMap<Long, RollCall> callByLease = new TreeMap<>();
    private final NavigableMap<Long, Integer> namesFromMillis = new TreeMap<>();

    /** Takes a lease's newest call, or {@link RollCall#NONE} when it ends. */
    void hear(long lease, RollCall call, long nowMillis) {
        if (call.equals(RollCall.NONE)) {
            callByLease.remove(lease);
        } else {
            callByLease.put(lease, call);
        }
        int names = callByLease.values().stream().mapToInt(RollCall::names).sum();
        if (names != namesAt(nowMillis)) {
            namesFromMillis.put(nowMillis, names);
        }
    }

    int namesAt(long ledgerMillis) {
        Map.Entry<Long, Integer> from = namesFromMillis.floorEntry(ledgerMillis);
        return from == null ? 0 : from.getValue();
    }

    /** Whether just these bidders are there now, and none has a win left to forward. */
    boolean isComplete(int names) {
        return names == namesAt(Long.MAX_VALUE) && callByLease.values().stream().noneMatch(RollCall::hasKeptWins);
    }

    void forgetBefore(long ledgerMillis) {
        Long oldestNeeded = namesFromMillis.floorKey(ledgerMillis);
        if (oldestNeeded != null) {
            namesFromMillis.headMap(oldestNeeded).clear();
        }
    }

    void write(WireWriter out) {
        out.tagged(CALLS, List.copyOf(callByLease.entrySet())).tagged(NAMES, List.copyOf(namesFromMillis.entrySet()));
    }

    void read(WireReader in) {
        in.tagged(CALLS).forEach(each -> callByLease.put(each.getKey(), each.getValue()));
        in.tagged(NAMES).forEach(each -> namesFromMillis.put(each.getKey(), each.getValue()));
    }
}
