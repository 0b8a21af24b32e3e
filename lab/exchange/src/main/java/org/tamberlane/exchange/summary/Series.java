package org.tamberlane.exchange.summary;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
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

    public static Series read(Path record, Part part) throws IOException {
        var series = new Series();
        var recording = new Recording(record, List.of(part));
        var workload = new Workload(part.workload());
        for (int lane = 0; lane < part.lanes(); lane++) {
            try (EventReader reader = recording.read(part, lane)) {
                for (Event event = reader.next(); event != null; event = reader.next()) {
                    Tally second =
                            series.second((int) Math.max(0, (event.dueMicros() - part.startMicros()) / 1_000_000));
                    switch (event) {
                        case Answer answer -> second.add(answer, isOnTime(answer, workload));
                        case Notice notice -> second.add(notice);
                    }
                }
            }
        }
        return series;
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
