package org.tamberlane.campaign.model;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.json.InvalidFieldException;

/** Reads a model's CSV: a header, and then a row for each key with its factor. */
public final class ModelFile {
    public static final int MAX_MIB = 128;
    public static final int MAX_ROWS = 1_000_000;

    private static final String FACTOR = "factor";
    private static final int MOST_CELLS = ModelColumn.values().length + 1;
    private static final CsvFactory FACTORY = CsvFactory.builder()
            .enable(CsvParser.Feature.TRIM_SPACES)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxStringLength(1 << 16).build())
            .build();

    /** Why a file is refused. Its header is row 1. */
    public static final class BadModelException extends IllegalArgumentException {
        public final int row;

        /** Empty if the fault is the whole row's. */
        public final String column;

        private BadModelException(int row, String column, String reason) {
            super("row " + row + (column.isEmpty() ? " " : ", column " + column + ": ") + reason);
            this.row = row;
            this.column = column;
        }
    }

    private final CsvParser parser;
    private final List<String> cells = new ArrayList<>();
    private int number;

    private ModelFile(CsvParser parser) {
        this.parser = parser;
    }

    /** Returns the model as {@link ModelCodec} encodes it, or throws {@link BadModelException} for the first fault. */
    public static byte[] read(InputStream file, Factor byDefault) throws IOException {
        try (CsvParser parser = FACTORY.createParser(new InputStreamReader(file, StandardCharsets.UTF_8))) {
            return ModelCodec.encode(new ModelFile(parser).rows(), byDefault);
        }
    }

    private ModelRows rows() throws IOException {
        List<String> headings = headings();
        var rows = new ModelRows(Stream.of(ModelColumn.values())
                .filter(column -> headings.contains(column.heading()))
                .toList());
        int[] positions = rows.columns.stream()
                .mapToInt(each -> headings.indexOf(each.column.heading()))
                .toArray();
        while (nextRow()) {
            if (cells.size() != headings.size()) {
                throw cells.size() < headings.size()
                        ? bad(headings.get(cells.size()), "is missing")
                        : bad("", "has more cells than the header");
            }
            if (rows.factors.size() == MAX_ROWS) {
                throw bad("", "is past the limit of " + MAX_ROWS + " rows");
            }
            try {
                for (int i = 0; i < positions.length; i++) {
                    rows.columns.get(i).add(cells.get(positions[i]));
                }
            } catch (InvalidFieldException e) {
                throw bad(e.field(), e.reason());
            }
            int earlier = rows.endRow(number, factor(cells.get(headings.indexOf(FACTOR))));
            if (earlier > 0) {
                throw bad("", "has the same key as row " + earlier);
            }
        }
        return rows;
    }

    private List<String> headings() throws IOException {
        if (!nextRow()) {
            throw bad("", "is missing: the file has no header");
        }
        List<String> headings = cells.stream()
                .map(cell -> cell.replace("\uFEFF", "").replace("\"", "").toLowerCase(Locale.ROOT))
                .toList();
        List<String> known = Stream.concat(
                        Stream.of(FACTOR), Stream.of(ModelColumn.values()).map(ModelColumn::heading))
                .toList();
        for (String heading : headings) {
            if (!known.contains(heading)) {
                throw bad(
                        "%.60s".formatted(heading),
                        (heading.isEmpty() ? "has a blank heading" : "is not known")
                                + "; the columns, between commas, can be: " + String.join(", ", known));
            }
            if (headings.indexOf(heading) != headings.lastIndexOf(heading)) {
                throw bad(heading, "is there twice");
            }
        }
        if (!headings.contains(FACTOR)) {
            throw bad(FACTOR, "is missing");
        }
        if (headings.size() == 1) {
            throw bad("", "has no key column beside factor");
        }
        return headings;
    }

    private Factor factor(String cell) {
        try {
            return Factor.parse(cell);
        } catch (IllegalArgumentException e) {
            throw bad(FACTOR, "%s, not '%.60s'".formatted(e.getMessage(), cell));
        }
    }

    /** Passes over empty lines. */
    private boolean nextRow() throws IOException {
        try {
            do {
                number++;
                cells.clear();
                if (parser.nextToken() == null) {
                    return false;
                }
                while (cells.size() <= MOST_CELLS && parser.nextToken() == JsonToken.VALUE_STRING) {
                    cells.add(FormulaGuard.remove(parser.getText().strip()));
                    if (cells.getLast().indexOf('\uFFFD') >= 0) {
                        throw bad("", "is not UTF-8 text");
                    }
                }
            } while (cells.size() == 1 && cells.getFirst().isEmpty());
            return true;
        } catch (JsonProcessingException e) {
            throw bad("", "is not valid CSV; check its quotation marks: " + e.getOriginalMessage());
        }
    }

    private BadModelException bad(String column, String reason) {
        return new BadModelException(number, column, reason);
    }
}
