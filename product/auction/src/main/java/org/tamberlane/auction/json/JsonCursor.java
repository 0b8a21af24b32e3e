package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;

/**
 * Walks one JSON document. It stands before a value, which the caller must consume with {@link #enter}, {@link #scalar}
 * or {@link #skip}. Any method throws {@link MalformedRequest} at the first thing that is not JSON.
 */
public interface JsonCursor {
    int MAX_DEPTH = 64;

    /** Strings, numbers and booleans are all scalars, since exchanges send one in place of another. */
    enum Shape {
        OBJECT,
        ARRAY,
        SCALAR,
        NULL
    }

    void open(byte[] bytes, int offset, int length);

    Shape shape();

    /** Steps into an object or array. */
    void enter();

    /** Moves to the value of the next known field, or leaves the object and returns null. */
    @Nullable
    Field nextField();

    /** Moves to the next element, or leaves the array and returns false. */
    boolean nextElement();

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next call. */
    Text scalar();

    void skip();

    /** Checks that nothing follows the document. */
    void close();
}
