package org.tamberlane.admin.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.file.FormulaGuard;

/** Writes rows as JSON Lines or CSV, one cell after another. No CSV cell can run as a formula. */
public final class Table {
    private static final JsonFactory JSON =
            new JsonFactoryBuilder().rootValueSeparator((String) null).build();
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvGenerator.Feature.STRICT_CHECK_FOR_QUOTING)
            .build();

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
    private final SerializedString[] columns;
    private final boolean[] isHidden;
    private final OutputStream stream;
    private final JsonGenerator out;
    private int column;

    public Table(Format format, List<String> columns, OutputStream stream) throws IOException {
        this(format, columns, stream, Advertisers.ALL);
    }

    /** It takes the cells of all its columns, and leaves out those that its reader may not see. */
    public Table(Format format, List<String> columns, OutputStream stream, Advertisers reader) throws IOException {
        isHidden = new boolean[columns.size()];
        for (int i = 0; i < isHidden.length; i++) {
            isHidden[i] = !reader.maySee(columns.get(i));
        }
        this.csv = format == Format.CSV;
        this.columns = columns.stream().map(SerializedString::new).toArray(SerializedString[]::new);
        this.stream = stream;
        this.out = csv ? CSV.createGenerator(stream) : JSON.createGenerator(stream);
    }

    public boolean isCsv() {
        return csv;
    }

    /** Tells a spreadsheet that CSV is in UTF-8, which it would otherwise read in the encoding of its locale. */
    public Table byteOrderMark() throws IOException {
        if (csv) {
            stream.write("\uFEFF".getBytes(UTF_8));
        }
        return this;
    }

    /** Writes the header row, which only CSV has. */
    public Table headings() throws IOException {
        for (int i = 0; csv && i < columns.length; i++) {
            text(columns[i].getValue());
        }
        return this;
    }

    /** Null is an empty cell. */
    public Table text(@Nullable String text) throws IOException {
        if (startCell()) {
            out.writeString(csv ? FormulaGuard.add(text == null ? "" : text) : text);
        }
        return endCell();
    }

    /** An amount is no formula, though a correction's starts with a minus sign. */
    public Table money(long nanoUsd) throws IOException {
        return amount(Money.format(nanoUsd));
    }

    public Table money(BigInteger nanoUsd) throws IOException {
        return amount(Money.format(nanoUsd));
    }

    public Table number(long number) throws IOException {
        if (startCell()) {
            out.writeNumber(number);
        }
        return endCell();
    }

    public Table flag(boolean flag) throws IOException {
        if (startCell()) {
            out.writeBoolean(flag);
        }
        return endCell();
    }

    /** A JSON list, or words between bars. */
    public Table words(List<String> words) throws IOException {
        if (csv) {
            return text(String.join("|", words));
        }
        if (startCell()) {
            out.writeStartArray();
            for (String word : words) {
                out.writeString(word);
            }
            out.writeEndArray();
        }
        return endCell();
    }

    /** A JSON value, or its text in a cell. */
    public Table json(String json) throws IOException {
        if (csv) {
            return text(json);
        }
        if (startCell()) {
            out.writeRawValue(json);
        }
        return endCell();
    }

    /** Sends what is still buffered. */
    public void finish() throws IOException {
        if (column != 0) {
            throw new IllegalStateException("the last row has " + column + " of " + columns.length + " cells");
        }
        out.flush();
    }

    private Table amount(String digits) throws IOException {
        if (startCell()) {
            out.writeString(digits);
        }
        return endCell();
    }

    /** Returns whether to write its value. */
    private boolean startCell() throws IOException {
        if (csv && column == 0) {
            out.writeStartArray();
        } else if (column == 0) {
            out.writeStartObject();
        }
        if (!csv && !isHidden[column]) {
            out.writeFieldName(columns[column]);
        }
        return !isHidden[column];
    }

    private Table endCell() throws IOException {
        if (++column == columns.length) {
            column = 0;
            if (csv) {
                out.writeEndArray();
            } else {
                out.writeEndObject();
                out.writeRaw('\n');
            }
        }
        return this;
    }
}
