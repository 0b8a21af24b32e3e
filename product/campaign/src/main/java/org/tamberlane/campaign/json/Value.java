package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.text.Normalizer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.TimeZones;

/** One JSON value and its path. Each reader returns it as a type, or throws an error that names the path. */
public record Value(JsonNode node, String path) {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._~:-]{0,63}");
    private static final Instant YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z");
    static final int MAX_LINE_LENGTH = 255;

    /** Normalizing turns some letters into a letter and two marks. What it gives must be accepted again. */
    private static final int MAX_STORED_LINE_LENGTH = 3 * MAX_LINE_LENGTH;

    static final int MAX_EXCHANGES = 100;
    private static final int MAX_SHOWN_LENGTH = 60;

    public InvalidFieldException invalid(String reason) {
        return new InvalidFieldException(path, reason);
    }

    /** The error for a value that is not what was {@code expected}. */
    public InvalidFieldException mustBe(String expected) {
        String shown = node.isContainerNode() ? (node.isArray() ? "a list" : "an object") : node.toString();
        if (shown.length() > MAX_SHOWN_LENGTH) {
            shown = shown.substring(0, MAX_SHOWN_LENGTH) + "...";
        }
        return invalid("must be " + expected + ", not " + shown);
    }

    /** Text of any lines. */
    public String text(int maxLength) {
        return text(maxLength, maxLength);
    }

    private String text(int maxLength, int statedLength) {
        if (!node.isTextual()) {
            throw mustBe("text");
        }
        String text = node.textValue();
        if (text.isBlank()) {
            throw invalid("must not be empty");
        }
        if (text.length() > maxLength) {
            throw tooLong(statedLength);
        }
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            // Only a whole pair of surrogates is a character.
            if (c == 0 || (Character.isSurrogate(c) && Character.isBmpCodePoint(text.codePointAt(i++)))) {
                throw invalid("holds a character that is not valid in text");
            }
        }
        return text;
    }

    /** A short name on one line, without the spaces around it. */
    public String line() {
        if (isPlainWord(node.textValue())) {
            return node.textValue();
        }
        // Text copied from a web page brings no-break spaces, which would keep it from ever matching.
        String text = Normalizer.normalize(
                text(MAX_STORED_LINE_LENGTH, MAX_LINE_LENGTH)
                        .replace('\u00a0', ' ')
                        .strip(),
                Normalizer.Form.NFC);
        if (text.length() > MAX_STORED_LINE_LENGTH
                || text.codePoints().filter(Value::isNoMark).count() > MAX_LINE_LENGTH) {
            throw tooLong(MAX_LINE_LENGTH);
        }
        if (text.isEmpty()) {
            throw invalid("must not be empty");
        }
        for (int i = 0; i < text.length(); i++) {
            if (Character.isISOControl(text.charAt(i))) {
                throw invalid("must not hold a line break or another control character");
            }
        }
        return text;
    }

    /** An exchange's id for something, which may be written as a whole number. */
    public String lineOrNumber() {
        return node.isIntegralNumber() ? node.asText() : line();
    }

    public String matching(Pattern pattern, String expected) {
        if (!node.isTextual() || !pattern.matcher(node.textValue()).matches()) {
            throw mustBe(expected);
        }
        return node.textValue();
    }

    public static boolean isId(String text) {
        return ID.matcher(text).matches();
    }

    public String id() {
        return matching(ID, "1 to 64 letters, digits or . _ ~ : -, starting with a letter or digit");
    }

    public long wholeNumber(long min, long max) {
        if (!node.isIntegralNumber() || !node.canConvertToLong() || node.longValue() < min || node.longValue() > max) {
            throw mustBe("a whole number from " + min + (max == Long.MAX_VALUE ? " up" : " to " + max));
        }
        return node.longValue();
    }

    public int integer(int min, int max) {
        return (int) wholeNumber(min, max);
    }

    public boolean flag() {
        if (!node.isBoolean()) {
            throw mustBe("true or false");
        }
        return node.booleanValue();
    }

    public <E extends Enum<E>> E oneOf(E[] choices) {
        for (E choice : choices) {
            if (Json.name(choice).equals(node.textValue())) {
                return choice;
            }
        }
        throw mustBe("one of "
                + String.join(", ", Arrays.stream(choices).map(Json::name).toList()));
    }

    /** Dollars from zero to {@code max}, as a number or a string. */
    public Money money(Money max) {
        if (!node.isNumber() && !node.isTextual()) {
            throw mustBe("an amount of dollars such as \"2.50\"");
        }
        Money money;
        try {
            money = node.isNumber() ? Money.of(node.decimalValue()) : Money.parse(node.textValue());
        } catch (IllegalArgumentException e) {
            throw invalid(String.valueOf(e.getMessage()));
        }
        if (money.nanoUsd() < 0 || money.compareTo(max) > 0) {
            throw mustBe("from 0 to " + max);
        }
        return money;
    }

    /** An RFC 3339 time, to the millisecond. A spreadsheet's cell may instead hold a local time in {@code zone}. */
    public Instant time(ZoneRules zone) {
        if (node instanceof POJONode start
                && start.getPojo() instanceof OffsetDateTime stated
                && !zone.getOffset(stated.toInstant()).equals(stated.getOffset())) {
            throw invalid("could be a range of hours; write one time, with a T before it if it has an offset");
        }
        try {
            OffsetDateTime time = node instanceof POJONode cell && cell.getPojo() instanceof LocalDateTime local
                    ? TimeZones.at(local, zone)
                    : OffsetDateTime.parse(node.asText().replace(' ', 'T'));
            if (time.toEpochSecond() >= 0 && time.toInstant().isBefore(YEAR_10000)) {
                return time.toInstant().truncatedTo(ChronoUnit.MILLIS);
            }
        } catch (DateTimeParseException e) {
            throw mustBe("a time such as 2027-01-04T09:00:00Z");
        }
        throw mustBe("in the years 1970 to 9999");
    }

    public <T> List<T> list(int maxSize, Function<Value, T> read) {
        if (!node.isArray()) {
            throw mustBe("a list");
        }
        if (node.size() > maxSize) {
            throw invalid("has " + node.size() + " entries, and the most is " + maxSize);
        }
        List<T> values = new ArrayList<>(node.size());
        for (int i = 0; i < node.size(); i++) {
            try {
                values.add(read.apply(new Value(node.get(i), "")));
            } catch (InvalidFieldException e) {
                // The path is built only on failure, because lists run to 100,000 entries.
                String inner = e.field().isEmpty() ? "" : "." + e.field();
                throw new InvalidFieldException(path + "[" + i + "]" + inner, e.reason());
            }
        }
        return List.copyOf(values);
    }

    /** Reads an object whose names are those of exchanges, in their order. A null is the same as an absent entry. */
    public <T> SortedMap<String, T> byExchange(BiFunction<String, Value, T> read) {
        if (!node.isObject()) {
            throw mustBe("an object with an entry for each exchange");
        }
        SortedMap<String, T> entries = new TreeMap<>();
        Set<String> names = new HashSet<>();
        for (Map.Entry<String, JsonNode> entry : node.properties()) {
            var value = new Value(entry.getValue(), path + "." + entry.getKey());
            if (value.node.isNull()) {
                continue;
            }
            if (!isId(entry.getKey())) {
                throw new Value(TextNode.valueOf(entry.getKey()), path).mustBe("keyed by the names of exchanges");
            }
            if (!names.add(entry.getKey().toLowerCase(Locale.ROOT))) {
                throw value.invalid("differs from another entry only in letter case");
            }
            if (names.size() > MAX_EXCHANGES) {
                throw invalid("has more than " + MAX_EXCHANGES + " entries");
            }
            entries.put(entry.getKey(), read.apply(entry.getKey(), value));
        }
        return entries;
    }

    /** Reads an object, and refuses any field that {@code read} did not ask for. */
    public <T> T object(Function<Fields, T> read) {
        if (!(node instanceof ObjectNode object)) {
            throw mustBe("an object");
        }
        var fields = new Fields(object, path);
        T value = read.apply(fields);
        fields.refuseUnknown();
        return value;
    }

    /** Most lines are visible ASCII, such as a domain, which needs no cleaning. */
    private static boolean isPlainWord(@Nullable String text) {
        if (text == null || text.isEmpty() || text.length() > MAX_LINE_LENGTH) {
            return false;
        }
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    private InvalidFieldException tooLong(int maxLength) {
        return invalid("is longer than " + maxLength + " characters");
    }

    private static boolean isNoMark(int codePoint) {
        int type = Character.getType(codePoint);
        return type != Character.NON_SPACING_MARK && type != Character.COMBINING_SPACING_MARK;
    }
}
