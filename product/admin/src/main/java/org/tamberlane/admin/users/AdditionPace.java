package org.tamberlane.admin.users;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.books.command.Members;

/**
 * Holds additions to the pace of the slowest store that is serving. The ledger takes them several times faster, and the campaigns
 * that block an audience do not bid where its additions are late.
 */
final class AdditionPace {
    /** With the pages under way, about one batch of the feed. */
    private static final int MOST_AHEAD = 6 * Members.MOST;

    private static final Duration POLL = Duration.ofMillis(10);

    private final Shard first;
    private final StoreBoard stores;

    /** A look reads the win log, so small calls share one. */
    private final AtomicInteger addedSinceLook = new AtomicInteger();

    AdditionPace(Shard first, StoreBoard stores) {
        this.first = first;
        this.stores = stores;
    }

    /** A store that stands still soon no longer counts as serving, which ends the wait. */
    void afterAdding(int users) throws IOException {
        if (addedSinceLook.addAndGet(users) < Members.MOST) {
            return;
        }
        addedSinceLook.set(0);
        var unstoredRows = new LongArrayList();
        long fromRow = stores.leastRow();
        if (fromRow != Long.MAX_VALUE) {
            first.scanWins(fromRow, (row, win) -> {
                if (win.isAddition()) {
                    unstoredRows.add(row);
                }
            });
        }
        int excess = unstoredRows.size() - MOST_AHEAD;
        while (excess > 0 && stores.leastRow() < unstoredRows.getLong(excess)) {
            UserShard.sleep(POLL);
        }
    }
}
