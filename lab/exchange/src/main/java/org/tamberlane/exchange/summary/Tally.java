package org.tamberlane.exchange.summary;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Bid;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.Notice;

/** Counts and latencies of the calls that fell due in some stretch of time. Latency counts from when a call was due. */
public final class Tally {
    private final Histogram answerMicros = new Histogram(2);
    private final Histogram winMicros = new Histogram(2);
    private final long[] counts = new long[Count.values().length];

    public enum Count {
        REQUESTS,
        /** 200 or 204 within {@code tmax} of when the request was due. */
        ON_TIME,
        /** 200 or 204, later than that. */
        LATE,
        NOT_SENT,
        /** Any other status, or none. */
        FAILED,
        REQUESTS_BID_ON,
        BIDS,
        WINS,
        WINS_ACKNOWLEDGED,
        REPEATS_ACKNOWLEDGED,
        LOSSES_SENT,
        /** Attempts to deliver a win that got no 204. */
        WIN_FAILURES
    }

    void add(Answer answer, boolean onTime) {
        increment(Count.REQUESTS);
        if (answer.status() != 200 && answer.status() != 204) {
            increment(answer.status() == Event.NOT_SENT ? Count.NOT_SENT : Count.FAILED);
            return;
        }
        increment(onTime ? Count.ON_TIME : Count.LATE);
        answerMicros.recordValue(Math.max(0, answer.endMicros() - answer.dueMicros()));
        if (!answer.bids().isEmpty()) {
            increment(Count.REQUESTS_BID_ON);
        }
        for (Bid bid : answer.bids()) {
            increment(Count.BIDS);
            if (bid.won()) {
                increment(Count.WINS);
            }
        }
    }

    void add(Notice notice) {
        if (notice.kind() == Notice.Kind.LOSS) {
            counts[Count.LOSSES_SENT.ordinal()] += notice.status() == Event.NOT_SENT ? 0 : 1;
        } else if (notice.status() != 204) {
            increment(Count.WIN_FAILURES);
        } else {
            increment(notice.kind() == Notice.Kind.WIN ? Count.WINS_ACKNOWLEDGED : Count.REPEATS_ACKNOWLEDGED);
            winMicros.recordValue(Math.max(0, notice.endMicros() - notice.dueMicros()));
        }
    }

    void add(Tally other) {
        answerMicros.add(other.answerMicros);
        winMicros.add(other.winMicros);
        Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    }

    public long get(Count count) {
        return counts[count.ordinal()];
    }

    public long sent() {
        return get(Count.REQUESTS) - get(Count.NOT_SENT);
    }

    /** 0 where the whole is. */
    public double share(Count part, Count whole) {
        return get(part) / (double) Math.max(1, get(whole));
    }

    /** The share of requests that got no answer in time, for whatever reason. */
    public double missedShare() {
        return (get(Count.REQUESTS) - get(Count.ON_TIME)) / (double) Math.max(1, get(Count.REQUESTS));
    }

    public double answerMillis(double percentile) {
        return answerMicros.getValueAtPercentile(percentile) / 1000.0;
    }

    public double winMillis(double percentile) {
        return winMicros.getValueAtPercentile(percentile) / 1000.0;
    }

    /** Every figure by its name in files. */
    public Map<String, Number> figures() {
        var figures = new LinkedHashMap<String, Number>();
        for (Count count : Count.values()) {
            figures.put(count.name().toLowerCase(Locale.ROOT), get(count));
        }
        figures.put("p50_ms", answerMillis(50));
        figures.put("p99_ms", answerMillis(99));
        figures.put("p999_ms", answerMillis(99.9));
        figures.put("max_ms", answerMillis(100));
        figures.put("win_p50_ms", winMillis(50));
        figures.put("win_p99_ms", winMillis(99));
        return figures;
    }

    public String latencies() {
        return String.format(
                Locale.ROOT,
                "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms",
                answerMillis(50),
                answerMillis(99),
                answerMillis(99.9));
    }

    private void increment(Count count) {
        counts[count.ordinal()]++;
    }
}
