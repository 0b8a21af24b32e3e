package org.tamberlane.campaign.file;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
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
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.meaning.Entries;

/**
 * Splits the {@link FileText} of any imported table into rows, whichever separator its spreadsheet chose. The separator and the header row are those that give the
 * most known headings, and the comma if none does.
 */
public final class CsvRows {
    public static final int LONGEST_CELL_CHARS = StreamReadConstraints.DEFAULT_MAX_STRING_LEN;

    static final int HEAD_ROWS = 20;

    private static final char[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int HEAD_CHARS = 16_384;
    private static final int MAX_CELLS = 16_384;
    private static final Pattern PUNCTUATION = Pattern.compile("[\\h._-]");

    /** A row that can't be split. */
    public static final class BadRowException extends UnreadableFileException {
        public final int row;
        public final String reason;

        private BadRowException(int row, String reason) {
            super("row " + row + " " + reason);
            this.row = row;
            this.reason = reason;
        }
    }

    private final CsvFactory factory;
    private final String head;
    private final CsvParser parser;
    private char separator = ',';
    private int headerRow;
    private List<String> headings = List.of();
    private int number;

    /** @param knownHeadings how many a row has, or 0 if it can't be the header */
    public CsvRows(Reader file, int mostCellChars, ToLongFunction<List<String>> knownHeadings) throws IOException {
        factory = CsvFactory.builder()
                .enable(CsvParser.Feature.TRIM_SPACES)
                .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(mostCellChars)
                        .build())
                .build();
        var text = new BufferedReader(file);
        head = peek(text);
        long most = 0;
        for (char each : SEPARATORS) {
            List<List<String>> rows = firstRows(each);
            for (int i = 0; i < rows.size(); i++) {
                long known = knownHeadings.applyAsLong(rows.get(i));
                if (known > most) {
                    most = known;
                    separator = each;
                    headerRow = i + 1;
                    headings = rows.get(i);
                }
            }
        }
        if (headerRow == 0 && head.contains("ï»¿")) {
            throw new BadRowException(
                    1, "was opened as Windows-1252, which garbles it; export it again, and open it as UTF-8");
        }
        if (headerRow == 0 && (FileText.isUnreadable(head) || head.indexOf('\0') >= 0)) {
            throw new BadRowException(1, FileText.NOT_TEXT);
        }
        parser = parser(text, separator);
    }

    /** A heading without its case and punctuation. */
    public static String bare(String heading) {
        return PUNCTUATION
                .matcher(Entries.visible(heading).strip())
                .replaceAll("")
                .toLowerCase(Locale.ROOT);
    }

    public char separator() {
        return separator;
    }

    /** Counts from 1. It is 0 if none of the first rows is a header. */
    public int headerRow() {
        return headerRow;
    }

    List<String> headings() {
        return headings;
    }

    String head() {
        return head;
    }

    /** The first row above the header that is such, or 0. Under every separator, as it may be pasted from another file. */
    public int firstTitle(Predicate<List<String>> isSuch) throws IOException {
        int first = headerRow;
        for (char each : SEPARATORS) {
            List<List<String>> rows = firstRows(each);
            for (int row = 1; row < first && row <= rows.size(); row++) {
                first = isSuch.test(rows.get(row - 1)) ? row : first;
            }
        }
        return first == headerRow ? 0 : first;
    }

    /** Of the row that {@link #next} last read, or failed to. */
    public int number() {
        return number;
    }

    /** The next row from the top of the file, or null after the last. */
    public @Nullable List<String> next() throws IOException {
        number++;
        try {
            return next(parser, number);
        } catch (JsonProcessingException e) {
            throw new BadRowException(number, "is not valid CSV; check its quotation marks: " + e.getOriginalMessage());
        }
    }

    /** For the cells that are used of the row that {@link #next} last read. */
    public void requireText(List<String> cells) {
        for (String cell : cells) {
            if (FileText.isUnreadable(cell)) {
                throw new BadRowException(number, FileText.NOT_TEXT);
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

    private List<List<String>> firstRows(char between) throws IOException {
        List<List<String>> rows = new ArrayList<>();
        try (CsvParser trial = parser(new StringReader(head), between)) {
            for (List<String> cells = next(trial, 1);
                    cells != null && rows.size() < HEAD_ROWS;
                    cells = next(trial, rows.size() + 1)) {
                rows.add(cells);
            }
            return rows;
        } catch (JsonProcessingException e) {
            // The wrong separator, or the head ends inside a cell: the rows before that still count.
            return rows;
        }
    }

    private CsvParser parser(Reader text, char between) throws IOException {
        CsvParser made = factory.createParser(text);
        made.setSchema(CsvSchema.emptySchema().withColumnSeparator(between));
        // Trimming would take a tab that separates an empty cell for white space.
        made.configure(CsvParser.Feature.TRIM_SPACES, between != '\t');
        return made;
    }

    private static @Nullable List<String> next(CsvParser from, int row) throws IOException {
        if (from.nextToken() == null) {
            return null;
        }
        List<String> cells = new ArrayList<>();
        while (from.nextToken() == JsonToken.VALUE_STRING) {
            cells.add(FileText.ofCell(from.getText()));
            if (cells.size() > MAX_CELLS) {
                throw new BadRowException(row, "has more than " + MAX_CELLS + " cells");
            }
        }
        return cells;
    }
}
