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
        counter.execute(() -> WinSums.of(wins).forEach(this::raise));
    }

    void add(WinSums sums) {
        counter.execute(() -> sums.forEach(this::raise));
    }

    /** Each must have been added, or others' money would go unclaimed. */
    void remove(List<Notice> wins) {
        counter.execute(() -> WinSums.of(wins).forEach(this::lower));
    }

    void remove(WinSums sums) {
        counter.execute(() -> sums.forEach(this::lower));
    }

    void clear() {
        counter.execute(byTaker::clear);
    }

    /** Call it on the counter. */
    void countInto(DueWins due) {
        byTaker.forEach(due::count);
    }

    private void raise(WinSums.Owner owner, long nanoUsd) {
        sumsOf(owner).merge(owner.account(), nanoUsd, Claim::sum);
    }

    private void lower(WinSums.Owner owner, long nanoUsd) {
        sumsOf(owner).computeIfPresent(owner.account(), (_, sum) -> sum > nanoUsd ? sum - nanoUsd : null);
    }

    private Map<AccountId, Long> sumsOf(WinSums.Owner owner) {
        return byTaker.computeIfAbsent(owner.taker(), _ -> new HashMap<>());
    }
}
