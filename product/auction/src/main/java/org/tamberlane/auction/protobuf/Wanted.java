package org.tamberlane.auction.protobuf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.Text;

/** The members of a request's messages that some reader acts on. Each message has a table from tags to the heads of {@link Entry}s. */
final class Wanted {
    static final int NOT = 0;
    static final int REQUEST = Entry.head(0, false, Entry.MESSAGE, Field.NONE);
    static final int FEEDBACK = Entry.head(1, false, Entry.MESSAGE, Field.NONE);

    /** Of foreign data, which readers see as a misshapen {@code ext}. It is no member, so nothing merges into it. */
    static final int UNREADABLE = Entry.head(0, false, Entry.TEXT, Field.EXT);

    private static final int TYPES = 1 << ProtobufWire.TYPE_BITS;

    /** A table starts with a head for each of these tags. Each higher number follows, with a head for each type. */
    private static final int LOW_TAGS = 64 * TYPES;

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
        return (tag & -LOW_TAGS) == 0 ? table[tag] : headOfHigh(table, tag);
    }

    static Member member(long entry) {
        return MEMBERS.get(Entry.member(entry));
    }

    private static int headOfHigh(int[] table, int tag) {
        for (int at = LOW_TAGS; at < table.length; at += 1 + TYPES) {
            if (table[at] == tag >>> ProtobufWire.TYPE_BITS) {
                return table[at + 1 + (tag & (TYPES - 1))];
            }
        }
        return NOT;
    }

    private static int[] addMembers(Shape shape) {
        int[] table = new int[LOW_TAGS];
        for (Member member : shape.members) {
            if (member.field() == Field.NONE) {
                continue;
            }
            int first = member.number() * TYPES;
            if (first >= LOW_TAGS) {
                first = table.length + 1;
                table = Arrays.copyOf(table, first + TYPES);
                table[first - 1] = member.number();
            }
            int head = Entry.head(MEMBERS.size(), member.repeated(), kindOf(member), member.field());
            MEMBERS.add(member);
            Arrays.fill(table, first, first + TYPES, ~head);
            table[first + member.type().wireType] = member.mayBeForeign() ? ~head : head;
            if (member.repeated() && member.type() == Member.ValueType.INT) {
                table[first + ProtobufWire.DELIMITED] = head;
            }
        }
        return table;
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
