package org.tamberlane.auction.protobuf;

import static org.tamberlane.auction.protobuf.ProtobufWire.broken;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;

/**
 * The wanted values of one request, as a run of {@link Entry}s in an array that is used again. As the format requires, a list's
 * items are gathered wherever they stand, a scalar that comes twice keeps its last value, and a message merges.
 */
final class Tape {
    /** For one field, and the ends of the messages around it. */
    private static final int ROOM = 32;

    private static final int MOVES_PER_EFFORT = 64;

    private final Effort effort;
    long[] entries = new long[512];
    byte[] bytes = {};

    /** Where the body starts in the bytes. */
    int origin;

    private int count;

    Tape(Effort effort) {
        this.effort = effort;
    }

    @SuppressWarnings("ReferenceEquality")
    void read(int head, byte[] padded, int offset, int length) {
        if (length > Entry.MOST_BYTES) {
            throw broken("it is too long");
        }
        if (bytes != padded) { // Storing a reference costs a collector's barrier.
            bytes = padded;
        }
        origin = offset;
        count = readMessage(head, 0, 0, offset, offset + length);
    }

    boolean has(int field, IntPredicate number) {
        for (int at = 0; at < count; at++) {
            if (Entry.field(entries[at]) == field
                    && number.test(Wanted.member(entries[at]).number())) {
                return true;
            }
        }
        return false;
    }

    /**
     * Reads the bytes in a range into the message at {@code start}, and returns where the tape ends then.
     *
     * @param filled where the tape ends now, which is past the start if the message has come before
     */
    private int readMessage(int messageHead, int start, int filled, int from, int to) {
        byte[] bytes = this.bytes;
        int[] wanted = Wanted.in(messageHead);
        boolean merges = filled > start;
        long seen = merges ? membersOf(start) : 0;
        int length = to - from + (merges ? Entry.length(entries[start]) : 0);
        int end = merges ? filled - 1 : start + 1;
        for (int at = from; at < to; ) {
            long tagged = ProtobufWire.tag(bytes, at, to);
            int tag = ProtobufWire.value(tagged);
            int head = Wanted.head(wanted, tag);
            if (head < 0 && !Wanted.member(~head).mayBeForeign()) {
                throw broken(Wanted.member(~head).name() + " has the wrong type");
            }
            long value = ProtobufWire.pass(tag, bytes, ProtobufWire.next(tagged), to);
            at = ProtobufWire.next(value);
            if (head < 0) {
                head = judgeForeign(~head, tag, end, ProtobufWire.value(value), at);
            }
            if (head == Wanted.UNREADABLE) {
                end = add(head, end, end, at, at);
            } else if (head != Wanted.NOT && !isEmptyPack(head, value)) {
                long member = 1L << Entry.member(head);
                int field = (seen & member) == 0 ? end : moveToEnd(head, start, end);
                seen |= member;
                if (Entry.isItem(head)) {
                    long done = readItems(head, tag, field, end, value, to);
                    end = ProtobufWire.value(done);
                    at = ProtobufWire.next(done);
                } else {
                    end = add(head, field, end, ProtobufWire.value(value), at);
                }
            }
        }
        entries[end++] = Entry.END;
        entries[start] = Entry.of(messageHead, end - start, length);
        return end;
    }

    /** Such a list is as good as absent. */
    private static boolean isEmptyPack(int head, long value) {
        return ProtobufWire.value(value) == ProtobufWire.next(value) && Entry.is(Entry.INT, head);
    }

    /** Returns the head with which to read a value that may be foreign. */
    private int judgeForeign(int head, int tag, int filled, int from, int to) {
        boolean isOurs = (tag & 7) == ProtobufWire.DELIMITED
                && (canRead(head, filled, from, to) || Disclosures.mayBeRequired(head, bytes, from, to));
        return isOurs ? head : Wanted.UNREADABLE;
    }

    /** Tries a message past the tape's end, and keeps none of it. */
    private boolean canRead(int head, int filled, int from, int to) {
        try {
            add(head, filled, filled, from, to);
            return true;
        } catch (MalformedRequest _) {
            return false;
        }
    }

    /** Puts the value that has this range of bytes at {@code start}, and returns where the tape ends then. */
    private int add(int head, int start, int filled, int from, int to) {
        effort.spend(1);
        makeRoom(filled);
        if (Entry.is(Entry.MESSAGE, head)) {
            return readMessage(head, start, filled, from, to);
        }
        entries[start] = Entry.of(head, from - origin, to - from);
        return start + 1;
    }

    /** Adds the items of a list that stand together, of which the first has been passed. Returns a step with where the tape ends. */
    private long readItems(int head, int tag, int start, int filled, long first, int to) {
        boolean packed = (tag & 7) == ProtobufWire.DELIMITED && Entry.is(Entry.INT, head);
        int end = Math.max(filled, start + 1);
        for (long item = first; ; ) {
            int next = ProtobufWire.next(item);
            end = packed
                    ? addPacked(head, end, ProtobufWire.value(item), next)
                    : add(head, end, end, ProtobufWire.value(item), next);
            long tagged = next < to ? ProtobufWire.tag(bytes, next, to) : 0;
            if (ProtobufWire.value(tagged) != tag) {
                entries[start] = Entry.of(Entry.listOf(head), end - start, 0);
                return ProtobufWire.step(end, next);
            }
            item = ProtobufWire.pass(tag, bytes, ProtobufWire.next(tagged), to);
        }
    }

    private int addPacked(int head, int filled, int from, int to) {
        makeRoom(filled);
        int end = filled;
        for (int at = from, next; at < to; at = next) {
            next = ProtobufWire.next(ProtobufWire.pass(ProtobufWire.VARINT, bytes, at, to));
            end = add(head, end, end, at, next);
        }
        return end;
    }

    /** A bit for each member that a message has. Those of one message are numbered in a row. */
    private long membersOf(int message) {
        long members = 0;
        for (int at = message + 1; !Entry.is(Entry.END, entries[at]); at += Entry.span(entries[at])) {
            int member = Entry.member(entries[at]);
            members |= member == Entry.member(Wanted.UNREADABLE) ? 0 : 1L << member;
            effort.spend(1);
        }
        return members;
    }

    /** Makes a field that comes again its message's last, so that it can grow. Returns where it starts then. */
    private int moveToEnd(int head, int message, int end) {
        int at = message + 1;
        while (Entry.member(entries[at]) != Entry.member(head)) {
            at += Entry.span(entries[at]);
        }
        int span = Entry.span(entries[at]);
        effort.spend(1 + (end - message) / MOVES_PER_EFFORT);
        makeRoom(end + span);
        System.arraycopy(entries, at, entries, end, span);
        System.arraycopy(entries, at + span, entries, at, end - at);
        return end - span;
    }

    private void makeRoom(int filled) {
        if (filled + ROOM > entries.length) {
            entries = Arrays.copyOf(entries, 2 * (filled + ROOM));
        }
    }
}
