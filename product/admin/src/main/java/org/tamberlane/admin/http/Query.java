package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.TextNode;
import java.net.URLDecoder;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.json.Value;

/** A request's query parameters. An empty value is the same as none, except that it turns a flag on. */
public final class Query {
    private final Map<String, String> values;

    private Query(Map<String, String> values) {
        this.values = values;
    }

    /** An unknown name is refused, so that a misspelt {@code dry_run} cannot write. */
    static Query parse(@Nullable String raw, List<String> known) {
        Map<String, String> values = new HashMap<>();
        for (String pair : raw == null ? new String[0] : raw.split("&")) {
            String[] parts = pair.split("=", 2);
            String name = URLDecoder.decode(parts[0], UTF_8);
            if (name.isEmpty()) {
                continue;
            }
            if (!known.contains(name)) {
                throw Problem.invalid(
                        name,
                        "is not a parameter of this call, which takes "
                                + (known.isEmpty() ? "none" : String.join(", ", known)));
            }
            if (values.put(name, parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "") != null) {
                throw Problem.invalid(name, "is given twice");
            }
        }
        return new Query(values);
    }

    public Optional<String> text(String name) {
        return Optional.ofNullable(values.get(name)).filter(value -> !value.isEmpty());
    }

    /** In the form in which such a name is stored. */
    public Optional<String> line(String name) {
        return text(name).map(text -> new Value(TextNode.valueOf(text), name).line());
    }

    public boolean flag(String name) {
        return switch (values.getOrDefault(name, "false")) {
            case "true", "1", "" -> true;
            case "false", "0" -> false;
            default -> throw Problem.invalid(name, "must be true or false");
        };
    }

    public <E extends Enum<E>> Optional<E> choice(String name, E[] choices) {
        return text(name).map(text -> new Value(TextNode.valueOf(text), name).oneOf(choices));
    }

    public int integer(String name, int absent, int max) {
        String expected = "a whole number from 1 to " + max;
        int value = parsed(name, expected, Integer::valueOf).orElse(absent);
        if (value < 1 || value > max) {
            throw Problem.invalid(name, "must be " + expected);
        }
        return value;
    }

    public Optional<LocalDate> day(String name) {
        return parsed(name, "a date such as 2027-01-04", LocalDate::parse).map(day -> {
            if (day.getYear() < 0 || day.getYear() > 9999) {
                throw Problem.invalid(name, "must have a year of four digits");
            }
            return day;
        });
    }

    /** {@code parse} refuses text by throwing {@link IllegalArgumentException} or {@link DateTimeException}. */
    public <T> Optional<T> parsed(String name, String expected, Function<String, T> parse) {
        try {
            return text(name).map(parse);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
            throw Problem.invalid(name, "must be " + expected + ", not '" + values.get(name) + "'");
        }
    }
}
