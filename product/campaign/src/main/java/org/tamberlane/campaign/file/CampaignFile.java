package org.tamberlane.campaign.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.campaign.json.Json;

/** The forms that a file of campaigns takes. */
public enum CampaignFile {
    JSON_LINES,
    CSV;

    public static final int MAX_MIB = 128;
    public static final int MAX_ROWS = 500_000;

    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private record Line(int number, String text) implements Row {
        @Override
        public ObjectNode json() {
            return Json.parseObject(text);
        }
    }

    /**
     * Splits a file into its rows, leaving out empty ones.
     *
     * @throws UnreadableFileException if the fault is not confined to a row
     */
    public List<Row> read(InputStream in) throws IOException {
        var text = new BufferedReader(new InputStreamReader(in, UTF_8.newDecoder()));
        try {
            text.mark(1);
            if (text.read() != BYTE_ORDER_MARK) {
                text.reset();
            }
            return this == CSV ? CsvReader.read(text) : readLines(text);
        } catch (CharacterCodingException e) {
            throw new UnreadableFileException("the file is not UTF-8 text; in a spreadsheet, save it as CSV UTF-8");
        }
    }

    private static List<Row> readLines(BufferedReader text) throws IOException {
        List<Row> rows = new ArrayList<>();
        int number = 1;
        for (String line = text.readLine(); line != null; line = text.readLine(), number++) {
            if (!line.isBlank()) {
                rows.add(new Line(number, line));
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
