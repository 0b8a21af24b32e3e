package org.tamberlane.bench.outage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.audit.record.Caps;
import org.tamberlane.audit.record.GapFinder;
import org.tamberlane.audit.record.RecordFolder;
import org.tamberlane.audit.summary.Gaps.Gap;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;

/** What one run's record shows of the {@link Sentinels}. Times are nanoseconds since the epoch, and results seconds. */
public record Seen(List<Gap> gaps, List<Long> victimBids) {
    public static Seen read(Path record, Part part) throws IOException {
        RecordFolder all = RecordFolder.open(record);
        var run = new Recording(record, List.of(part));
        List<Gap> gaps = GapFinder.find(new RecordFolder(
                        run,
                        all.campaignsById(),
                        all.priceRulesById(),
                        all.chargedByCampaign(),
                        all.events(),
                        new Caps()))
                .all()
                .stream()
                .filter(gap -> gap.campaign().startsWith(Sentinels.PREFIX))
                .toList();
        List<Long> victimBids = new ArrayList<>();
        run.replay((_, event) -> {
            if (event instanceof Answer answer
                    && answer.bids().stream().anyMatch(bid -> bid.campaign().equals(Sentinels.VICTIM))) {
                victimBids.add(answer.sentMicros() * 1000);
            }
        });
        return new Seen(gaps, victimBids);
    }

    /** The longest gap that touches this time, outside one region. */
    public double longestGap(long from, long to, String exceptRegion) {
        return touching(from, to)
                        .filter(gap -> !gap.region().equals(exceptRegion))
                        .mapToLong(Gap::nanos)
                        .max()
                        .orElse(0)
                / 1e9;
    }

    /** The longest that began in this time, in any region. */
    double longestNewGap(long from, long to) {
        return touching(from, to)
                        .filter(gap -> gap.from() > from)
                        .mapToLong(Gap::nanos)
                        .max()
                        .orElse(0)
                / 1e9;
    }

    /** How long after {@code from} the last gap of 0.25 s ended. */
    double backAfter(long from, long to) {
        return touching(from, to)
                        .filter(gap -> gap.nanos() >= 250_000_000)
                        .mapToLong(gap -> gap.to() - from)
                        .max()
                        .orElse(0)
                / 1e9;
    }

    /** Not a number if the victim was not bidding just before, as the cut then shows nothing. */
    double lastBidAfter(long from, long to) {
        return victimBids.stream()
                .filter(sent -> sent > from - 250_000_000 && sent < to)
                .mapToDouble(sent -> Math.max(0, sent - from) / 1e9)
                .max()
                .orElse(Double.NaN);
    }

    private Stream<Gap> touching(long from, long to) {
        return gaps.stream().filter(gap -> gap.to() >= from && gap.from() <= to);
    }
}
