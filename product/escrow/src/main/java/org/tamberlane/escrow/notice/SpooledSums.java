package org.tamberlane.escrow.notice;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;

/**
 * What the wins that only the disk has have reserved. Changes take effect on the {@link SpoolDisk#counter counter}, so a
 * count sees just those that were made before it began.
 */
final class SpooledSums {
    private final Map<Long, Map<AccountId, Long>> byTaker = new LinkedHashMap<>();
    private final Executor counter;

    SpooledSums(Executor counter) {
        this.counter = counter;
    }

    void add(List<Notice> wins) {
        counter.execute(() -> {
            for (Notice win : wins) {
                sumsOf(win).merge(AccountId.of(win.bid()), win.bid().reservedNanoUsd(), Claim::sum);
            }
        });
    }

    /** Each must have been added, or others' money would go unclaimed. */
    void remove(List<Notice> wins) {
        counter.execute(() -> {
            for (Notice win : wins) {
                long nanoUsd = win.bid().reservedNanoUsd();
                sumsOf(win).computeIfPresent(AccountId.of(win.bid()), (_, sum) -> sum > nanoUsd ? sum - nanoUsd : null);
            }
        });
    }

    void clear() {
        counter.execute(byTaker::clear);
    }

    /** Call it on the counter. */
    void countInto(DueWins due) {
        byTaker.forEach(due::count);
    }

    private Map<AccountId, Long> sumsOf(Notice win) {
        return byTaker.computeIfAbsent(win.takenBy().taker(), _ -> new HashMap<>());
    }
}
