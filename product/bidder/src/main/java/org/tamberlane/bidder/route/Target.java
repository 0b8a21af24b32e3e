package org.tamberlane.bidder.route;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;

/**
 * A request's path and query, read where they lie as {@code …/KIND/NAME?QUERY}. What precedes the kind is ignored, so that
 * a {@code notice_url} may have a path of its own. Nothing is decoded: exchanges fill in macros without regard for syntax.
 */
public final class Target {
    private static final String[] KINDS = {"bid", "win", "loss"};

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
        bytes = text;
        this.to = to;
        int kindSlash = -1;
        int nameSlash = -1;
        int end = from;
        for (; end < to && text[end] != '?'; end++) {
            if (text[end] == '/') {
                kindSlash = nameSlash;
                nameSlash = end;
            }
        }
        nameFrom = Math.max(from, nameSlash + 1);
        nameTo = end;
        kind = "";
        for (String known : KINDS) {
            if (kindSlash >= 0 && has(kindSlash + 1, known, '/')) {
                kind = known;
            }
        }
        return this;
    }

    /** {@code bid}, {@code win} or {@code loss}, and otherwise empty. */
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
        int at = find(key);
        return at < 0 ? to : at;
    }

    public int valueTo(int valueFrom) {
        int end = valueFrom;
        while (end < to && bytes[end] != '&') {
            end++;
        }
        return end;
    }

    /** The first value of a query parameter. */
    public @Nullable String parameter(String key) {
        int at = find(key);
        return at < 0 ? null : new String(bytes, at, valueTo(at) - at, ISO_8859_1);
    }

    private int find(String key) {
        for (int start = nameTo + 1; start < to; start = valueTo(start) + 1) {
            if (has(start, key, '=')) {
                return start + key.length() + 1;
            }
        }
        return -1;
    }

    private boolean has(int at, String text, char next) {
        if (at + text.length() >= to || bytes[at + text.length()] != next) {
            return false;
        }
        for (int i = 0; i < text.length(); i++) {
            if (bytes[at + i] != text.charAt(i)) {
                return false;
            }
        }
        return true;
    }
}
