package org.tamberlane.http.framing;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes one gzip member of text that stays much alike, such as a log. Each block has the codes that would have fitted those before it.
 * That is over twice as fast as zlib's fastest level, for files of the same size: see journal/auction-log-cost.md. All that was written can be read at once.
 */
public final class GzipStream extends OutputStream {
    private static final int MOST_BLOCK_BYTES = 256 * 1024;

    /** Listing its codes takes a block 170 bytes, which a shorter one does not win back. */
    private static final int LEAST_FITTED_BYTES = 4 * 1024;

    private final OutputStream out;
    private final Gzip gzip = new Gzip();
    private final byte[] text = new byte[Gzip.WINDOW + MOST_BLOCK_BYTES];
    private DeflateCodes codes = DeflateCodes.FIXED;
    private boolean isClosed;
    private int end;
    private int bytesSinceFitting;

    public GzipStream(OutputStream out) {
        this.out = out;
        gzip.start();
    }

    @Override
    public void write(int each) throws IOException {
        write(new byte[] {(byte) each}, 0, 1);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void write(byte[] bytes, int from, int length) throws IOException {
        for (int done = 0, count; done < length; done += count) {
            count = Math.min(length - done, MOST_BLOCK_BYTES);
            if (end + count > text.length) {
                System.arraycopy(text, end - Gzip.WINDOW, text, 0, Gzip.WINDOW);
                gzip.slide(end - Gzip.WINDOW);
                end = Gzip.WINDOW;
            }
            System.arraycopy(bytes, from + done, text, end, count);
            gzip.putBlock(text, end, end + count, count < LEAST_FITTED_BYTES ? DeflateCodes.FIXED : codes, false);
            gzip.sync();
            send();
            end += count;
            bytesSinceFitting += count;
            if (bytesSinceFitting >= (codes == DeflateCodes.FIXED ? Gzip.WINDOW : 4 * MOST_BLOCK_BYTES)) {
                bytesSinceFitting = 0;
                codes = gzip.fitCodes();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (out) {
            if (!isClosed) {
                isClosed = true;
                gzip.putBlock(text, end, end, DeflateCodes.FIXED, true);
                send();
            }
        }
    }

    private void send() throws IOException {
        int length = gzip.take();
        try {
            out.write(gzip.bytes(), 0, length);
        } catch (IOException e) {
            isClosed = true; // What came after a part of a block would be read as the rest of it.
            throw e;
        }
    }
}
