package org.tamberlane.exchange.summary;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.exchange.record.Answer;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.EventReader;
import org.tamberlane.exchange.record.Notice;
import org.tamberlane.exchange.record.Part;
import org.tamberlane.exchange.record.Recording;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;

/** One part of a record, second by second from its start. */
public final class Series {
    private final List<Tally> seconds = new ArrayList<>();

    private Series() {}

    /** Reads the lanes in parallel. */
    public static Series read(Path record, Part part) throws IOException {
        try {
            return IntStream.range(0, part.lanes())
                    .parallel()
                    .mapToObj(lane -> readLane(record, part, lane))
                    .reduce(Series::add)
                    .orElseThrow();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Where a part's series is kept. */
    public static Path file(Path record, Part part) {
        return record.resolve("seconds-" + part.generator() + ".csv");
    }

    public int length() {
        return seconds.size();
    }

    public Tally total() {
        return between(0, length());
    }

    public Tally between(int fromSecond, int toSecond) {
        var sum = new Tally();
        for (int second = fromSecond; second < Math.min(toSecond, length()); second++) {
            sum.add(seconds.get(second));
        }
        return sum;
    }

    /** A row for each second, with the further columns that {@code extra} gives for it. */
    public String csv(IntFunction<Map<String, Number>> extra) {
        var csv = new StringBuilder();
        for (int second = 0; second < length(); second++) {
            Map<String, Number> row = seconds.get(second).figures();
            row.putAll(extra.apply(second));
            if (second == 0) {
                csv.append("second,").append(String.join(",", row.keySet())).append('\n');
            }
            csv.append(row.values().stream().map(String::valueOf).collect(Collectors.joining(",", second + ",", "\n")));
        }
        return csv.toString();
    }

    private static Series readLane(Path record, Part part, int lane) {
        var series = new Series();
        var workload = new Workload(part.workload());
        try (EventReader reader = new Recording(record, List.of(part)).read(part, lane)) {
            for (Event event = reader.next(); event != null; event = reader.next()) {
                Tally second = series.second((int) Math.max(0, (event.dueMicros() - part.startMicros()) / 1_000_000));
                switch (event) {
                    case Answer answer -> second.add(answer, isOnTime(answer, workload));
                    case Notice notice -> second.add(notice);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return series;
    }

    private Series add(Series other) {
        for (int second = 0; second < other.length(); second++) {
            second(second).add(other.seconds.get(second));
        }
        return this;
    }

    private Tally second(int second) {
        while (seconds.size() <= second) {
            seconds.add(new Tally());
        }
        return seconds.get(second);
    }

    private static boolean isOnTime(Answer answer, Workload workload) {
        long micros = answer.endMicros() - answer.dueMicros();
        return micros <= Request.LEAST_TMAX_MILLIS * 1000L
                || micros <= workload.request(answer.stream(), answer.number()).tmaxMillis() * 1000L;
    }
}
