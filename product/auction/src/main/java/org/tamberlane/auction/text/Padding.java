package org.tamberlane.auction.text;

/** Lets a reader take whole words and blocks at a document's end. Reused by one thread. */
public final class Padding {
    public static final int BYTES = 64;

    private byte[] copy = {};

    /** The array itself if it has that many bytes after the document, and otherwise one that starts with a copy. */
    public byte[] around(byte[] bytes, int offset, int length) {
        if (bytes.length - offset - length >= BYTES) {
            return bytes;
        }
        if (copy.length < length + BYTES) {
            copy = new byte[2 * Integer.highestOneBit(length + BYTES)];
        }
        System.arraycopy(bytes, offset, copy, 0, length);
        return copy;
    }
}
