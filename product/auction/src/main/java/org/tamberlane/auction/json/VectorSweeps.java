package org.tamberlane.auction.json;

import java.util.List;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sweeps on the processor's widest vectors. No branch here may depend on the bytes: one that a rare request took for the
 * first time would send the method back to the interpreter, where vectors are slow.
 *
 * <p>They avoid shorthands such as {@code or} and {@code add}, whose type profiles all widths share. A sweep that is compiled
 * before it has a profile of its own would take those, and box a vector for good.
 */
final class VectorSweeps implements Sweeps {
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > BLOCK ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);
    private static final int WIDTH = BYTES.length();
    private static final ByteVector INDEXES = ByteVector.zero(BYTES).addIndex(1);
    private static final ByteVector BRACE_BITS = ByteVector.broadcast(BYTES, BRACE_BIT);
    private static final ByteVector ZERO_DIGITS = ByteVector.broadcast(BYTES, (byte) '0');
    private static final ByteVector SECOND_HALF = INDEXES.or((byte) (WIDTH / 2));

    /** Holds each kind of white space in the lane that its lowest bits choose, and in the others what is never there. */
    private static final ByteVector WHITE_SPACE = INDEXES.add((byte) 1)
            .withLane(' ' % WIDTH, (byte) ' ')
            .withLane('\n', (byte) '\n')
            .withLane('\r', (byte) '\r')
            .withLane('\t', (byte) '\t');

    /** For each mask of eight bits, eight bytes: the indexes of those that are set. */
    private static final byte[] SET_BITS = new byte[256 * Byte.SIZE];

    static {
        for (int mask = 0; mask < 256; mask++) {
            for (int rest = mask, at = Byte.SIZE * mask; rest != 0; rest &= rest - 1) {
                SET_BITS[at++] = (byte) Integer.numberOfTrailingZeros(rest);
            }
        }
    }

    /** How many bytes it gathers at once. A whole block needs an instruction that not all wide vectors have. */
    private final int step;

    private VectorSweeps(int step) {
        this.step = step;
    }

    static List<Sweeps> slowestFirst() {
        var narrow = new VectorSweeps(Byte.SIZE);
        return WIDTH == BLOCK ? List.of(narrow, new VectorSweeps(BLOCK)) : List.of(narrow);
    }

    @Override
    public void maskBlocks(byte[] bytes, int from, int blocks, long[] masks) {
        for (int block = 0; block < blocks; block++) {
            long quotes = 0;
            long backslashes = 0;
            long controls = 0;
            long spaces = 0;
            for (int at = 0; at < BLOCK; at += WIDTH) {
                var some = ByteVector.fromArray(BYTES, bytes, from + BLOCK * block + at);
                quotes |= some.eq((byte) '"').toLong() << at;
                backslashes |= some.eq((byte) '\\').toLong() << at;
                controls |= some.compare(VectorOperators.ULT, (byte) ' ').toLong() << at;
                spaces |= some.selectFrom(WHITE_SPACE).eq(some).toLong() << at;
            }
            int first = BLOCK_MASKS * block;
            masks[first + QUOTES] = quotes;
            masks[first + BACKSLASHES] = backslashes;
            masks[first + CONTROLS] = controls;
            masks[first + SPACES] = spaces;
        }
    }

    @Override
    public void maskWindows(byte[] marks, int windows, long[] masks) {
        for (int window = 0; window < windows; window++) {
            int first = WINDOW_MASKS * window;
            for (int at = 0; at < BLOCK; at += WIDTH) {
                var some = ByteVector.fromArray(BYTES, marks, STRIDE * window + at);
                ByteVector asBraces = some.lanewise(VectorOperators.OR, BRACE_BITS);
                put(some.eq((byte) '"').toLong(), at, masks, first + QUOTES);
                put(some.eq((byte) ':').toLong(), at, masks, first + COLONS);
                put(some.eq((byte) ',').toLong(), at, masks, first + COMMAS);
                put(asBraces.eq((byte) '{').toLong(), at, masks, first + OPENINGS);
                put(asBraces.eq((byte) '}').toLong(), at, masks, first + CLOSINGS);
                put(some.eq(asBraces).toLong(), at, masks, first + BRACES);
                put(
                        some.lanewise(VectorOperators.SUB, ZERO_DIGITS)
                                .compare(VectorOperators.ULT, (byte) 10)
                                .toLong(),
                        at,
                        masks,
                        first + DIGITS);
                put(some.eq((byte) '0').toLong(), at, masks, first + ZEROS);
                put(some.eq((byte) '.').toLong(), at, masks, first + POINTS);
                put(some.eq((byte) '-').toLong(), at, masks, first + MINUSES);
            }
        }
    }

    @Override
    public void gather(byte[] bytes, int from, int blocks, long[] masks, byte[] marks, char[] places) {
        if (step == BLOCK) {
            gatherBlocks(bytes, from, blocks, masks, marks, places);
        } else {
            gatherWords(bytes, from, blocks, masks, marks, places);
        }
    }

    private static void gatherWords(byte[] bytes, int from, int blocks, long[] masks, byte[] marks, char[] places) {
        int count = OVERLAP;
        for (int at = 0; at < BLOCK * blocks; at += Byte.SIZE) {
            int kept = (int) (masks[BLOCK_MASKS * (at >>> 6) + KEPT] >>> at) & 0xff;
            var indexes = ByteVector.fromArray(ByteVector.SPECIES_64, SET_BITS, Byte.SIZE * kept);
            indexes.selectFrom(ByteVector.fromArray(ByteVector.SPECIES_64, bytes, from + at))
                    .intoArray(marks, count);
            ShortVector.broadcast(ShortVector.SPECIES_128, (short) at)
                    .lanewise(
                            VectorOperators.ADD, indexes.convertShape(VectorOperators.B2S, ShortVector.SPECIES_128, 0))
                    .intoCharArray(places, count);
            count += Integer.bitCount(kept);
        }
    }

    private static void gatherBlocks(byte[] bytes, int from, int blocks, long[] masks, byte[] marks, char[] places) {
        int count = OVERLAP;
        for (int block = 0; block < blocks; block++) {
            long kept = masks[BLOCK_MASKS * block + KEPT];
            VectorMask<Byte> mask = VectorMask.fromLong(BYTES, kept);
            ByteVector.fromArray(BYTES, bytes, from + BLOCK * block)
                    .compress(mask)
                    .intoArray(marks, count);
            ByteVector indexes = INDEXES.compress(mask);
            var start = ShortVector.broadcast(SHORTS, (short) (BLOCK * block));
            start.lanewise(VectorOperators.ADD, indexes.convertShape(VectorOperators.B2S, SHORTS, 0))
                    .intoCharArray(places, count);
            start.lanewise(
                            VectorOperators.ADD,
                            SECOND_HALF.selectFrom(indexes).convertShape(VectorOperators.B2S, SHORTS, 0))
                    .intoCharArray(places, count + BLOCK / 2);
            count += Long.bitCount(kept);
        }
    }

    private static void put(long bits, int at, long[] masks, int index) {
        masks[index] = at == 0 ? bits : masks[index] | bits << at;
    }
}
