package org.tamberlane.books.released;

import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** For a restore that was logged at format 6: up to what the backup's own bids are charged, though a budget is cut. */
public final class LimitsBeforeCut {
    public record Limits(long dailyNanoUsd, long totalNanoUsd) {
        Limits max(Limits other) {
            return new Limits(Math.max(dailyNanoUsd, other.dailyNanoUsd), Math.max(totalNanoUsd, other.totalNanoUsd));
        }
    }

    private final SortedMap<Integer, Limits> byCampaign = new TreeMap<>();

    public void note(int campaign, long dailyNanoUsd, long totalNanoUsd) {
        byCampaign.merge(campaign, new Limits(dailyNanoUsd, totalNanoUsd), Limits::max);
    }

    public @Nullable Limits of(int campaign) {
        return byCampaign.get(campaign);
    }

    public void clear() {
        byCampaign.clear();
    }

    public void write(WireWriter out) {
        out.list(
                byCampaign.entrySet(),
                (item, each) -> item.number(each.getKey())
                        .number(each.getValue().dailyNanoUsd)
                        .number(each.getValue().totalNanoUsd));
    }

    public void read(WireReader in) {
        for (int left = in.index(); left > 0; left--) {
            note(in.index(), in.amount(), in.amount());
        }
    }
}
