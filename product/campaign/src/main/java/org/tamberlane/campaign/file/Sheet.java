package org.tamberlane.campaign.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.TimeZones;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;

/** Turns the cells under one header into the JSON that they stand for. */
final class Sheet {
    /** Ends a cell in a row's text. No UTF-8 holds it. */
    private static final byte CELL_END = (byte) 0xff;

    private static final Pattern PERCENT_SIGN = Pattern.compile("\\h?%$");
    private static final Pattern OBJECTS = Pattern.compile("\\[\\s*\\{");
    private static final Map<String, String> ZONES_BY_LOWER_CASE =
            TimeZones.names().stream().collect(Collectors.toMap(Sheet::lowerCase, zone -> zone));

    private final List<String> headings;
    private final Map<Column, Integer> positions = new LinkedHashMap<>();
    private final Numbers numbers;

    Sheet(List<String> headings, char separator) {
        this.headings = headings;
        this.numbers = new Numbers(separator);
        for (int i = 0; i < headings.size(); i++) {
            if (!headings.get(i).isEmpty() && positions.put(known(headings.get(i)), i) != null) {
                throw new UnreadableFileException("the header has the column '" + headings.get(i) + "' twice");
            }
        }
        if (positions.containsKey(Column.TARGETING)
                && positions.keySet().stream().anyMatch(Column::isInTargeting)) {
            throw new UnreadableFileException("the header has both a targeting column and columns for its lists");
        }
    }

    /**
     * Rows may be read only once all are added, because any of them can show which decimal mark the file uses. A row
     * keeps only the cells that have a heading, in one array.
     */
    Row add(int number, List<String> cells) {
        List<byte[]> kept = new ArrayList<>();
        positions.forEach((column, position) -> {
            if (position < cells.size()) {
                kept.add(cells.get(position).getBytes(UTF_8));
                if (column.kind() == Column.Kind.MONEY) {
                    numbers.observe(TextMarks.withoutFormula(cells.get(position)), column.path());
                }
            }
        });
        var text = ByteBuffer.allocate(
                kept.stream().mapToInt(cell -> cell.length + 1).sum());
        kept.forEach(cell -> text.put(cell).put(CELL_END));
        return new SheetRow(this, number, text.array(), firstStrayCell(cells));
    }

    /** Counts from 1. It is 0 if every filled cell has a heading. */
    private int firstStrayCell(List<String> cells) {
        for (int i = 0; i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()
                    && (i >= headings.size() || headings.get(i).isEmpty())) {
                return i + 1;
            }
        }
        return 0;
    }

    /**
     * Whether the row has a stored id or creatives in any cell, since its columns may be in another order, or has an id
     * beside a status or an amount.
     */
    boolean looksLikeCampaign(List<String> cells, Predicate<String> isStored) {
        if (cells.stream()
                .anyMatch(cell -> idIn(cell).filter(isStored).isPresent()
                        || OBJECTS.matcher(cell).lookingAt())) {
            return true;
        }
        Map<Column, String> filled = new HashMap<>();
        positions.forEach((column, position) -> {
            if (position < cells.size() && !cells.get(position).isEmpty()) {
                filled.put(column, cells.get(position));
            }
        });
        return idIn(filled.getOrDefault(Column.ID, "")).isPresent()
                && filled.entrySet().stream().anyMatch(cell -> isStatusOrAmount(cell.getKey(), cell.getValue()));
    }

    private Optional<String> idIn(String cell) {
        return Optional.of(value(Column.ID, TextMarks.withoutFormula(cell)).asText())
                .filter(Value::isId);
    }

    private static boolean isStatusOrAmount(Column column, String cell) {
        return column.kind() == Column.Kind.MONEY
                ? Numbers.isDollars(cell)
                : column.field().equals("status")
                        && Stream.of(Campaign.Status.values())
                                .anyMatch(status -> status.name().equalsIgnoreCase(cell));
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record SheetRow(Sheet sheet, int number, byte[] text, int strayCell) implements Row {
        @Override
        public int bytes() {
            return text.length;
        }

        @Override
        public ObjectNode json() {
            if (strayCell > 0) {
                throw new InvalidFieldException(
                        "",
                        "cell " + strayCell
                                + " has no heading; a value that holds the separator needs quotation marks");
            }
            return sheet.json(text);
        }

        @Override
        public @Nullable String columnOf(String field) {
            return sheet.headingOf(field);
        }
    }

    private static Column known(String heading) {
        Column column = Column.named(heading);
        if (column == null) {
            throw new UnreadableFileException("the column '" + heading + "' is not a field of a campaign; these are: "
                    + Column.EXPORTED.stream().map(Column::path).collect(Collectors.joining(", ")));
        }
        return column;
    }

    private @Nullable String headingOf(String field) {
        for (Map.Entry<Column, Integer> entry : positions.entrySet()) {
            String path = entry.getKey().path();
            if (field.equals(path) || field.startsWith(path + "[") || field.startsWith(path + ".")) {
                return headings.get(entry.getValue());
            }
        }
        return null;
    }

    private ObjectNode json(byte[] text) {
        ObjectNode json = Json.MAPPER.createObjectNode();
        long tokens = 0;
        int start = 0;
        for (Column column : positions.keySet()) {
            if (start == text.length) {
                throw new InvalidFieldException(column.path(), "is missing: the row has fewer cells than the header");
            }
            int end = start;
            while (text[end] != CELL_END) {
                end++;
            }
            String cell = FormulaGuard.remove(new String(text, start, end - start, UTF_8));
            start = end + 1;
            if (!cell.isEmpty() || column.optional()) {
                JsonNode value = cell.isEmpty() ? NullNode.getInstance() : value(column, cell);
                tokens += Json.countTokens(value);
                Json.checkTokens(tokens, "");
                (column.isInTargeting() ? json.withObjectProperty("targeting") : json).set(column.field(), value);
            }
        }
        return json;
    }

    private JsonNode value(Column column, String cell) {
        return switch (column.kind()) {
            case ID -> TextNode.valueOf(cell.startsWith("'") ? cell.substring(1) : cell);
            case TEXT ->
                TextNode.valueOf(cell.startsWith("'") && CampaignCells.isGuardedName(cell) ? cell.substring(1) : cell);
            case WORD -> word(cell);
            case NUMBER -> Numbers.whole(cell);
            case MONEY -> TextNode.valueOf(numbers.dollars(cell, column.path()));
            case PERCENT ->
                TextNode.valueOf(Numbers.small(PERCENT_SIGN.matcher(cell).replaceFirst("")));
            case ZONE -> TextNode.valueOf(ZONES_BY_LOWER_CASE.getOrDefault(lowerCase(cell), cell));
            case TIME -> Times.read(cell, column.path());
            case JSON -> Json.parse(cell, column.path());
            case TEXT_LIST, WORD_LIST, NUMBER_LIST ->
                cell.startsWith("[") ? Json.parse(cell, column.path()) : list(column, cell);
        };
    }

    private static ArrayNode list(Column column, String cell) {
        ArrayNode list = Json.MAPPER.createArrayNode();
        Lists.split(cell, column)
                .forEach(entry -> list.add(
                        switch (column.kind()) {
                            case WORD_LIST -> word(entry);
                            case NUMBER_LIST -> Numbers.whole(entry);
                            default -> TextNode.valueOf(entry);
                        }));
        return list;
    }

    private static JsonNode word(String cell) {
        return TextNode.valueOf(lowerCase(cell).replace(' ', '_').replace('-', '_'));
    }

    private static String lowerCase(String text) {
        return text.toLowerCase(Locale.ROOT);
    }
}
