package org.tamberlane.campaign.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.NamedFields;

/** The forms that a file of campaigns takes. */
public enum CampaignFile {
    JSON_LINES,
    CSV;

    public static final int MAX_MIB = 128;
    public static final int MAX_ROWS = 500_000;

    /** All that a campaign has, as an export lists them. */
    public static final NamedFields FIELDS =
            new NamedFields(Column.EXPORTED.stream().map(Column::path).toList());

    /** Four times the largest campaign, for quotation marks and escapes. */
    static final int MAX_ROW_CHARS = 32 << 20;

    @SuppressWarnings("ArrayRecordComponent")
    private record Line(int number, byte[] text) implements Row {
        @Override
        public int bytes() {
            return text.length;
        }

        @Override
        public ObjectNode json() {
            return Json.parseObject(new String(text, UTF_8));
        }
    }

    /**
     * Splits a file into its rows, leaving out empty ones. Together they keep no more bytes of text than the file has.
     *
     * @param isStored whether a campaign has this id, which tells its row from a title
     * @param takeHeap is told of what else a very long row needs, and may wait or refuse
     * @throws UnreadableFileException if the fault is not confined to a row
     */
    public List<Row> read(InputStream in, Predicate<String> isStored, LongConsumer takeHeap) throws IOException {
        var meter = new RowMeter(FileText.of(in), takeHeap);
        return this == CSV ? CsvReader.read(meter, isStored) : readLines(meter);
    }

    private static List<Row> readLines(RowMeter meter) throws IOException {
        var text = new BufferedReader(meter);
        List<Row> rows = new ArrayList<>();
        int number = 1;
        for (String line = text.readLine(); line != null; line = text.readLine(), number++) {
            meter.endRow();
            if (FileText.isUnreadable(line)) {
                throw new UnreadableFileException("row " + number + " " + FileText.NOT_TEXT);
            }
            if (rows.isEmpty() && (line.strip().startsWith("[") || line.strip().equals("{"))) {
                throw new UnreadableFileException(
                        "the file is a JSON list, or JSON that is spread over lines; put each campaign on a line of its own, as jq -c does");
            }
            if (!line.isBlank()) {
                rows.add(new Line(number, line.getBytes(UTF_8)));
                checkRowCount(rows.size());
            }
        }
        return rows;
    }

    static void checkRowCount(int rows) {
        if (rows > MAX_ROWS) {
            throw new UnreadableFileException("the file has more than " + MAX_ROWS + " rows; split it");
        }
    }
}
