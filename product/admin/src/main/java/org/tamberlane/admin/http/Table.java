package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.json.Json;

/**
 * Writes rows as JSON Lines or CSV, one cell after another. No CSV cell can run as a formula. It makes the same bytes
 * as Jackson's generators, but an export is over before the JIT has compiled those.
 */
public final class Table {
    private static final int SEND_AT_BYTES = 16 << 10;

    /** The forms of a table. */
    public enum Format {
        JSONL("application/x-ndjson"),
        CSV("text/csv");

        private final String mediaType;

        Format(String mediaType) {
            this.mediaType = mediaType;
        }

        static Optional<Format> acceptedBy(String accept) {
            return Stream.of(values())
                    .filter(format -> accept.contains(format.mediaType))
                    .findFirst();
        }

        public String contentType() {
            return this == CSV ? mediaType + "; charset=utf-8" : mediaType;
        }
    }

    private final boolean csv;
    private final List<String> columns;
    private final OutputStream out;

    /** What comes before each column's value, and then what ends a row. */
    private final byte[][] joints;

    private byte[] buffer = new byte[2 * SEND_AT_BYTES];
    private int size;
    private int column;

    public Table(Format format, List<String> columns, OutputStream out) {
        this.csv = format == Format.CSV;
        this.columns = columns;
        this.out = out;
        this.joints = new byte[columns.size() + 1][];
        for (int i = 0; i < columns.size(); i++) {
            String first = csv ? "" : "{";
            joints[i] = ((i == 0 ? first : ",") + (csv ? "" : "\"" + columns.get(i) + "\":")).getBytes(UTF_8);
        }
        joints[columns.size()] = (csv ? "\n" : "}\n").getBytes(UTF_8);
    }

    /** Writes the header row, which only CSV has. */
    public Table headings() throws IOException {
        for (int i = 0; csv && i < columns.size(); i++) {
            text(columns.get(i));
        }
        return this;
    }

    /** Null is an empty cell. */
    public Table text(@Nullable String text) throws IOException {
        if (text == null) {
            return literal(csv ? "" : "null");
        }
        put(joints[column]);
        if (csv) {
            putCsv(FormulaGuard.add(text).getBytes(UTF_8));
        } else {
            putJson(text);
        }
        return endCell();
    }

    public Table money(long nanos) throws IOException {
        return text(Money.format(nanos));
    }

    public Table number(long number) throws IOException {
        return literal(Long.toString(number));
    }

    public Table flag(boolean flag) throws IOException {
        return literal(Boolean.toString(flag));
    }

    /** A JSON list, or words between bars. */
    public Table words(List<String> words) throws IOException {
        if (csv) {
            return text(words.isEmpty() ? null : String.join("|", words));
        }
        return literal(words.isEmpty() ? "[]" : Json.MAPPER.writeValueAsString(words));
    }

    /** Sends what is still buffered. */
    public void finish() throws IOException {
        if (column != 0) {
            throw new IllegalStateException("the last row has " + column + " of " + columns.size() + " cells");
        }
        send();
        out.flush();
    }

    private Table literal(String value) throws IOException {
        put(joints[column]);
        put(value.getBytes(UTF_8));
        return endCell();
    }

    private Table endCell() throws IOException {
        if (++column == columns.size()) {
            put(joints[column]);
            column = 0;
            if (size >= SEND_AT_BYTES) {
                send();
            }
        }
        return this;
    }

    private void putJson(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        if (needsEscapes(bytes)) {
            bytes = JsonStringEncoder.getInstance().quoteAsUTF8(text);
        }
        makeRoom(bytes.length + 2);
        buffer[size++] = '"';
        put(bytes);
        buffer[size++] = '"';
    }

    private void putCsv(byte[] text) {
        if (!needsQuotes(text)) {
            put(text);
            return;
        }
        makeRoom(2 * text.length + 2);
        buffer[size++] = '"';
        for (byte next : text) {
            if (next == '"') {
                buffer[size++] = next;
            }
            buffer[size++] = next;
        }
        buffer[size++] = '"';
    }

    private static boolean needsEscapes(byte[] text) {
        for (byte next : text) {
            if (next < ' ' || next == '"' || next == '\\') {
                return true;
            }
        }
        return false;
    }

    private static boolean needsQuotes(byte[] text) {
        for (byte next : text) {
            if (next <= ',' && (next == ',' || next == '"' || next == '\n' || next == '\r')) {
                return true;
            }
        }
        return false;
    }

    private void put(byte[] bytes) {
        makeRoom(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
    }

    private void makeRoom(int bytes) {
        if (buffer.length - size < bytes) {
            buffer = Arrays.copyOf(buffer, 2 * (size + bytes));
        }
    }

    private void send() throws IOException {
        out.write(buffer, 0, size);
        size = 0;
    }
}
