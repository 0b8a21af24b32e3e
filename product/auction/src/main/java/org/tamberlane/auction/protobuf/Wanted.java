package org.tamberlane.auction.protobuf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.Text;

/** The members of a request's messages that some reader acts on. Each message has a table from numbers to the heads of {@link Entry}s. */
final class Wanted {
    static final int NOT = 0;
    static final int REQUEST = Entry.head(0, false, Entry.MESSAGE, Field.NONE);
    static final int FEEDBACK = Entry.head(1, false, Entry.MESSAGE, Field.NONE);

    /** Of foreign data, which readers see as a misshapen {@code ext}. It is no member, so nothing merges into it. */
    static final int UNREADABLE = Entry.head(0, false, Entry.TEXT, Field.EXT);

    /** A table has a word for each member: its head, and above that a bit for each type of value that is wrong or may be foreign. */
    private static final int HEAD = (1 << Entry.HEAD_BITS) - 1;

    private static final int TYPES = 1 << ProtobufWire.TYPE_BITS;

    /** A table starts with a word for each of these numbers. Each higher number follows, with its word. */
    private static final int LOW_NUMBERS = 64;

    private static final List<Member> MEMBERS = new ArrayList<>();

    /** By member. */
    private static final int[][] TABLES = new int[Entry.MEMBERS][];

    static {
        for (Shape root : List.of(Shape.BID_REQUEST, Shape.FEEDBACK_OF_REQUEST)) {
            MEMBERS.add(new Member(Text.of(""), 0, Field.NONE, false, Member.ValueType.MESSAGE, root));
        }
        Map<Shape, int[]> made = new HashMap<>();
        for (int member = 0; member < MEMBERS.size(); member++) {
            TABLES[member] = made.computeIfAbsent(MEMBERS.get(member).shape(), Wanted::addMembers);
        }
    }

    private Wanted() {}

    /** The table of the message that has this head. */
    static int[] in(int head) {
        return TABLES[Entry.member(head)];
    }

    /** {@link #NOT} if no reader acts on it, and the head's complement if the tag has the wrong type or its value may be foreign. */
    static int head(int[] table, int tag) {
        int number = tag >>> ProtobufWire.TYPE_BITS;
        int word = number < LOW_NUMBERS ? table[number] : wordOfHigh(table, number);
        return (word & HEAD) ^ -((word >>> (Entry.HEAD_BITS + (tag & (TYPES - 1)))) & 1);
    }

    static Member member(long entry) {
        return MEMBERS.get(Entry.member(entry));
    }

    private static int wordOfHigh(int[] table, int number) {
        for (int at = LOW_NUMBERS; at < table.length; at += 2) {
            if (table[at] == number) {
                return table[at + 1];
            }
        }
        return NOT;
    }

    private static int[] addMembers(Shape shape) {
        int[] table = new int[LOW_NUMBERS];
        for (Member member : shape.members) {
            if (member.field() == Field.NONE) {
                continue;
            }
            int place = member.number();
            if (place >= LOW_NUMBERS) {
                place = table.length + 1;
                table = Arrays.copyOf(table, place + 1);
                table[place - 1] = member.number();
            }
            int head = Entry.head(MEMBERS.size(), member.repeated(), kindOf(member), member.field());
            MEMBERS.add(member);
            table[place] = head | (~soundTypes(member) & ((1 << TYPES) - 1)) << Entry.HEAD_BITS;
        }
        return table;
    }

    private static int soundTypes(Member member) {
        boolean mayBePacked = member.repeated() && member.type() == Member.ValueType.INT;
        return (member.mayBeForeign() ? 0 : 1 << member.type().wireType)
                | (mayBePacked ? 1 << ProtobufWire.DELIMITED : 0);
    }

    private static int kindOf(Member member) {
        return switch (member.type()) {
            case INT -> Entry.INT;
            case DOUBLE -> Entry.DOUBLE;
            case TEXT -> Entry.TEXT;
            case MESSAGE -> Entry.MESSAGE;
        };
    }
}
