package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tamberlane.auction.text.Words.EACH_BYTE;

import java.util.List;
import java.util.function.Consumer;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Words;

/** JSON text. The caller supplies the punctuation. */
public final class JsonOutput extends Output<JsonOutput> {
    /** Appends a string with its quotes. */
    public JsonOutput quoted(String text) {
        return raw('"').escaped(text).raw('"');
    }

    public JsonOutput quoted(Text text) {
        return raw('"').escaped(text.bytes(), text.offset(), text.length()).raw('"');
    }

    /** Appends the inside of a string. */
    public JsonOutput escaped(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return escaped(utf8, 0, utf8.length);
    }

    /** Appends the inside of a string, given valid UTF-8. */
    public JsonOutput escaped(byte[] utf8, int offset, int count) {
        int plainFrom = offset;
        for (int i = offset; i < offset + count; i++) {
            while (i + Long.BYTES < offset + count && isPlain(Words.whole(utf8, i))) {
                i += Long.BYTES;
            }
            byte b = utf8[i];
            if (b == '"' || b == '\\') {
                raw(utf8, plainFrom, i - plainFrom).raw('\\');
                plainFrom = i;
            } else if (b >= 0 && b < ' ') {
                raw(utf8, plainFrom, i - plainFrom).raw("\\u00");
                raw(Character.forDigit(b >> 4, 16)).raw(Character.forDigit(b & 0xf, 16));
                plainFrom = i + 1;
            }
        }
        return raw(utf8, plainFrom, offset + count - plainFrom);
    }

    public <T> JsonOutput array(List<T> items, Consumer<T> writer) {
        raw('[');
        for (int i = 0; i < items.size(); i++) {
            raw(i == 0 ? "" : ",");
            writer.accept(items.get(i));
        }
        return raw(']');
    }

    /** Whether none of its bytes is a quote, a backslash or a control character. */
    private static boolean isPlain(long word) {
        long special = ((word ^ '"' * EACH_BYTE) - EACH_BYTE)
                | ((word ^ '\\' * EACH_BYTE) - EACH_BYTE)
                | (word - ' ' * EACH_BYTE);
        return (special & ~word & EACH_BYTE << 7) == 0;
    }
}
