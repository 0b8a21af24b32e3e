package org.tamberlane.books.command;

import java.time.Duration;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The settings that all nodes must agree on. They reach the books through the log, once a majority of the replicas has
 * them in its fleet file.
 *
 * @param winWindowMillis how long a bid's price is held for its win
 * @param horizonMillis how long repeats can be told apart; a win that first arrives later is refused
 * @param historyDays how long a day's spend and a change of budget are kept
 * @param shards how many the ledger has, which never changes; zero until a majority has said
 * @param winRetentionMillis how long the win log keeps a win; zero, for ever, until a majority has said
 */
public record BooksSettings(
        long winWindowMillis, long horizonMillis, int historyDays, int shards, long winRetentionMillis) {
    public static final BooksSettings DEFAULT = new BooksSettings(300_000, 3_600_000, 92);

    public BooksSettings {
        if (winWindowMillis <= 0 || horizonMillis < winWindowMillis || historyDays <= 0) {
            throw new IllegalArgumentException(
                    "the win window and the history must be above zero, and the horizon no shorter than the window");
        }
    }

    public BooksSettings(long winWindowMillis, long horizonMillis, int historyDays) {
        this(winWindowMillis, horizonMillis, historyDays, 0, 0);
    }

    public BooksSettings(Duration winWindow, Duration horizon) {
        this(winWindow, horizon, 0, Duration.ZERO);
    }

    public BooksSettings(Duration winWindow, Duration horizon, int shards, Duration winRetention) {
        this(winWindow.toMillis(), horizon.toMillis(), DEFAULT.historyDays, shards, winRetention.toMillis());
    }

    public static BooksSettings read(WireReader in) {
        return new BooksSettings(
                in.amount(), in.amount(), in.index(), in.more() ? in.index() : 0, in.more() ? in.amount() : 0);
    }

    public static void write(WireWriter out, BooksSettings settings) {
        out.number(settings.winWindowMillis).number(settings.horizonMillis).number(settings.historyDays);
        out.number(settings.shards).number(settings.winRetentionMillis);
    }
}
