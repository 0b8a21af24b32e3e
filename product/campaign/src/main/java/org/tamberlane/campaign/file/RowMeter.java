package org.tamberlane.campaign.file;

import java.io.IOException;
import java.io.Reader;
import java.util.function.LongConsumer;

/** A file's text on its way to being split. It limits a row's length, and asks for the heap that splitting the longest takes. */
final class RowMeter extends Reader {
    private static final int STEP_CHARS = 1 << 20;

    /** A row is held as pieces, as a whole and encoded, each at up to three bytes a character. */
    private static final int HEAP_BYTES_A_CHAR = 8;

    private final Reader text;
    private final LongConsumer takeHeap;
    private long rowChars;
    private long allowedChars = STEP_CHARS;
    private int row = 1;

    RowMeter(Reader text, LongConsumer takeHeap) {
        this.text = text;
        this.takeHeap = takeHeap;
    }

    void endRow() {
        rowChars = 0;
        row++;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        rowChars += Math.max(count, 0);
        if (rowChars > CampaignFile.MAX_ROW_CHARS) {
            throw new UnreadableFileException("row " + row + " has more than " + CampaignFile.MAX_ROW_CHARS
                    + " characters, which no campaign needs; check its quotation marks and line ends");
        }
        if (rowChars > allowedChars) {
            allowedChars += STEP_CHARS;
            takeHeap.accept((long) HEAP_BYTES_A_CHAR * STEP_CHARS);
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
