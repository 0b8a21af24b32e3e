package org.tamberlane.auction.protobuf;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.protobuf.Member.ValueType;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.MalformedRequest;
import org.tamberlane.auction.text.Words;

/**
 * The wanted values of one protobuf message, as numbered nodes in arrays that are used again. As the format requires, a
 * list's items are gathered wherever they stand, a scalar that comes twice keeps its last value, and a message merges.
 */
final class Tree {
    static final int ROOT = 0;

    /** No node refers to the root. */
    static final int NONE = 0;

    private static final ValueType[] TYPES = ValueType.values();
    private static final int LONGEST_VARINT = 10;
    private static final int DSA_REQUIRED_TAG = 1 << WireType.BITS | WireType.VARINT;

    // A node's ints.
    private static final int FIELD = 0;
    private static final int NUMBER = 1;
    private static final int KIND = 2;
    private static final int NEXT_FIELD = 3;
    private static final int NEXT_ITEM = 4;
    private static final int LAST_ITEM = 5;
    private static final int FIRST_FIELD = 6;
    private static final int LENGTH = 7;
    private static final int INTS = 8;

    private final Effort effort;
    private int[] nodes = new int[256 * INTS];

    /** A number, a double's bits, or where a text starts. */
    private long[] values = new long[256];

    private int count;
    byte[] bytes = {};
    private int at;

    Tree(Effort effort) {
        this.effort = effort;
    }

    void parse(Shape shape, byte[] message, int offset, int length) {
        bytes = message;
        at = offset;
        count = 1;
        nodes[KIND] = ValueType.MESSAGE.ordinal() << 1;
        nodes[FIRST_FIELD] = NONE;
        readMessage(shape, ROOT, offset + length);
    }

    int field(int node) {
        return get(node, FIELD);
    }

    ValueType type(int node) {
        return TYPES[get(node, KIND) >> 1];
    }

    boolean isRepeated(int node) {
        return (get(node, KIND) & 1) != 0;
    }

    int firstField(int message) {
        return get(message, FIRST_FIELD);
    }

    /** After a message's last field, the complement of that message. */
    int nextField(int firstItem) {
        return get(firstItem, NEXT_FIELD);
    }

    /** After a field's last item, the complement of its first. */
    int nextItem(int item) {
        return get(item, NEXT_ITEM);
    }

    long value(int node) {
        return values[node];
    }

    /** Of a text or a message, in bytes. */
    int length(int node) {
        return get(node, LENGTH);
    }

    /** Whether any message has that field under such a number. */
    boolean has(int field, IntPredicate number) {
        for (int node = 1; node < count; node++) {
            if (get(node, FIELD) == field && number.test(get(node, NUMBER))) {
                return true;
            }
        }
        return false;
    }

    private void readMessage(Shape shape, int message, int end) {
        int last = NONE;
        int highest = 0;
        for (int field = firstField(message); field > NONE; field = nextField(field)) {
            last = field;
            highest = Math.max(highest, get(field, NUMBER));
            effort.spend(1);
        }
        while (at < end) {
            int tag = tag(end);
            int number = tag >>> WireType.BITS;
            Member member = shape.wanted(number);
            if (member == null) {
                skip(tag & 7, end);
                continue;
            }
            if (member.mayBeForeign() && !canRead(member, tag & 7, end) && !holdsDsa(member, tag & 7, end)) {
                skip(tag & 7, end);
                effort.spend(1);
                int unreadable = add(member);
                set(unreadable, NUMBER, 0); // A readable value that follows must not merge into this one.
                set(unreadable, KIND, ValueType.INT.ordinal() << 1);
                set(unreadable, NEXT_ITEM, ~unreadable);
                set(unreadable, LAST_ITEM, unreadable);
                last = append(message, last, unreadable);
                highest = Math.max(highest, number);
                continue;
            }
            boolean isPacked = (tag & 7) != member.type().wireType;
            if (isPacked && !(member.repeated() && (tag & 7) == WireType.DELIMITED)) {
                throw broken(member.name() + " has the wrong type");
            }
            int itemsEnd = isPacked ? endOfDelimited(end) : end;
            // Writers nearly always go by number, so this seldom has to search.
            int first = number > highest ? NONE : get(last, NUMBER) == number ? last : find(message, number);
            for (boolean more = !isPacked || at < itemsEnd; more; more = isPacked && at < itemsEnd) {
                effort.spend(1);
                int item = first == NONE || member.repeated() ? add(member) : first;
                if (first == NONE) {
                    first = item;
                    last = append(message, last, item);
                    highest = Math.max(highest, number);
                } else {
                    set(get(first, LAST_ITEM), NEXT_ITEM, item);
                }
                set(item, NEXT_ITEM, ~first);
                set(first, LAST_ITEM, item);
                readValue(member, item, itemsEnd);
            }
        }
    }

    private int append(int message, int last, int field) {
        set(last == NONE ? message : last, last == NONE ? FIRST_FIELD : NEXT_FIELD, field);
        set(field, NEXT_FIELD, ~message);
        return field;
    }

    /** Tries the value ahead, and keeps none of it. */
    private boolean canRead(Member member, int wireType, int end) {
        if (wireType != member.type().wireType) {
            return false;
        }
        int start = at;
        int countBefore = count;
        try {
            readValue(member, add(member), end);
            return true;
        } catch (MalformedRequest _) {
            return false;
        } finally {
            at = start;
            count = countBefore;
        }
    }

    /** Whether the value ahead may require a disclosure, which no fault beside it may hide. */
    private boolean holdsDsa(Member member, int wireType, int end) {
        if (wireType != WireType.DELIMITED) {
            return false;
        }
        int start = at;
        int valueEnd = endOfDelimited(end);
        int valueStart = at;
        try {
            while (at < valueEnd) {
                int tag = tag(valueEnd);
                if (isDsa(member, tag)) {
                    return true;
                }
                skip(tag & 7, valueEnd);
            }
            return false;
        } catch (MalformedRequest _) {
            return hasTagsOfDsa(member, valueStart, valueEnd);
        } finally {
            at = start;
        }
    }

    /**
     * Searches bytes that can't be parsed for the tag of a {@code dsa}, and after it that of its {@code dsarequired}. The
     * second is a control character, so text is not taken for one. A tag may be padded to several bytes.
     */
    private boolean hasTagsOfDsa(Member member, int start, int end) {
        boolean isInDsa = false;
        for (int i = start; i < end; i++) {
            int tag = bytes[i] & 0x7f;
            if (isInDsa && tag == DSA_REQUIRED_TAG) {
                return true;
            }
            isInDsa |= isDsa(member, tag);
        }
        return false;
    }

    private static boolean isDsa(Member ext, int tag) {
        Member inner = ext.shape().wanted(tag >>> WireType.BITS);
        return inner != null && inner.field() == Field.DSA && (tag & 7) == WireType.DELIMITED;
    }

    private int find(int message, int number) {
        int field = firstField(message);
        while (field > NONE && get(field, NUMBER) != number) {
            field = nextField(field);
        }
        effort.spend(1);
        return Math.max(field, NONE);
    }

    private int add(Member member) {
        if (count == values.length) {
            values = Arrays.copyOf(values, 2 * count);
            nodes = Arrays.copyOf(nodes, 2 * count * INTS);
        }
        set(count, FIELD, member.field());
        set(count, NUMBER, member.number());
        set(count, KIND, member.type().ordinal() << 1 | (member.repeated() ? 1 : 0));
        set(count, FIRST_FIELD, NONE);
        set(count, LENGTH, 0);
        return count++;
    }

    private void readValue(Member member, int node, int end) {
        switch (member.type()) {
            case INT -> values[node] = varint(end);
            case DOUBLE -> values[node] = Words.whole(bytes, pass(Long.BYTES, end));
            case TEXT -> {
                int textEnd = endOfDelimited(end);
                values[node] = at;
                set(node, LENGTH, textEnd - at);
                at = textEnd;
            }
            case MESSAGE -> {
                int messageEnd = endOfDelimited(end);
                set(node, LENGTH, length(node) + messageEnd - at);
                readMessage(member.shape(), node, messageEnd);
            }
        }
    }

    private void skip(int firstWireType, int end) {
        int openGroups = 0;
        for (int wireType = firstWireType; ; wireType = tag(end) & 7) {
            switch (wireType) {
                case WireType.VARINT -> varint(end);
                case WireType.EIGHT_BYTES -> pass(Long.BYTES, end);
                case WireType.DELIMITED -> at = endOfDelimited(end);
                case WireType.GROUP_START -> openGroups++;
                case WireType.GROUP_END -> openGroups--;
                case WireType.FOUR_BYTES -> pass(Integer.BYTES, end);
                default -> throw broken("a field has no known type");
            }
            if (openGroups == 0) {
                return;
            }
            if (openGroups < 0) {
                throw broken("a group ends that never began");
            }
        }
    }

    private int tag(int end) {
        long tag = varint(end);
        if (tag < 1 << WireType.BITS || tag >>> Integer.SIZE != 0) {
            throw broken("a field has no valid number");
        }
        return (int) tag;
    }

    /** Returns where those bytes start. */
    private int pass(int length, int end) {
        if (length > end - at) {
            throw broken("a field is cut short");
        }
        at += length;
        return at - length;
    }

    private int endOfDelimited(int end) {
        long length = varint(end);
        if (length < 0 || length > end - at) {
            throw broken("a field is cut short");
        }
        return at + (int) length;
    }

    private long varint(int end) {
        return at < end && bytes[at] >= 0 ? bytes[at++] : longVarint(end);
    }

    private long longVarint(int end) {
        long value = 0;
        for (int i = 0; i < LONGEST_VARINT; i++) {
            byte next = bytes[pass(1, end)];
            value |= (next & 0x7fL) << (7 * i);
            if (next >= 0) {
                return value;
            }
        }
        throw broken("a number is too long");
    }

    private int get(int node, int part) {
        return nodes[node * INTS + part];
    }

    private void set(int node, int part, int value) {
        nodes[node * INTS + part] = value;
    }

    private static MalformedRequest broken(String why) {
        return new MalformedRequest("the body is not protobuf: " + why);
    }
}
