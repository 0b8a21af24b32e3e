package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Each campaign's {@link CampaignResults}. Changing one waits for several cache lines, and only a leader reads them. So
 * events queue for each block of campaigns, and are applied in order when the queue is full or the block is read.
 */
final class ResultsTable {
    private static final int BLOCK_CAMPAIGNS = 256;
    private static final int MOST_EVENTS = 1_024;

    // An event's cells. The first has its campaign's place in the block, its kind, its exchange and its bid's age.
    private static final int STAMP = 1;
    private static final int RESERVED = 2;
    private static final int OWED = 3;
    private static final int CELLS = 4;

    private static final int BID = 0;
    private static final int WON = 1;
    private static final int LOST = 2;

    private final ByCampaign<CampaignResults> results = new ByCampaign<>();
    private final Supplier<CampaignResults> blank;
    private long[][] queues = {};
    private int[] lengths = {};

    ResultsTable(Supplier<CampaignResults> blank) {
        this.blank = blank;
    }

    void bid(int campaign, int exchange, long stampMillis, long nanoUsd, long nowMillis) {
        queue(campaign, BID, exchange, stampMillis, nanoUsd, 0, nowMillis);
    }

    void won(int campaign, int exchange, long stampMillis, long reservedNanoUsd, long owedNanoUsd, long nowMillis) {
        queue(campaign, WON, exchange, stampMillis, reservedNanoUsd, owedNanoUsd, nowMillis);
    }

    void lost(int campaign, long stampMillis, long reservedNanoUsd, long nowMillis) {
        queue(campaign, LOST, 0, stampMillis, reservedNanoUsd, 0, nowMillis);
    }

    @Nullable
    CampaignResults get(int campaign) {
        if (campaign / BLOCK_CAMPAIGNS < lengths.length) {
            apply(campaign / BLOCK_CAMPAIGNS);
        }
        return results.get(campaign);
    }

    void clear() {
        results.clear();
        Arrays.fill(lengths, 0);
    }

    private void queue(
            int campaign, int kind, int exchange, long stampMillis, long reserved, long owed, long nowMillis) {
        int block = campaign / BLOCK_CAMPAIGNS;
        if (block >= lengths.length) {
            queues = Arrays.copyOf(queues, block + 1);
            Arrays.fill(queues, lengths.length, block + 1, LongArrays.EMPTY_ARRAY);
            lengths = Arrays.copyOf(lengths, block + 1);
        }
        int at = lengths[block];
        if (at + CELLS > queues[block].length) {
            queues[block] = Arrays.copyOf(queues[block], Math.max(CELLS, 2 * at));
        }
        long[] queue = queues[block];
        queue[at] =
                (campaign % BLOCK_CAMPAIGNS) | (kind << 8) | ((exchange + 1) << 16) | ((nowMillis - stampMillis) << 32);
        queue[at + STAMP] = stampMillis;
        queue[at + RESERVED] = reserved;
        queue[at + OWED] = owed;
        lengths[block] += CELLS;
        if (lengths[block] == MOST_EVENTS * CELLS) {
            apply(block);
        }
    }

    private void apply(int block) {
        for (int at = 0; at < lengths[block]; at += CELLS) {
            apply(block, queues[block], at);
        }
        lengths[block] = 0;
    }

    private void apply(int block, long[] queue, int at) {
        int head = (int) queue[at];
        int campaign = block * BLOCK_CAMPAIGNS + head % BLOCK_CAMPAIGNS;
        int exchange = (head >> 16) - 1;
        long stampMillis = queue[at + STAMP];
        long thenMillis = stampMillis + (queue[at] >> 32);
        CampaignResults own = results.get(campaign);
        if (own == null) {
            own = blank.get();
            results.put(campaign, own);
        }
        switch ((byte) (head >> 8)) {
            case BID -> own.bid(exchange, stampMillis, queue[at + RESERVED], thenMillis);
            case WON -> own.won(exchange, stampMillis, queue[at + RESERVED], queue[at + OWED], thenMillis);
            default -> own.lost(stampMillis, queue[at + RESERVED], thenMillis);
        }
    }
}
