package org.tamberlane.admin.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Columns of equal length, lined up for a terminal. */
final class TextTable {
    private final List<List<String>> columns = new ArrayList<>();

    boolean isEmpty() {
        return columns.isEmpty();
    }

    void addText(String heading, List<String> cells) {
        add(heading, cells, false);
    }

    /** Lines the numbers up on their decimal points. */
    void addNumbers(String heading, List<String> cells) {
        int decimals = cells.stream().mapToInt(TextTable::decimals).max().orElse(0);
        add(
                heading,
                cells.stream()
                        .map(cell -> cell + "0".repeat(decimals - decimals(cell)))
                        .toList(),
                true);
    }

    @Override
    public String toString() {
        var text = new StringBuilder();
        for (int row = 0; row < columns.getFirst().size(); row++) {
            var line = new StringBuilder();
            for (List<String> column : columns) {
                line.append(column.get(row)).append("  ");
            }
            text.append(line.toString().stripTrailing()).append('\n');
        }
        return text.toString();
    }

    private void add(String heading, List<String> cells, boolean alignRight) {
        List<String> all = Stream.concat(Stream.of(heading.toUpperCase(Locale.ROOT)), cells.stream())
                .toList();
        int width = all.stream().mapToInt(String::length).max().orElseThrow();
        columns.add(all.stream()
                .map(cell -> alignRight
                        ? " ".repeat(width - cell.length()) + cell
                        : cell + " ".repeat(width - cell.length()))
                .toList());
    }

    private static int decimals(String number) {
        return number.contains(".") ? number.length() - number.indexOf('.') - 1 : 0;
    }
}
