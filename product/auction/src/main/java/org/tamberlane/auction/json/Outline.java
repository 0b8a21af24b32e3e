package org.tamberlane.auction.json;

import static org.tamberlane.auction.json.ByteClasses.BLOCK_BYTES;

import java.util.Arrays;

/**
 * Checks a whole document's syntax, and notes where its punctuation, brackets and escapes are. It works on masks with
 * a bit for each of 64 bytes, so only brackets, escapes and unusual literals cost a step of their own.
 */
final class Outline {
    static final int MAX_DEPTH = 64;

    private static final int DEPTH_BITS = 7;
    private static final int KEPT_ENTRIES = 1024;

    private final ByteClasses block = new ByteClasses();
    private byte[] bytes = {};
    private int origin;
    private int start;
    private int end;

    /** A bit for each colon, comma and closing bracket, and for the end. */
    private long[] delimiters = new long[KEPT_ENTRIES];
    /** For each bracket in turn, its distance from the start above the depth that follows it. */
    private int[] brackets = new int[KEPT_ENTRIES];
    /** The position of each escape in turn, and then the end. */
    private int[] escapes = new int[KEPT_ENTRIES];

    private int bracketCount;
    private int escapeCount;
    private int depth;
    /** A bit for each open level, set for objects, innermost lowest. */
    private long objects;

    private int literalStart;
    private int literalsCheckedTo;

    void scan(byte[] document, int offset, int from, int to) {
        reset(document, offset, from, to);
        // What each block hands to the next: all ones inside a string, and otherwise 1 for yes.
        long inString = 0;
        long inLiteral = 0;
        long afterSeparator = 1;
        long afterOpener = 0;
        long beforeName = 0;
        long afterName = 0;
        long escapedFirst = 0;
        ByteClasses block = this.block;
        for (int at = from; at < to; at += BLOCK_BYTES) {
            block.read(document, from, at, to);
            long quotes = block.quotes & ~escapedFirst;
            long starts = block.backslashes & ~escapedFirst;
            escapedFirst = 0;
            while (starts != 0) {
                long backslash = starts & -starts;
                noteEscape(at + Long.numberOfTrailingZeros(backslash));
                quotes &= ~(backslash << 1);
                starts &= ~(backslash * 3);
                escapedFirst = backslash >>> 63;
            }
            long strings = prefixXor(quotes) ^ inString;
            inString = strings >> 63;
            long outside = ~(strings | quotes);
            long openers = block.openers & outside;
            long closers = block.closers & outside;
            long colons = block.colons & outside;
            long commas = block.commas & outside;
            long separators = colons | commas;
            long punctuation = separators | openers | closers;
            long literals = outside & ~(punctuation | block.spaces);
            long literalStarts = literals & ~(literals << 1 | inLiteral);
            inLiteral = literals >>> 63;
            long stringStarts = quotes & strings;
            long tokens = punctuation | literalStarts | stringStarts;
            long filler = ~tokens;
            delimiters[(at - from) >>> 6] = separators | closers;

            long inObject = nest(at, openers | closers);

            long sum = (filler | separators) + separators + afterSeparator;
            afterSeparator = carry(separators, filler, sum);
            long wrong = sum & closers;
            long wantsValue = sum;
            sum = (filler | openers) + openers + afterOpener;
            afterOpener = carry(openers, filler, sum);
            wantsValue |= sum;
            wrong |= ~(wantsValue ^ separators) & ~closers;

            long leads = (openers | commas) & inObject;
            sum = (filler | leads) + leads + beforeName;
            beforeName = carry(leads, filler, sum);
            wrong |= sum & ~(stringStarts | closers);
            long names = sum & stringStarts;
            sum = (filler | names) + names + afterName;
            afterName = carry(names, filler, sum);
            wrong |= sum ^ colons;

            wrong = (wrong & tokens) | (block.controls & strings);
            if (wrong != 0) {
                throw malformedAt(at + Long.numberOfTrailingZeros(wrong));
            }
            long digits = block.digits & literals;
            long beforeDigits = digits >>> 1;
            long plainPoints = block.points & (digits + (digits & literalStarts)) & beforeDigits;
            long unusual = (literals & ~(digits | plainPoints))
                    | (literalStarts & block.zeros & (beforeDigits | Long.MIN_VALUE));
            for (; unusual != 0; unusual &= unusual - 1) {
                checkLiteral(at + Long.numberOfTrailingZeros(unusual));
            }
        }
        if ((inString | depth | afterSeparator) != 0) {
            throw malformedAt(to);
        }
        finish();
    }

    /** The first colon, comma or closing bracket at or after the position, or else the end. */
    int nextDelimiter(int from) {
        int at = from - start;
        int index = at >>> 6;
        long ahead = delimiters[index] >>> at | delimiters[index + 1] << 1 << ~at;
        return ahead != 0 ? from + Long.numberOfTrailingZeros(ahead) : farDelimiter(index + 1);
    }

    private int farDelimiter(int firstIndex) {
        int index = firstIndex;
        while (delimiters[index] == 0) {
            index++;
        }
        return start + index * BLOCK_BYTES + Long.numberOfTrailingZeros(delimiters[index]);
    }

    /** The number of the bracket that closes this one. Brackets are numbered from 0, in order. */
    int closerOf(int opener) {
        int inside = brackets[opener] & (1 << DEPTH_BITS) - 1;
        int bracket = opener + 1;
        while ((brackets[bracket] & (1 << DEPTH_BITS) - 1) >= inside) {
            bracket++;
        }
        return bracket;
    }

    int bracketPosition(int bracket) {
        return start + (brackets[bracket] >>> DEPTH_BITS);
    }

    /** Escapes are numbered from 0, in order, and the end counts as one more. */
    int escapePosition(int escape) {
        return escapes[escape];
    }

    MalformedRequest malformedAt(int at) {
        return new MalformedRequest(at >= end ? "the JSON ends too soon" : "not JSON at byte " + (at - origin));
    }

    private void reset(byte[] document, int offset, int from, int to) {
        bytes = document;
        origin = offset;
        start = from;
        end = to;
        int words = Math.max(KEPT_ENTRIES, (to - from) / BLOCK_BYTES + 2);
        if (delimiters.length != words || brackets.length + escapes.length > 2 * KEPT_ENTRIES) {
            delimiters = new long[words];
            brackets = new int[KEPT_ENTRIES];
            escapes = new int[KEPT_ENTRIES];
        }
        bracketCount = 0;
        escapeCount = 0;
        depth = 0;
        objects = 0;
        literalsCheckedTo = from;
    }

    private void finish() {
        int length = end - start;
        delimiters[length >>> 6] = (delimiters[length >>> 6] & (1L << length) - 1) | 1L << length;
        escapes[escapeCount] = end;
    }

    private void noteEscape(int backslash) {
        if (Escapes.length(bytes, backslash, end) == 0) {
            throw malformedAt(backslash);
        }
        escapes[escapeCount++] = backslash;
        if (escapeCount == escapes.length) {
            escapes = Arrays.copyOf(escapes, 2 * escapeCount);
        }
    }

    /** Follows a block's brackets. Returns the bytes after which the innermost container is an object. */
    private long nest(int blockStart, long blockBrackets) {
        if (bracketCount + BLOCK_BYTES > brackets.length) {
            brackets = Arrays.copyOf(brackets, 2 * brackets.length);
        }
        int count = bracketCount;
        int level = depth;
        long stack = objects;
        long inObject = -(stack & 1);
        for (long rest = blockBrackets; rest != 0; rest &= rest - 1) {
            int index = Long.numberOfTrailingZeros(rest);
            int bracket = bytes[blockStart + index];
            int opens = bracket >> 1 & 1;
            long curly = bracket >> 5 & 1;
            level += 2 * opens - 1;
            if (level < 0 || level > MAX_DEPTH || ((stack ^ curly) & (opens ^ 1)) != 0) {
                throw level > MAX_DEPTH
                        ? new MalformedRequest("the JSON is nested more than " + MAX_DEPTH + " deep")
                        : malformedAt(blockStart + index);
            }
            long popped = stack >>> 1;
            long next = popped ^ ((popped ^ (stack << 1 | curly)) & -opens);
            inObject ^= -((stack ^ next) & 1) << index;
            stack = next;
            brackets[count++] = (blockStart - start + index) << DEPTH_BITS | level;
        }
        bracketCount = count;
        depth = level;
        objects = stack;
        return inObject;
    }

    private void checkLiteral(int inside) {
        if (inside < literalsCheckedTo) {
            return;
        }
        int from = inside;
        while (from > start && isLiteralByte(bytes[from - 1])) {
            from--;
        }
        int to = Literals.after(bytes, from, end);
        if (to < 0 || (to < end && isLiteralByte(bytes[to]))) {
            throw malformedAt(to < 0 ? ~to : to);
        }
        literalsCheckedTo = to;
    }

    private static boolean isLiteralByte(int b) {
        return !(b == ',' || b == ':' || (b | 0x20) == '}' || (b | 0x20) == '{' || b == '"' || b == ' ' || b == '\n' || b == '\r' || b == '\t');
    }

    private static long carry(long marked, long filler, long sum) {
        return (marked | (filler & ~sum)) >>> 63;
    }

    private static long prefixXor(long bits) {
        long sum = bits ^ bits << 1;
        sum ^= sum << 2;
        sum ^= sum << 4;
        sum ^= sum << 8;
        sum ^= sum << 16;
        return sum ^ sum << 32;
    }
}
