package org.tamberlane.ledger.blocks;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.ledger.blocks.Copies.Range;

/**
 * Reads a long stretch of a log from all peers at once. Where a block starts is known only from the one before, so it
 * asks for ranges of bytes, and checks the blocks as it joins them. One thread uses it.
 */
final class ReadAhead implements AutoCloseable {
    static final int RANGE_BYTES = 1 << 20;

    private static final int MOST_RANGES = 48;
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final long LOOK_MILLIS = 10;

    /** A peer that lacks a range, has it damaged or is too slow is not asked for this long. */
    private static final Duration REST = Duration.ofSeconds(30);

    private static final byte[] NONE = {};

    private final Copies copies;
    private final Predicate<Block> isOurs;
    private final long until;
    private final ArrayDeque<Range> ranges = new ArrayDeque<>();
    private final Map<String, Long> restsUntilNanos = new HashMap<>();

    /** The start of the next block, as far as it has arrived, and the peers that sent it. */
    private byte[] begun = NONE;

    private final Set<String> senders = new HashSet<>();
    private long nextOffset = -1;
    private long askedUntil;

    ReadAhead(Copies copies, Predicate<Block> isOurs, long until) {
        this.copies = copies;
        this.isOurs = isOurs;
        this.until = until;
    }

    /** Sound blocks from {@code offset}, or none if no peer supplies them this way for now. */
    List<Block> from(long offset) throws InterruptedException {
        if (offset != nextOffset) {
            close();
            nextOffset = offset;
            askedUntil = offset;
        }
        for (Range range; (range = takeNext()) != null; ) {
            byte[] more = range.bytes().resultNow();
            byte[] bytes = ByteBuffer.allocate(begun.length + more.length)
                    .put(begun)
                    .put(more)
                    .array();
            senders.add(range.peer());
            List<Block> blocks =
                    Block.parse(bytes, offset).stream().takeWhile(isOurs).toList();
            if (!blocks.isEmpty()) {
                begun = Arrays.copyOfRange(bytes, blocks.getLast().rowsEnd(), bytes.length);
                senders.retainAll(Set.of(range.peer()));
                nextOffset = blocks.getLast().endOffset();
                return blocks;
            }
            if (!Block.isCutShort(bytes, offset)) {
                senders.forEach(this::rest);
                break;
            }
            begun = bytes;
        }
        close();
        return List.of();
    }

    @Override
    public void close() {
        ranges.forEach(range -> range.bytes().cancel(false));
        ranges.clear();
        senders.clear();
        begun = NONE;
        nextOffset = -1;
    }

    /** The next range, once some peer has sent all of it. */
    private @Nullable Range takeNext() throws InterruptedException {
        askForMore();
        while (!ranges.isEmpty()) {
            if (arrives(ranges.getFirst())) {
                return ranges.removeFirst();
            }
            Range failed = ranges.removeFirst();
            failed.bytes().cancel(false);
            rest(failed.peer());
            Optional<Range> again = copies.ask(failed.offset(), failed.length(), resting(), true);
            if (again.isEmpty()) {
                break;
            }
            ranges.addFirst(again.get());
        }
        return null;
    }

    private boolean arrives(Range range) throws InterruptedException {
        long limitNanos = System.nanoTime() + (resting().contains(range.peer()) ? 0 : PATIENCE.toNanos());
        do {
            try {
                return range.bytes().get(LOOK_MILLIS, TimeUnit.MILLISECONDS).length == range.length();
            } catch (ExecutionException _) {
                return false;
            } catch (TimeoutException _) {
                askForMore();
            }
        } while (System.nanoTime() - limitNanos < 0);
        return false;
    }

    private void askForMore() {
        while (ranges.size() < MOST_RANGES && askedUntil < until) {
            int length = (int) Math.min(RANGE_BYTES, until - askedUntil);
            Optional<Range> asked = copies.ask(askedUntil, length, resting(), ranges.isEmpty());
            if (asked.isEmpty()) {
                return;
            }
            ranges.add(asked.get());
            askedUntil += length;
        }
    }

    private void rest(String peer) {
        restsUntilNanos.put(peer, System.nanoTime() + REST.toNanos());
    }

    private Set<String> resting() {
        restsUntilNanos.values().removeIf(untilNanos -> System.nanoTime() - untilNanos >= 0);
        return restsUntilNanos.keySet();
    }
}
