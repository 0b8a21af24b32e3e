package org.tamberlane.campaign.model;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.file.CsvRows;
import org.tamberlane.campaign.file.FileText;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.file.Numbers;
import org.tamberlane.campaign.json.InvalidFieldException;

/** Reads a model's CSV: a header, and then a row for each key with its factor. */
public final class ModelFile {
    public static final int MAX_MIB = 128;
    public static final int MAX_ROWS = 1_000_000;

    private static final String FACTOR = "factor";

    /** In lower case it may be a property from the auction log. */
    private static final Pattern TOTAL = Pattern.compile("(?=[GST])(?i:(?:grand |sub-?)?totals?:?)");

    private static final int MOST_CELL_CHARS = 1 << 16;
    private static final List<String> KNOWN = Stream.concat(
                    Stream.of(FACTOR), Stream.of(ModelColumn.values()).map(ModelColumn::heading))
            .toList();

    /** Why a file is refused. Rows count from 1. */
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

    private final CsvRows csv;
    private List<String> cells = List.of();

    private ModelFile(CsvRows csv) {
        this.csv = csv;
    }

    /** Returns the model as {@link ModelCodec} encodes it, or throws {@link BadModelException} for the first fault. */
    public static byte[] read(InputStream file, Factor byDefault) throws IOException {
        try {
            var csv = new CsvRows(
                    FileText.of(file),
                    MOST_CELL_CHARS,
                    row -> row.stream()
                            .map(ModelFile::heading)
                            .filter(KNOWN::contains)
                            .count());
            return ModelCodec.encode(new ModelFile(csv).rows(), byDefault);
        } catch (CsvRows.BadRowException e) {
            throw new BadModelException(e.row, "", e.reason);
        }
    }

    /** A stored key as a cell that is read back as the same, before {@link FormulaGuard#add}. */
    public static String cell(ModelColumn column, String key) {
        return column.needsMark(key) || TOTAL.matcher(key).matches() ? FormulaGuard.mark(key) : key;
    }

    private static String heading(String cell) {
        return KNOWN.stream()
                .filter(known -> CsvRows.bare(known).equals(CsvRows.bare(FormulaGuard.remove(cell))))
                .findAny()
                .orElse(cell.toLowerCase(Locale.ROOT));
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
            if (cells.size() < headings.size()) {
                throw bad(headings.get(cells.size()), "is missing");
            }
            for (int i = headings.size(); i < cells.size(); i++) {
                if (!cells.get(i).isEmpty()) {
                    throw bad("", "has more cells than the header");
                }
            }
            if (TOTAL.matcher(cells.getFirst()).matches()) {
                throw bad("", "looks like a total; delete it, or write =\"ID\" if its first cell is a key");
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
            int earlier = rows.endRow(csv.number(), factor(cells.get(headings.indexOf(FACTOR))));
            if (earlier > 0) {
                throw bad("", "has the same key as row " + earlier);
            }
        }
        return rows;
    }

    private List<String> headings() throws IOException {
        int stray = csv.firstTitle(row -> row.size() > 1 && row.stream().anyMatch(ModelFile::isFactor));
        if (stray > 0) {
            throw new BadModelException(
                    stray, "", "has a factor, but is above the header; if it is a title, delete it");
        }
        do {
            if (!nextRow()) {
                throw bad("", "is missing: the file has no header");
            }
        } while (csv.number() < csv.headerRow());
        List<String> headings = cells.reversed().stream()
                .dropWhile(String::isEmpty)
                .map(ModelFile::heading)
                .toList()
                .reversed();
        for (String heading : headings) {
            if (!KNOWN.contains(heading)) {
                throw bad(
                        "%.60s".formatted(heading),
                        (heading.isEmpty() ? "has a blank heading" : "is not known") + "; the columns can be: "
                                + String.join(", ", KNOWN));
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

    private static Factor parse(String cell) {
        return Factor.parse(Numbers.small(FormulaGuard.remove(cell)));
    }

    private static boolean isFactor(String cell) {
        try {
            var _ = parse(cell);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private Factor factor(String cell) {
        try {
            return parse(cell);
        } catch (IllegalArgumentException e) {
            throw bad(FACTOR, "%s, not '%.60s'".formatted(e.getMessage(), cell));
        }
    }

    /** Passes over empty rows. */
    private boolean nextRow() throws IOException {
        do {
            List<String> row = csv.next();
            if (row == null) {
                return false;
            }
            cells = row;
        } while (cells.stream().allMatch(String::isEmpty));
        if (csv.number() >= csv.headerRow()) {
            csv.requireText(cells);
        }
        return true;
    }

    private BadModelException bad(String column, String reason) {
        return new BadModelException(csv.number(), column, reason);
    }
}
