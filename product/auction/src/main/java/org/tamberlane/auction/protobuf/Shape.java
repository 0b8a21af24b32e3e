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
    private static final int LOW_NUMBERS = 64;
    private static final Map<String, Shape> BY_NAME = load();

    public static final Shape BID_REQUEST = named("BidRequest");
    static final Shape FEEDBACK_OF_REQUEST = named("FeedbackOfRequest");
    public static final Shape BID_RESPONSE = named("BidResponse");

    Member[] members = {};

    // These have only the members that some reader acts on.
    private final @Nullable Member[] byLowNumber = new Member[LOW_NUMBERS];
    private Member[] withHighNumbers = {};

    /** The first eight bytes of each member's name. */
    private long[] heads = {};

    private Shape() {}

    static Shape named(String name) {
        return Objects.requireNonNull(BY_NAME.get(name), name);
    }

    /** Null unless a reader acts on it. */
    @Nullable
    Member wanted(int number) {
        if (number < LOW_NUMBERS) {
            return byLowNumber[number];
        }
        for (Member member : withHighNumbers) {
            if (member.number() == number) {
                return member;
            }
        }
        return null;
    }

    /** The first of that name, or the last. */
    @Nullable
    Member find(Text name, boolean last) {
        long head = name.isEmpty() ? 0 : name.word(0);
        Member found = null;
        for (int i = 0; i < heads.length && (last || found == null); i++) {
            if (heads[i] == head && members[i].name().sameAs(name)) {
                found = members[i];
            }
        }
        return found;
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
        Shape shape =
                type == Member.ValueType.MESSAGE ? Objects.requireNonNull(shapes.get(typeName), word) : new Shape();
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
        heads = Arrays.stream(all).mapToLong(member -> member.name().word(0)).toArray();
        List<Member> wanted = Arrays.stream(all)
                .filter(member -> member.field() != Field.NONE)
                .toList();
        wanted.stream()
                .filter(member -> member.number() < LOW_NUMBERS)
                .forEach(member -> byLowNumber[member.number()] = member);
        withHighNumbers =
                wanted.stream().filter(member -> member.number() >= LOW_NUMBERS).toArray(Member[]::new);
    }
}
