package org.tamberlane.ledger.wins;

import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.books.WinRow;
import org.tamberlane.books.WinRows;
import org.tamberlane.books.leader.WinSearch;
import org.tamberlane.ledger.blocks.Block;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

/**
 * Searches a win log for bids, from the file that was being written when the oldest was made. It remembers which
 * minutes of stamps each file has, so that a later search reads only the files that can matter.
 */
public final class WinFinder implements WinSearch.Log {
    private static final Logger LOG = LoggerFactory.getLogger(WinFinder.class);
    private static final long MINUTE_MILLIS = 60_000;

    private record Contents(long endOffset, Set<Long> minutes) {}

    private final BlockLog winLog;
    private final NavigableMap<Long, Contents> contentsByStart = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, Long> firstRecordedMillisByStart = new ConcurrentSkipListMap<>();

    public WinFinder(BlockLog winLog) {
        this.winLog = winLog;
    }

    @Override
    public void start(WinSearch search) {
        Thread.ofPlatform().name("win-search").daemon().start(() -> {
            try {
                run(search);
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.error("Cannot search the win log, so wins forwarded past the horizon must wait: {}", e.toString());
                search.abandon();
            }
        });
    }

    private void run(WinSearch search) throws IOException, InterruptedException {
        Segments segments = winLog.segments();
        long firstOffset = segments.firstOffset();
        contentsByStart.headMap(firstOffset).clear();
        firstRecordedMillisByStart.headMap(firstOffset).clear();
        Set<Long> wanted =
                search.stampsMillis().mapToObj(stamp -> stamp / MINUTE_MILLIS).collect(Collectors.toSet());
        long earliestMillis = search.earliestMillis();
        long keptFromMillis = firstOffset == 0 ? 0 : Long.MAX_VALUE;
        NavigableMap<Long, Long> endByStart = new TreeMap<>();
        for (long end = winLog.endOffset(); end > firstOffset; ) {
            long start = segments.boundaryAtOrBefore(end - 1);
            if (start >= end) {
                throw new IOException("part of it has just expired");
            }
            endByStart.put(start, end);
            end = start;
            long recordedMillis = firstRecordedMillis(start);
            if (recordedMillis > 0) {
                keptFromMillis = Math.min(keptFromMillis, recordedMillis + 1);
                if (recordedMillis < earliestMillis) {
                    break;
                }
            }
        }
        for (var file : endByStart.entrySet()) {
            Contents known = contentsByStart.get(file.getKey());
            if (known == null || known.endOffset != file.getValue() || !Collections.disjoint(known.minutes, wanted)) {
                contentsByStart.put(file.getKey(), read(file.getKey(), file.getValue(), search));
            }
        }
        if (segments.firstOffset() != firstOffset) {
            throw new IOException("part of it has just expired");
        }
        search.finish(keptFromMillis);
    }

    /** Zero if the row does not say, or can't be read without help from another replica. */
    private long firstRecordedMillis(long offset) throws IOException {
        if (!firstRecordedMillisByStart.containsKey(offset)) {
            List<Block> blocks = winLog.segments().read(offset);
            if (!blocks.isEmpty()) {
                firstRecordedMillisByStart.put(
                        offset,
                        WinRows.read(blocks.getFirst().rows()).getFirst().ledgerMillis());
            }
        }
        return firstRecordedMillisByStart.getOrDefault(offset, 0L);
    }

    private Contents read(long start, long end, WinSearch search) throws IOException, InterruptedException {
        Set<Long> minutes = new HashSet<>();
        winLog.scan(start, end, block -> {
            for (WinRow row : WinRows.read(block.rows())) {
                minutes.add(row.bid().stampMillis() / MINUTE_MILLIS);
                search.offer(row);
            }
        });
        return new Contents(end, minutes);
    }
}
