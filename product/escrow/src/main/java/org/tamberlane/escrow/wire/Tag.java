package org.tamberlane.escrow.wire;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A field that a record gained in format 9 or later. It is declared once, beside its record's codec, and used with {@link
 * WireWriter#tagged(Tag, Object)} and {@link WireReader#tagged(Tag)}.
 *
 * @param number from 1 to 127, and higher than those of the record's earlier tags. It is never used again
 * @param absent the value that takes no bytes, which must mean what the builds without the field did
 */
public record Tag<T>(int number, T absent, BiConsumer<WireWriter, T> write, Function<WireReader, T> read) {
    /** Any {@code long}, absent if zero. */
    public static Tag<Long> ofLong(int number) {
        return new Tag<>(number, 0L, WireWriter::number, WireReader::number);
    }

    /** An {@code int} that can't be negative, absent if zero. */
    public static Tag<Integer> ofIndex(int number) {
        return new Tag<>(number, 0, (out, value) -> out.number(value), WireReader::index);
    }

    public static Tag<Boolean> ofFlag(int number) {
        return new Tag<>(number, false, WireWriter::flag, WireReader::flag);
    }

    public static Tag<String> ofText(int number) {
        return new Tag<>(number, "", WireWriter::text, WireReader::text);
    }

    /** Each item is a record, so it may gain tags of its own. */
    public static <T> Tag<List<T>> ofList(int number, BiConsumer<WireWriter, T> write, Function<WireReader, T> read) {
        return new Tag<>(number, List.of(), (out, items) -> out.records(items, write), in -> in.records(read));
    }
}
