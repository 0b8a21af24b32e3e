package org.tamberlane.campaign.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Splits a CSV of campaigns into rows. A file has one header, and only titles above it. */
final class CsvReader {
    private CsvReader() {}

    static List<Row> read(RowMeter meter, Predicate<String> isStored) throws IOException {
        var csv = new CsvRows(meter, CsvRows.LONGEST_CELL_CHARS, CsvReader::knownHeadings);
        requireOneHeader(csv);
        if (csv.headings().stream().anyMatch(FileText::isUnreadable)) {
            throw new UnreadableFileException("row " + csv.headerRow() + " " + FileText.NOT_TEXT);
        }
        var sheet = new Sheet(csv.headings(), csv.separator());
        int stray = csv.firstTitle(cells -> sheet.looksLikeCampaign(cells, isStored));
        if (stray > 0) {
            throw new UnreadableFileException("row " + stray
                    + " looks like a campaign, but is above the header in row " + csv.headerRow()
                    + "; move the header to the top, or delete the row if it is a title");
        }
        List<Row> rows = new ArrayList<>();
        for (List<String> cells = csv.next(); cells != null; cells = csv.next()) {
            meter.endRow();
            if (csv.number() > csv.headerRow() && !cells.stream().allMatch(String::isEmpty)) {
                if (isPlainlyAHeader(cells)) {
                    throw twoHeaders(csv.headerRow(), csv.number());
                }
                csv.requireText(cells);
                rows.add(sheet.add(csv.number(), cells));
                CampaignFile.checkRowCount(rows.size());
            }
        }
        return rows;
    }

    private static long knownHeadings(List<String> cells) {
        List<Column> known =
                cells.stream().map(Column::named).filter(Objects::nonNull).toList();
        return known.contains(Column.ID) ? known.size() : 0;
    }

    private static void requireOneHeader(CsvRows csv) throws IOException {
        if (csv.headerRow() == 0) {
            throw new UnreadableFileException(
                    csv.head().isBlank()
                            ? "the file is empty"
                            : "none of the first " + CsvRows.HEAD_ROWS + " rows is a header with an id column");
        }
        int other = csv.firstTitle(cells -> knownHeadings(cells) > 0);
        if (other > 0) {
            throw twoHeaders(other, csv.headerRow());
        }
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
}
