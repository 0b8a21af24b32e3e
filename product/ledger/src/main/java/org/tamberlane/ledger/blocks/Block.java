package org.tamberlane.ledger.blocks;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;

/**
 * The wins of one log entry, or one record of the history. Every replica writes the same bytes at the same offset.
 *
 * <pre>
 * checksum of the rest (4) | total length (4) | version (1) | owner (2) | own offset (6) | owner (2) | cluster's wall time (6) | rows
 * </pre>
 *
 * <p>The owner's two halves are those of {@link Owners}. Before format 8 they are {@link #NO_OWNER}.
 *
 * @param bytes holds the block from {@code start}, among others
 */
public record Block(byte[] bytes, int start) {
    static final int HEADER_BYTES = 25;
    static final int NO_OWNER = 0;
    /** No link carries a longer one, so a length beyond it is damage. */
    private static final int MOST_BYTES = 64 << 20;

    private static final long SIX_BYTES = (1L << 48) - 1;
    private static final byte VERSION = 1;
    private static final int LENGTH_AT = 4;
    private static final int VERSION_AT = 8;
    private static final int OFFSET_AT = 9;
    private static final int TIME_AT = 17;

    /** A block for each payload, side by side in one array. */
    static List<Block> of(int owner, long offset, long timeMillis, List<byte[]> payloads) {
        int allBytes = 0;
        for (byte[] rows : payloads) {
            allBytes += HEADER_BYTES + rows.length;
        }
        ByteBuffer bytes = ByteBuffer.allocate(allBytes);
        List<Block> blocks = new ArrayList<>(payloads.size());
        for (byte[] rows : payloads) {
            int start = bytes.position();
            int length = HEADER_BYTES + rows.length;
            bytes.putInt(0)
                    .putInt(length)
                    .put(VERSION)
                    .putLong(offset + start)
                    .putLong(timeMillis)
                    .put(rows);
            bytes.putShort(start + OFFSET_AT, (short) (owner >> Short.SIZE)).putShort(start + TIME_AT, (short) owner);
            bytes.putInt(start, checksum(bytes.array(), start, length));
            blocks.add(new Block(bytes.array(), start));
        }
        return blocks;
    }

    /** The whole, undamaged blocks at the start of {@code bytes}, which should lie at {@code offset}. */
    public static List<Block> parse(byte[] bytes, long offset) {
        List<Block> blocks = new ArrayList<>();
        for (int start = 0; bytes.length - start >= HEADER_BYTES; ) {
            Block block = new Block(bytes, start);
            if (!block.isSoundAt(offset + start)) {
                break;
            }
            blocks.add(block);
            start += block.length();
        }
        return blocks;
    }

    /** Whether {@code bytes} may be the start of the block at {@code offset}, and hold less than all of it. */
    static boolean isCutShort(byte[] bytes, long offset) {
        var block = new Block(bytes, 0);
        return bytes.length < HEADER_BYTES
                || (block.offset() == offset && block.length() > bytes.length && block.length() <= MOST_BYTES);
    }

    /** The bytes of neighbouring blocks that came from one {@link #parse}. */
    public static byte[] join(List<Block> blocks) {
        return blocks.isEmpty()
                ? new byte[0]
                : Arrays.copyOfRange(
                        blocks.getFirst().bytes,
                        blocks.getFirst().start,
                        blocks.getLast().rowsEnd());
    }

    /** The next block of a stream, or null at its end. */
    public static @Nullable Block readFrom(InputStream in) throws IOException {
        byte[] header = in.readNBytes(HEADER_BYTES);
        if (header.length == 0) {
            return null;
        }
        int length = header.length < HEADER_BYTES ? 0 : new Block(header, 0).length();
        byte[] rows = in.readNBytes(Math.max(length, HEADER_BYTES) - HEADER_BYTES);
        var block = new Block(
                ByteBuffer.allocate(HEADER_BYTES + rows.length)
                        .put(header)
                        .put(rows)
                        .array(),
                0);
        if (!block.isSoundAt(block.offset())) {
            throw new IOException("a block is damaged");
        }
        return block;
    }

    public void writeTo(OutputStream out) throws IOException {
        out.write(bytes, start, length());
    }

    public long offset() {
        return ByteBuffer.wrap(bytes).getLong(start + OFFSET_AT) & SIX_BYTES;
    }

    public long endOffset() {
        return offset() + length();
    }

    public WireReader rows() {
        return new WireReader(bytes, rowsStart(), rowsEnd());
    }

    public int rowsStart() {
        return start + HEADER_BYTES;
    }

    public int rowsEnd() {
        return start + length();
    }

    int length() {
        return ByteBuffer.wrap(bytes).getInt(start + LENGTH_AT);
    }

    long timeMillis() {
        return ByteBuffer.wrap(bytes).getLong(start + TIME_AT) & SIX_BYTES;
    }

    int owner() {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        return header.getChar(start + OFFSET_AT) << Short.SIZE | header.getChar(start + TIME_AT);
    }

    boolean isSoundAt(long offset) {
        return length() >= HEADER_BYTES
                && length() <= bytes.length - start
                && bytes[start + VERSION_AT] == VERSION
                && offset() == offset
                && ByteBuffer.wrap(bytes).getInt(start) == checksum(bytes, start, length());
    }

    private static int checksum(byte[] bytes, int start, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, start + LENGTH_AT, length - LENGTH_AT);
        return (int) crc.getValue();
    }
}
