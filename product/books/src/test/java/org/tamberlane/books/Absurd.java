package org.tamberlane.books;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.PackedNotices;

/** Finds a record's fields by reflection, so that a field which is added later gets absurd values too. */
final class Absurd {
    private static final List<Long> LONGS =
            List.of(0L, 1L, -1L, 1L << 31, 1L << 50, 1L << 62, Long.MAX_VALUE - 1, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<Integer> INTS = List.of(0, 1, -1, 1 << 20, Integer.MAX_VALUE);

    private Absurd() {}

    /** Every copy of a value in which one field, at any depth, is absurd. */
    @SuppressWarnings("unchecked")
    static <T> List<T> variantsOf(T value) {
        return (List<T>)
                switch (value) {
                    case Long _ -> LONGS;
                    case Integer _ -> INTS;
                    case Boolean flag -> List.of(!flag);
                    case String _ -> List.of("", "\0\uD800", "x".repeat(70_000));
                    case Enum<?> choice -> List.of(choice.getDeclaringClass().getEnumConstants());
                    case PackedNotices notices ->
                        variantsOfList(notices).stream()
                                .map(each -> PackedNotices.of((List<Notice>) each))
                                .toList();
                    case List<?> list -> variantsOfList(list);
                    case Record record -> variantsOfRecord(record);
                    case null, default -> List.of();
                };
    }

    /** Every copy of some bytes with one of them changed, and every start of them. */
    static List<byte[]> variantsOfBytes(byte[] bytes) {
        List<byte[]> variants = new ArrayList<>();
        // The first byte is the format, and a newer one must stop a replica.
        for (int at = 1; at < bytes.length; at++) {
            variants.add(Arrays.copyOf(bytes, at));
            for (int other : new int[] {0, 0x7F, 0xFF, bytes[at] + 1}) {
                variants.add(bytes.clone());
                variants.getLast()[at] = (byte) other;
            }
        }
        return variants;
    }

    private static List<Object> variantsOfList(List<?> list) {
        List<Object> variants = new ArrayList<>();
        variants.add(List.of());
        variants.add(Stream.concat(list.stream(), list.stream()).toList());
        for (Object first : list.isEmpty() ? List.of() : variantsOf((Object) list.getFirst())) {
            variants.add(Stream.concat(Stream.of(first), list.stream().skip(1)).toList());
        }
        return variants;
    }

    private static List<Object> variantsOfRecord(Record record) {
        try {
            RecordComponent[] fields = record.getClass().getRecordComponents();
            var constructor = record.getClass()
                    .getConstructor(
                            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
            Object[] values = new Object[fields.length];
            for (int i = 0; i < fields.length; i++) {
                values[i] = fields[i].getAccessor().invoke(record);
            }
            List<Object> variants = new ArrayList<>();
            for (int i = 0; i < fields.length; i++) {
                for (Object absurd : variantsOf(values[i])) {
                    Object[] changed = values.clone();
                    changed[i] = absurd;
                    try {
                        variants.add(constructor.newInstance(changed));
                    } catch (InvocationTargetException _) {
                        // The record refuses it itself.
                    }
                }
            }
            return variants;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot vary " + record, e);
        }
    }
}
