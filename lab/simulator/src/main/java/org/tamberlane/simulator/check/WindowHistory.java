package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.state.BrokerLease;

/** The win windows that have been in force on one shard, and the most that each lease held under each. */
final class WindowHistory {
    /** The permits of a window run out within 5 s of its end, and ledger time moves in steps of up to 1 s. */
    private static final long MARGIN_MILLIS = 6_000;

    private record Holding(long lease, String campaign) {}

    private static final class Span {
        final long windowMillis;
        final long fromMillis;
        long untilMillis = Long.MAX_VALUE;

        /** The most since the window ended, through the margin. */
        final Map<Holding, Long> heldNanoUsd = new HashMap<>();

        Span(long windowMillis, long fromMillis) {
            this.windowMillis = windowMillis;
            this.fromMillis = fromMillis;
        }
    }

    private final Map<String, Long> windowsInFiles = new HashMap<>();
    private final List<Span> spans = new ArrayList<>();
    private long lastSeenMillis;

    /** A window may be in force once most replicas' files have it, if only for part of one entry. */
    void reported(TimeCommand.WallTime report) {
        BooksSettings settings = report.settings();
        if (settings == null) {
            return;
        }
        long windowMillis = settings.winWindowMillis();
        windowsInFiles.put(report.replica(), windowMillis);
        if (Collections.frequency(windowsInFiles.values(), windowMillis)
                        > report.members().size() / 2
                && spans.stream()
                        .noneMatch(span -> span.windowMillis == windowMillis && span.untilMillis == Long.MAX_VALUE)) {
            spans.add(new Span(windowMillis, lastSeenMillis));
        }
    }

    /** Call it after each entry. */
    void observe(Iterable<BrokerLease> leases, long ledgerMillis, long windowInForceMillis) {
        for (Span span : spans) {
            if (span.untilMillis == Long.MAX_VALUE && span.windowMillis != windowInForceMillis) {
                span.untilMillis = ledgerMillis + MARGIN_MILLIS;
            }
            if (span.untilMillis != Long.MAX_VALUE && lastSeenMillis <= span.untilMillis) {
                for (BrokerLease lease : leases) {
                    ReturnChecks.heldByCampaign(lease)
                            .forEach((campaign, held) ->
                                    span.heldNanoUsd.merge(new Holding(lease.id(), campaign), held, Math::max));
                }
            }
        }
        lastSeenMillis = ledgerMillis;
    }

    long longestMillis() {
        return spans.stream().mapToLong(span -> span.windowMillis).max().orElse(0);
    }

    /** How much of a campaign's money an expired lease had under windows that have not passed by this time. */
    long waitingNanoUsd(BrokerLease lease, String campaign, long byMillis) {
        long nanoUsd = 0;
        for (Span span : spans) {
            long lastMillis = Math.min(lease.renewedMillis(), span.untilMillis);
            if (span.fromMillis <= lastMillis && lastMillis + span.windowMillis >= byMillis) {
                if (span.untilMillis == Long.MAX_VALUE) {
                    return Long.MAX_VALUE;
                }
                nanoUsd += span.heldNanoUsd.getOrDefault(new Holding(lease.id(), campaign), 0L);
            }
        }
        return nanoUsd;
    }
}
