package org.tamberlane.auction.protobuf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.Text;

/** The members of one of OpenRTB's messages, from {@code field-numbers.txt}. No message can hold itself, which bounds all nesting. */
public final class Shape {
    private static final int SLOT_BITS = 8;
    private static final Shape EMPTY = new Shape();
    private static final Map<String, Shape> BY_NAME = load();

    public static final Shape BID_REQUEST = named("BidRequest");
    static final Shape FEEDBACK_OF_REQUEST = named("FeedbackOfRequest");
    public static final Shape BID_RESPONSE = named("BidResponse");

    Member[] members = {};

    /** Open addressing, by the first word of the name. */
    private final @Nullable Member[] bySlot = new Member[1 << SLOT_BITS];

    private final long[] firstWords = new long[1 << SLOT_BITS];

    private Shape() {}

    static Shape named(String name) {
        return Objects.requireNonNull(BY_NAME.get(name), name);
    }

    /** The first of that name, or the last. */
    @Nullable
    Member find(Text name, boolean last) {
        long word = name.isEmpty() ? 0 : name.word(0);
        Member found = null;
        for (int slot = firstSlot(word); firstWords[slot] != 0 && (last || found == null); slot = nextSlot(slot)) {
            Member member = bySlot[slot];
            if (firstWords[slot] == word
                    && (name.length() < Long.BYTES
                            || Objects.requireNonNull(member).name().sameAs(name))) {
                found = member;
            }
        }
        return found;
    }

    private static int firstSlot(long word) {
        return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    }

    private static int nextSlot(int slot) {
        return (slot + 1) & ((1 << SLOT_BITS) - 1);
    }

    private static Map<String, Shape> load() {
        List<String[]> messages;
        try (InputStream in = Objects.requireNonNull(Shape.class.getResourceAsStream("field-numbers.txt"))) {
            messages = new String(in.readAllBytes(), UTF_8)
                    .replace("\n  ", " ")
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .map(line -> line.split(" "))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, Shape> shapes = new HashMap<>();
        messages.forEach(words -> shapes.put(words[0], new Shape()));
        for (String[] words : messages) {
            Objects.requireNonNull(shapes.get(words[0]))
                    .setMembers(Arrays.stream(words)
                            .skip(1)
                            .map(word -> parse(word, shapes))
                            .toArray(Member[]::new));
        }
        return shapes;
    }

    private static Member parse(String word, Map<String, Shape> shapes) {
        String[] parts = word.replace("*", "").split("[=:]");
        String typeName = parts.length > 2 ? parts[2] : "";
        Member.ValueType type = switch (typeName) {
            case "" -> Member.ValueType.TEXT;
            case "int" -> Member.ValueType.INT;
            case "double" -> Member.ValueType.DOUBLE;
            default -> Member.ValueType.MESSAGE;
        };
        Shape shape = type == Member.ValueType.MESSAGE ? Objects.requireNonNull(shapes.get(typeName), word) : EMPTY;
        return new Member(
                Text.of(parts[0]),
                Integer.parseInt(parts[1]),
                Field.named(parts[0]),
                word.startsWith("*"),
                type,
                shape);
    }

    private void setMembers(Member[] all) {
        members = all;
        for (Member member : all) {
            long word = member.name().word(0);
            int slot = firstSlot(word);
            while (firstWords[slot] != 0) {
                slot = nextSlot(slot);
            }
            firstWords[slot] = word;
            bySlot[slot] = member;
        }
    }
}
