package org.tamberlane.campaign.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.io.BinIO;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.tamberlane.campaign.Factor;

/**
 * A model as bytes, for the log, snapshots and the way to the bidders. After its {@link Header} all is deflated: for each column its
 * distinct values and each row's place among them, and then each row's factor.
 */
public final class ModelCodec {
    private static final int FORMAT = 1;

    public record Header(List<ModelColumn> columns, Factor byDefault, int rows) {}

    /** Takes a model's cells, column by column. */
    public interface Reader {
        /** Asked once for each distinct value. */
        long key(ModelColumn column, String value);

        void cell(int row, long key);

        /** Comes after all the cells. */
        void factor(int row, int millionths);
    }

    private ModelCodec() {}

    static byte[] encode(ModelRows rows, Factor byDefault) throws IOException {
        var bytes = new ByteArrayOutputStream();
        var header = new DataOutputStream(bytes);
        header.writeByte(FORMAT);
        header.writeByte(rows.columns.size());
        for (ModelRows.Cells cells : rows.columns) {
            header.writeByte(cells.column.ordinal());
        }
        header.writeInt(byDefault.millionths());
        header.writeInt(rows.factors.size());
        try (var out = new DataOutputStream(new BufferedOutputStream(new DeflaterOutputStream(bytes)))) {
            for (ModelRows.Cells cells : rows.columns) {
                out.writeInt(cells.values.size());
                for (String value : cells.values) {
                    out.writeUTF(value);
                }
                BinIO.storeInts(cells.places.iterator(), out);
            }
            BinIO.storeInts(rows.factors.iterator(), out);
        }
        return bytes.toByteArray();
    }

    /** Needs only the model's first bytes. */
    public static Header header(InputStream model) {
        try {
            var in = new DataInputStream(model);
            if (in.readByte() != FORMAT) {
                throw new IllegalArgumentException("unknown model format");
            }
            List<ModelColumn> columns = new ArrayList<>();
            for (int left = in.readByte(); left > 0; left--) {
                columns.add(ModelColumn.values()[in.readByte()]);
            }
            return new Header(columns, new Factor(in.readInt()), in.readInt());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each row's cells, and last its factor. */
    public static List<List<String>> rows(InputStream model) {
        Header header = header(model);
        List<String> values = new ArrayList<>();
        var cells = new IntArrayList((header.columns.size() + 1) * header.rows);
        readRows(model, header, new Reader() {
            @Override
            public long key(ModelColumn column, String value) {
                values.add(value);
                return values.size() - 1L;
            }

            @Override
            public void cell(int row, long key) {
                cells.add((int) key);
            }

            @Override
            public void factor(int row, int millionths) {
                cells.add(millionths);
            }
        });
        return new AbstractList<>() {
            @Override
            public List<String> get(int row) {
                int keys = header.columns.size();
                return IntStream.rangeClosed(0, keys)
                        .mapToObj(i -> i < keys
                                ? values.get(cells.getInt(i * header.rows + row))
                                : new Factor(cells.getInt(i * header.rows + row)).toString())
                        .toList();
            }

            @Override
            public int size() {
                return header.rows;
            }
        };
    }

    /** Reads what follows the header. */
    public static void readRows(InputStream model, Header header, Reader reader) {
        try (var in = new DataInputStream(new BufferedInputStream(new InflaterInputStream(model)))) {
            for (ModelColumn column : header.columns) {
                long[] keys = new long[in.readInt()];
                for (int place = 0; place < keys.length; place++) {
                    keys[place] = reader.key(column, in.readUTF());
                }
                for (int row = 0; row < header.rows; row++) {
                    reader.cell(row, keys[in.readInt()]);
                }
            }
            for (int row = 0; row < header.rows; row++) {
                reader.factor(row, in.readInt());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
