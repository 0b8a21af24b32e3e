package org.tamberlane.auction.key;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.tamberlane.auction.text.Words.HIGH_BITS;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.security.SecureRandom;
import java.util.List;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Utf8;
import org.tamberlane.auction.text.Words;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.MediaTypes;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Reading;

/**
 * The kinds of text that requests and campaigns are compared on. Both sides reduce a value to a <em>key</em>, a 64-bit
 * hash of its kind and its normal spelling, and from then on compare only keys.
 */
public enum Kind {
    /** A domain or app bundle. A URL stands for its host, as {@link PropertyNames#host} spells it, and Apple's id123 for 123. */
    PROPERTY,
    /** Two-letter codes become three-letter ones. */
    COUNTRY,
    REGION,
    CITY,
    OPERATING_SYSTEM,
    CATEGORY,
    /** Only the part before any dash counts. */
    LANGUAGE,
    /** A content type's other names and its parameters make no difference. */
    MIME,
    EXCHANGE,
    /** Of segments. */
    PROVIDER,
    // Ids, in which letter case matters.
    SEGMENT,
    DEAL,
    SEAT,
    POD,
    CRID,
    MEDIA_URL,
    /** Of a member of a bid's {@code ext}. */
    EXT_NAME;

    /** The key of blank text, and of nothing else. */
    public static final long NO_KEY = 0;

    /** No more than this is parsed of a page or of a lone name. */
    public static final int MAX_UNTIDY_BYTES = 2048;

    private static final int MAX_DOMAIN_LENGTH = 253;
    private static final int NOT_PLAIN = -1;

    private static final long HTTPS = Text.of("https://").word(0);
    private static final long HTTP = Text.of("http://").word(0);
    private static final long WWW = Text.of("www.").word(0);

    private static final char ID = (char) Text.of("id").word(0);

    private static final Long2LongMap TYPE_BY_ALIAS = new Long2LongOpenHashMap();

    static {
        MediaTypes.TYPE_BY_ALIAS.forEach((alias, type) -> TYPE_BY_ALIAS.put(MIME.key(alias), MIME.key(type)));
        // Loads the tables for international names, which a request could not wait for.
        var _ = PropertyNames.blocked("https://bücher.example/%20");
        var _ = CITY.key("u\u0308");
    }

    /** Unknown to senders, who could otherwise make up a text that has another's key. So keys mean nothing to another process. */
    private final long secret = new SecureRandom().nextLong();

    public long key(String value) {
        return key(Text.of(value));
    }

    public long key(Text value) {
        int from = start(value);
        int to = end(value, from);
        if (to == NOT_PLAIN) {
            String host = PropertyNames.host(untidyStart(value));
            Text name = Text.of(host.isEmpty() ? value.toString().strip() : host);
            return hash(name, start(name), name.length());
        }
        return usualOf(hash(value, from, to), to - from);
    }

    /** The same, and it allows for any parsing or composing that takes. */
    public long key(Text value, Effort effort) {
        int from = start(value);
        int to = end(value, from);
        long key = to > from ? hashIfAscii(value, from, to) : NO_KEY;
        if (key != NO_KEY) {
            return usualOf(key, to - from);
        }
        spendOnKey(value, effort);
        return key(value);
    }

    /** The key of the usual name, where there are several. */
    private long usualOf(long key, int length) {
        if (this == MIME) {
            return TYPE_BY_ALIAS.getOrDefault(key, key);
        }
        return this == COUNTRY && length == 2 ? Countries.threeLetterKey(key) : key;
    }

    /**
     * Adds an entry of a request's list of properties or categories. False, with
     * nothing added, unless it is one name in the usual spelling.
     */
    public boolean addPlain(Text entry, KeySet keys) {
        long key = keyIfPlain(entry);
        keys.add(key);
        return key != NO_KEY || isPlain(entry);
    }

    /** The key that {@link #addPlain} would add, or {@link #NO_KEY}. */
    long keyIfPlain(Text entry) {
        int from = start(entry);
        int to = plainEnd(entry, from);
        return isPlain(entry, from, to) ? hash(entry, from, to) : NO_KEY;
    }

    /** Appends the spelling that a plain entry's key is made of, if that reads as itself. False, with nothing appended, for any other. */
    public boolean writePlain(Text entry, Output<?> out) {
        int from = start(entry);
        int to = plainEnd(entry, from);
        boolean plain = isPlain(entry, from, to) && to - from <= MAX_DOMAIN_LENGTH && !entry.hasAt(from, "www.");
        if (plain) {
            for (int at = from; at < to; at += Long.BYTES) {
                out.word(Words.lowerCase(entry.word(at)), Math.min(to - at, Long.BYTES));
            }
        }
        return plain;
    }

    /** Whether {@link #addPlain} would take it. */
    public boolean isPlain(Text entry) {
        int from = start(entry);
        return isPlain(entry, from, plainEnd(entry, from));
    }

    private boolean isPlain(Text entry, int from, int to) {
        return this == PROPERTY
                ? to >= entry.length() - 1 && isPlainHost(entry, from, to)
                : to == entry.length() && isPlainCode(entry);
    }

    /** As {@link #addPlain}, for all that any entry names. False if it has a wildcard that can't be matched. */
    public boolean addUntidy(Text entry, KeySet keys) {
        String text = entry.toString();
        return addUntidy(text, read(text), keys);
    }

    boolean addUntidy(String text, Reading reading, KeySet keys) {
        for (int i = 0; i < reading.values().size(); i++) {
            Text name = Text.of(reading.values().get(i));
            keys.add(hash(name, start(name), name.length()));
        }
        if (PropertyNames.HIDES_BUNDLE.equals(reading.fault())) {
            keys.add(Apps.UNNAMED);
        }
        return reading.fault() == null || !text.contains("*");
    }

    private Reading read(String entry) {
        return this == PROPERTY ? PropertyNames.blocked(entry) : Entries.categories(entry);
    }

    /** Adds a category or domain and those above it: IAB7 for IAB7-39, example.com for news.example.com. */
    public void addWithParents(Text value, KeySet keys) {
        if (!addPlainWithParents(value, keys)) {
            String text = untidyStart(value);
            String host = this == PROPERTY ? PropertyNames.host(text) : "";
            for (String each : host.isEmpty() ? read(text).values() : List.of(host)) {
                addWithParents(each, keys);
            }
        }
    }

    /** False, with nothing added, unless it has the usual spelling. */
    public boolean addPlainWithParents(Text value, KeySet keys) {
        int from = start(value);
        int to = end(value, from);
        boolean plain = this == PROPERTY ? to != NOT_PLAIN : plainEnd(value, from) >= to && isPlainCode(value);
        if (plain) {
            addWithParents(value, from, to, keys);
        }
        return plain;
    }

    /** For a name that has been read already. */
    void addWithParents(String name, KeySet keys) {
        Text text = Text.of(name);
        addWithParents(text, start(text), text.length(), keys);
    }

    /** As much as is parsed of a value that has not the usual spelling. */
    static String untidyStart(Text value) {
        return new String(value.bytes(), value.offset(), Math.min(value.length(), MAX_UNTIDY_BYTES), UTF_8);
    }

    /** Allows for any parsing or composing that {@link #key} has to do. */
    public void spendOnKey(Text value, Effort effort) {
        int from = start(value);
        int to = end(value, from);
        if (to == NOT_PLAIN) {
            effort.spendOnParsing(value, MAX_UNTIDY_BYTES);
        } else if (!value.isAscii()) {
            effort.spend(Math.min(to - from, MAX_UNTIDY_BYTES)); // Each letter is looked up.
            if (Composition.mayChange(value, from, to)) {
                effort.spendOnComposing(to - from);
            }
        }
    }

    private void addWithParents(Text value, int from, int to, KeySet keys) {
        keys.add(hash(value, from, to));
        if (this == CATEGORY) {
            int dash = value.find('-', from);
            if (dash < to) {
                keys.add(hash(value, from, dash));
            }
            return;
        }
        for (int dot = value.find('.', Math.max(from, to - MAX_DOMAIN_LENGTH));
                dot < to;
                dot = value.find('.', dot + 1)) {
            keys.add(hash(value, dot + 1, to));
        }
    }

    int start(Text value) {
        int from = 0;
        while (from < value.length() && value.at(from) == ' ') {
            from++;
        }
        return this == PROPERTY && from < value.length() ? hostStart(value, from) : from;
    }

    private static int hostStart(Text value, int start) {
        long head = Words.lowerCase(value.word(start));
        int from = start + (head == HTTPS ? 8 : head << Byte.SIZE == HTTP << Byte.SIZE ? 7 : 0);
        if (from == start && (int) head != WWW && (char) head != ID) {
            return from;
        }
        from += from < value.length() && (int) Words.lowerCase(value.word(from)) == WWW ? 4 : 0;
        return from + (isApplesId(value, from) ? 2 : 0);
    }

    private static boolean isApplesId(Text value, int from) {
        if (from + 2 >= value.length() || (char) Words.lowerCase(value.word(from)) != ID) {
            return false;
        }
        int at = from + 2;
        while (at < value.length() && value.at(at) >= '0' && value.at(at) <= '9') {
            at++;
        }
        return at > from + 2 && at == plainEnd(value, from);
    }

    private int end(Text value, int from) {
        if (this == PROPERTY) {
            int to = plainEnd(value, from);
            return isPlainHost(value, from, to) ? to : NOT_PLAIN;
        }
        int to = this == LANGUAGE
                ? Math.min(value.find('-', from), value.find('_', from))
                : this == MIME ? value.find(';', from) : value.length();
        while (to > from && value.at(to - 1) == ' ') {
            to--;
        }
        return to;
    }

    /** Where the ASCII letters, digits, dots, dashes and underscores end. */
    private static int plainEnd(Text value, int from) {
        for (int at = from; at < value.length(); at += Long.BYTES) {
            long word = value.word(at);
            long plain = Words.between(word | 0x20 * Words.EACH_BYTE, 'a', 'z')
                    | Words.between(word, '0', '9')
                    | Words.between(word, '-', '.')
                    | Words.between(word, '_', '_');
            if (plain != HIGH_BITS) {
                return at + (Long.numberOfTrailingZeros(~plain & HIGH_BITS) >>> 3);
            }
        }
        return value.length();
    }

    /** Whether that run is the whole host, as it nearly always is, so that its key needs no parsing or allocation. */
    private static boolean isPlainHost(Text value, int from, int to) {
        if (from == to) {
            return value.isEmpty();
        }
        return value.at(from) != '.'
                && value.at(to - 1) != '.'
                && (to == value.length() || value.at(to) == '/' || value.at(to) == '?' || value.at(to) == '#');
    }

    /** Not a loose spelling such as IAB-7, IAB07 or IAB7_39. */
    private static boolean isPlainCode(Text code) {
        for (int at = 1; at < code.length(); at++) {
            byte b = code.at(at);
            byte before = code.at(at - 1);
            boolean afterDigit = before >= '0' && before <= '9';
            if (b == '_' || b == '.' || ((b == '-' || b == '0') && !afterDigit)) {
                return false;
            }
        }
        return true;
    }

    /** The key of part of a text, taken as it stands except for letter case and {@link Composition}. */
    long hash(Text value, int from, int to) {
        if (from >= to) {
            return NO_KEY;
        }
        long key = hashIfAscii(value, from, to);
        return key != NO_KEY ? key : hashComposed(value, from, to);
    }

    /** For a part that is not empty. {@link #NO_KEY} unless it is ASCII. */
    private long hashIfAscii(Text value, int from, int to) {
        byte[] bytes = value.bytes();
        int at = value.offset() + from;
        int left = to - from;
        long hash = secret;
        long all = 0;
        for (; left > Long.BYTES; at += Long.BYTES, left -= Long.BYTES) {
            long word = Words.whole(bytes, at);
            all |= word;
            hash = mixed(hash, word);
        }
        long last = Words.part(bytes, at, left);
        return ((all | last) & HIGH_BITS) == 0 ? withLength(mixed(hash, last), to - from) : NO_KEY;
    }

    private long mixed(long hash, long word) {
        return HashCommon.murmurHash3(hash ^ (foldsCase() ? Words.lowerCase(word) : word));
    }

    private long hashComposed(Text value, int from, int to) {
        if (!Composition.mayChange(value, from, to)) {
            return hashByLetter(value.bytes(), value.offset() + from, value.offset() + to);
        }
        Text composed = Composition.composed(value, from, to);
        return hashByLetter(composed.bytes(), composed.offset(), composed.offset() + composed.length());
    }

    private boolean foldsCase() {
        return ordinal() < SEGMENT.ordinal();
    }

    /** The hash of the text, in lower case unless it is an id. A byte that is no UTF-8 stands for itself. */
    private long hashByLetter(byte[] bytes, int from, int to) {
        long hash = secret;
        long word = 0;
        int length = 0;
        for (int at = from; at < to; ) {
            int letter = Utf8.decode(Words.part(bytes, at, Math.min(to - at, Long.BYTES)));
            long folded = letter < 0
                    ? bytes[at] & 0xff
                    : Utf8.encode(foldsCase() ? Character.toLowerCase(Character.toUpperCase(letter)) : letter);
            at += Utf8.length(letter);
            do {
                word |= (folded & 0xff) << (Byte.SIZE * length);
                folded >>>= Byte.SIZE;
                if (++length % Long.BYTES == 0) {
                    hash = HashCommon.murmurHash3(hash ^ word);
                    word = 0;
                }
            } while (folded != 0);
        }
        return withLength(length % Long.BYTES == 0 ? hash : HashCommon.murmurHash3(hash ^ word), length);
    }

    private long withLength(long hash, int length) {
        long key = hash ^ (length * (secret | 1));
        return length == 0 ? NO_KEY : key == NO_KEY ? 1 : key;
    }
}
