package org.tamberlane.auction.json;

import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Padding;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Words;

/** Walks JSON that we have written ourselves, in one pass that checks nothing. Reused by one thread. */
public final class SoundJson {
    private final Padding padding = new Padding();
    private final Escapes escapes = new Escapes();
    private final Text asWritten = new Text();
    private final Text decoded = new Text();
    private byte[] bytes = {};
    private int end;

    /** The start of a name or a value, or a closing bracket. */
    private int at;

    @SuppressWarnings("ReferenceEquality")
    public void open(byte[] json, int offset, int length) {
        byte[] padded = padding.around(json, offset, length);
        if (bytes != padded) { // Storing a reference costs a collector's barrier.
            bytes = padded;
        }
        end = (padded == json ? offset : 0) + length;
        moveTo(end - length);
    }

    public boolean atObject() {
        return bytes[at] == '{';
    }

    public boolean atArray() {
        return bytes[at] == '[';
    }

    public boolean atScalar() {
        return !atObject() && !atArray() && bytes[at] != 'n';
    }

    /** Of the value ahead, for {@link #returnTo}. */
    public int position() {
        return at;
    }

    public void returnTo(int position) {
        at = position;
    }

    /** Enters the object or array ahead. */
    public void enter() {
        moveTo(at + 1);
    }

    /** Leaves the object or array if it has no more. */
    public boolean leave() {
        boolean ends = (bytes[at] | Sweeps.BRACE_BIT) == '}';
        if (ends && at + 1 < end) {
            moveTo(at + 1);
        }
        return ends;
    }

    /** Passes a field's name, and gives it as it is written. Null if it left the object. */
    public @Nullable Text nextName() {
        if (leave()) {
            return null;
        }
        int from = at + 1;
        long word = Words.whole(bytes, from);
        int length = Long.numberOfTrailingZeros(Words.firstOf(word, '"') | Words.firstOf(word, '\\')) >>> 3;
        if (bytes[from + length] != '"') {
            length = escapes.decode(bytes, from, end, decoded) - from;
        }
        moveTo(from + length + 2);
        return asWritten.view(bytes, from, length);
    }

    /** A string without its quotes and escapes, or another scalar as written. Valid until the next read. */
    public Text scalar() {
        int from = at;
        if (bytes[from] == '"') {
            moveTo(escapes.decode(bytes, from + 1, end, decoded) + 1);
            return decoded;
        }
        int to = from + 1;
        while (bytes[to] > ' ' && bytes[to] != ',' && (bytes[to] | Sweeps.BRACE_BIT) != '}') {
            to++;
        }
        moveTo(to);
        return asWritten.view(bytes, from, to - from);
    }

    public void skip() {
        if (atObject() || atArray()) {
            for (enter(); !leave(); ) {
                skip();
            }
        } else {
            var _ = scalar();
        }
    }

    private void moveTo(int place) {
        int next = place;
        while ((bytes[next] <= ' ' || bytes[next] == ',' || bytes[next] == ':') && next < end) {
            next++;
        }
        at = next;
    }
}
