package org.tamberlane.books.command;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a write does within {@link Merge.Part#REST}, so that a fence which a node supplies is not tripped by writes to other
 * fields. Each is the hash of a field's name. Names and labels stop no bid, and are left out. Null stands for all.
 *
 * @param named those that it sets, even if to the values that they have
 * @param loosened those that it changes in a way that may let more bids through
 */
public record RestFields(
        @Nullable Set<Integer> named, @Nullable Set<Integer> loosened) {
    public static final RestFields ALL = new RestFields(null, null);

    public boolean loosensNone() {
        return loosened != null && loosened.isEmpty();
    }

    void write(WireWriter out) {
        if (out.has(Format.FIELD_MARKS)) {
            out.optional(named, RestFields::writeFields).optional(loosened, RestFields::writeFields);
        }
    }

    static RestFields read(WireReader in) {
        return in.more()
                ? new RestFields(in.optional(RestFields::readFields), in.optional(RestFields::readFields))
                : ALL;
    }

    private static void writeFields(WireWriter out, Set<Integer> fields) {
        out.list(fields.stream().sorted().toList(), (item, field) -> item.number(field));
    }

    private static Set<Integer> readFields(WireReader in) {
        return Set.copyOf(in.list(WireReader::index));
    }
}
