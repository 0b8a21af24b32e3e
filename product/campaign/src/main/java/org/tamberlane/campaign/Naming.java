package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What people call a campaign or a group, and file it under. It decides no bid. It is one array, so it takes about as much
 * heap as it counts for against a shard's room, where a string for each label would take several times that.
 */
public final class Naming {
    public static final Naming NONE = new Naming(null, List.of());

    /** Each text behind its length and a colon, in the shortest of three encodings. */
    private final byte[] packed;

    private final Charset charset;
    private final boolean hasName;
    private final int bytes;

    public Naming(@Nullable String name, List<String> labels) {
        var joined = new StringBuilder(name == null ? "" : name.length() + ":" + name);
        labels.forEach(label -> joined.append(label.length()).append(':').append(label));
        String all = joined.toString();
        hasName = name != null;
        bytes = all.getBytes(UTF_8).length;
        charset =
                all.chars().allMatch(each -> each <= 0xff) ? ISO_8859_1 : bytes <= 2 * all.length() ? UTF_8 : UTF_16BE;
        packed = all.getBytes(charset);
    }

    public @Nullable String name() {
        return hasName ? texts().getFirst() : null;
    }

    public List<String> labels() {
        return texts().stream().skip(hasName ? 1 : 0).toList();
    }

    /** What it counts for against a shard's room, which is a rule of the books: nearly its size as stored. */
    public int bytes() {
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Naming that
                && hasName == that.hasName
                && charset.equals(that.charset)
                && Arrays.equals(packed, that.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return name() + " " + labels();
    }

    public List<String> texts() {
        String all = new String(packed, charset);
        List<String> texts = new ArrayList<>();
        for (int end = 0; end < all.length(); ) {
            int start = all.indexOf(':', end) + 1;
            end = start + Integer.parseInt(all, end, start - 1, 10);
            texts.add(all.substring(start, end));
        }
        return texts;
    }
}
