package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A request's path and query, read as {@code …/KIND/NAME?QUERY}. What precedes the kind is ignored, so that a {@code
 * notice_url} may have a path of its own. Exchanges, players and proxies rewrite notice URLs, so percent escapes are undone
 * before it is split, and empty segments, a segment's parameters and any path after a token are passed over. Reused by one thread.
 */
public final class Target {
    private static final String[] KINDS = {
        "bid", "win", "loss", "report", "click", "conversion", "played", "sync", "pixel"
    };

    private byte[] sent = {};
    private int sentFrom;
    private int sentTo;
    private byte[] unescaped = {};

    private byte[] bytes = {};
    private String kind = "";
    private int nameFrom;
    private int nameTo;
    private int to;

    public static Target parse(String target) {
        byte[] bytes = target.getBytes(ISO_8859_1);
        return new Target().read(bytes, 0, bytes.length);
    }

    /** Becomes a view of these bytes. */
    public Target read(byte[] text, int from, int to) {
        sent = text;
        sentFrom = from;
        sentTo = to;
        int percent = from;
        while (percent < to && text[percent] != '%') {
            percent++;
        }
        if (percent == to) {
            split(text, from, to);
        } else {
            int length = unescape(text, from, to);
            split(unescaped, 0, length);
        }
        return this;
    }

    /** One of {@link #KINDS}, and otherwise empty. */
    public String kind() {
        return kind;
    }

    /** The array in which all places count. */
    public byte[] bytes() {
        return bytes;
    }

    public int nameFrom() {
        return nameFrom;
    }

    public int nameTo() {
        return nameTo;
    }

    public String name() {
        return new String(bytes, nameFrom, nameTo - nameFrom, ISO_8859_1);
    }

    /** Where the first value of a query parameter starts. If there is none, its value is empty. */
    public int valueFrom(String key) {
        int at = nameTo;
        while (at < to && bytes[at] != '?' && bytes[at] != '&') {
            at++;
        }
        // Only an ampersand starts another, since a parameter may hold a URL of its own.
        for (int first = at; at < to; at++) {
            if ((at == first || bytes[at] == '&') && names(at + 1, key)) {
                return at + key.length() + 2;
            }
        }
        return to;
    }

    /** Where a value starts that directly follows another as {@code ;KEY=}. If none does, that other's end, at which it is empty. */
    public int attachedValueFrom(String key, int previousTo) {
        int at = previousTo;
        return at < to && bytes[at] == ';' && names(at + 1, key) ? at + key.length() + 2 : at;
    }

    /** A value ends at any sign with which more can be appended to a URL, and has no slash at its end. */
    public int valueTo(int valueFrom) {
        int end = valueFrom;
        while (end < to && !isSeparator(bytes[end]) && !isEscapedAmpersand(bytes, end, to)) {
            end++;
        }
        while (end > valueFrom && bytes[end - 1] == '/') {
            end--;
        }
        return end;
    }

    /** All of it, exactly as it was sent. */
    public String sent() {
        return new String(sent, sentFrom, sentTo - sentFrom, ISO_8859_1);
    }

    /** The first value of a query parameter, exactly as it was sent. */
    public @Nullable String parameter(String key) {
        String target = sent();
        for (String pair : target.substring(target.indexOf('?') + 1).split("&")) {
            if (pair.startsWith(key + "=")) {
                return pair.substring(key.length() + 1);
            }
        }
        return null;
    }

    /** A percent sign without two digits stays, as in an unexpanded {@code %%WINNING_PRICE%%}, and so does an escaped ampersand, which starts no parameter. Returns the length. */
    private int unescape(byte[] text, int from, int to) {
        if (unescaped.length < to - from) {
            unescaped = new byte[2 * (to - from)];
        }
        int length = 0;
        for (int at = from; at < to; at++) {
            if (text[at] == '%'
                    && at + 2 < to
                    && HexFormat.isHexDigit(text[at + 1])
                    && HexFormat.isHexDigit(text[at + 2])
                    && !isEscapedAmpersand(text, at, to)) {
                unescaped[length++] =
                        (byte) (HexFormat.fromHexDigit(text[at + 1]) << 4 | HexFormat.fromHexDigit(text[at + 2]));
                at += 2;
            } else {
                unescaped[length++] = text[at];
            }
        }
        return length;
    }

    private void split(byte[] text, int from, int to) {
        bytes = text;
        this.to = to;
        kind = "";
        nameFrom = from;
        nameTo = from;
        String previous = "";
        for (int at = from; at < to && text[at] != '?' && text[at] != '#'; at++) {
            if (text[at] != '/') {
                continue;
            }
            int start = at + 1;
            while (at + 1 < to && text[at + 1] != '/' && !isSeparator(text[at + 1])) {
                at++;
            }
            if (at < start || (at == start && text[at] == '.')) {
                continue;
            }
            if (!previous.isEmpty() || kind.equals("bid")) {
                kind = previous;
                nameFrom = start;
                nameTo = at + 1;
            }
            previous = kindAt(start, at + 1);
        }
    }

    private String kindAt(int from, int to) {
        for (String known : KINDS) {
            if (to - from == known.length() && has(from, known)) {
                return known;
            }
        }
        return "";
    }

    private boolean names(int at, String key) {
        return at + key.length() < to && bytes[at + key.length()] == '=' && has(at, key);
    }

    private static boolean isEscapedAmpersand(byte[] text, int at, int to) {
        return text[at] == '%' && at + 2 < to && text[at + 1] == '2' && text[at + 2] == '6';
    }

    private static boolean isSeparator(byte character) {
        return character == '&' || character == ';' || character == '?' || character == '#';
    }

    /** In either letter case. */
    private boolean has(int at, String lowerCase) {
        if (at + lowerCase.length() > to) {
            return false;
        }
        for (int i = 0; i < lowerCase.length(); i++) {
            if ((bytes[at + i] | 0x20) != lowerCase.charAt(i)) {
                return false;
            }
        }
        return true;
    }
}
