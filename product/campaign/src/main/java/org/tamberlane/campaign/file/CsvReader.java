package org.tamberlane.campaign.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Splits CSV into rows. The separator and the header row are those that give the most known headings. A file has one
 * header, and only titles above it.
 */
final class CsvReader {
    private static final CsvFactory FACTORY =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();
    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int HEAD_CHARS = 16_384;
    private static final int HEAD_ROWS = 20;
    private static final int MAX_CELLS = 16_384;

    private record Layout(char separator, int headerRow, List<String> headings, long known) {}

    private CsvReader() {}

    static List<Row> read(BufferedReader text, RowMeter meter, Predicate<String> isStored) throws IOException {
        String head = peek(text);
        Layout layout = findLayout(head);
        var sheet = new Sheet(layout.headings(), layout.separator());
        checkTitles(head, layout.headerRow(), sheet, isStored);
        List<Row> rows = new ArrayList<>();
        int number = 1;
        try (CsvParser parser = parser(text, layout.separator())) {
            for (List<String> cells = next(parser); cells != null; number++, cells = next(parser)) {
                meter.endRow();
                if (number > layout.headerRow() && !cells.stream().allMatch(String::isEmpty)) {
                    if (isPlainlyAHeader(cells)) {
                        throw twoHeaders(layout.headerRow(), number);
                    }
                    rows.add(sheet.add(number, cells));
                    CampaignFile.checkRowCount(rows.size());
                }
            }
        } catch (JsonProcessingException e) {
            throw new UnreadableFileException(
                    "row " + number + " is not valid CSV; check its quotation marks: " + e.getOriginalMessage());
        }
        return rows;
    }

    /** Under every separator, since a row may have been pasted from another file. */
    private static void checkTitles(String head, int headerRow, Sheet sheet, Predicate<String> isStored)
            throws IOException {
        for (char separator : SEPARATORS) {
            List<List<String>> rows = firstRows(head, separator);
            for (int number = 1; number < headerRow && number <= rows.size(); number++) {
                if (sheet.looksLikeCampaign(rows.get(number - 1), isStored)) {
                    throw new UnreadableFileException("row " + number
                            + " looks like a campaign, but is above the header in row " + headerRow
                            + "; move the header to the top, or delete the row if it is a title");
                }
            }
        }
    }

    private static String peek(BufferedReader text) throws IOException {
        text.mark(HEAD_CHARS + 1);
        CharBuffer head = CharBuffer.allocate(HEAD_CHARS);
        int read = 0;
        while (read >= 0 && head.hasRemaining()) {
            read = text.read(head);
        }
        text.reset();
        return head.flip().toString();
    }

    private static Layout findLayout(String head) throws IOException {
        Layout best = null;
        int firstHeaderRow = Integer.MAX_VALUE;
        for (char separator : SEPARATORS) {
            List<List<String>> rows = firstRows(head, separator);
            for (int i = 0; i < rows.size(); i++) {
                List<Column> known = rows.get(i).stream()
                        .map(Column::named)
                        .filter(Objects::nonNull)
                        .toList();
                if (known.contains(Column.ID)) {
                    firstHeaderRow = Math.min(firstHeaderRow, i + 1);
                    if (best == null || known.size() > best.known()) {
                        best = new Layout(separator, i + 1, rows.get(i), known.size());
                    }
                }
            }
        }
        if (best == null && head.contains("ï»¿")) {
            throw new UnreadableFileException(
                    "the file was opened as Windows-1252, which garbles it; export it again, and open it as UTF-8");
        }
        if (best == null) {
            throw new UnreadableFileException(
                    head.isBlank()
                            ? "the file is empty"
                            : "none of the first " + HEAD_ROWS + " rows is a header with an id column");
        }
        if (firstHeaderRow < best.headerRow()) {
            throw twoHeaders(firstHeaderRow, best.headerRow());
        }
        return best;
    }

    private static boolean isPlainlyAHeader(List<String> cells) {
        return cells.stream().anyMatch(Column.ID.field()::equalsIgnoreCase)
                && cells.stream().filter(cell -> !cell.isEmpty()).count() > 1
                && cells.stream().allMatch(cell -> cell.isEmpty() || Column.named(cell) != null);
    }

    private static UnreadableFileException twoHeaders(int first, int second) {
        return new UnreadableFileException(
                "rows " + first + " and " + second + " are both headers; put each table in a file of its own");
    }

    private static List<List<String>> firstRows(String head, char separator) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        try (CsvParser parser = parser(new StringReader(head), separator)) {
            for (List<String> cells = next(parser); cells != null && rows.size() < HEAD_ROWS; cells = next(parser)) {
                rows.add(cells);
            }
            return rows;
        } catch (JsonProcessingException e) {
            // The wrong separator, or the head ends inside a cell: the rows before that still count.
            return rows;
        }
    }

    private static CsvParser parser(Reader text, char separator) throws IOException {
        CsvParser parser = FACTORY.createParser(text);
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        // Trimming would take a tab that separates an empty cell for white space.
        parser.configure(CsvParser.Feature.TRIM_SPACES, separator != '\t');
        return parser;
    }

    private static @Nullable List<String> next(CsvParser parser) throws IOException {
        if (parser.nextToken() == null) {
            return null;
        }
        List<String> cells = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            String cell = parser.getText().strip();
            cells.add(cell.isEmpty() ? "" : cell);
            if (cells.size() > MAX_CELLS) {
                throw new UnreadableFileException("a row has more than " + MAX_CELLS + " cells");
            }
        }
        return cells;
    }
}
