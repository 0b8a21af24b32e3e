package org.tamberlane.exchange.record;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.tamberlane.exchange.Json;

/**
 * An answer whose bids came more than {@code tmax} after the request may have left, with what is needed to find its
 * packets. The times are those of its {@link Answer}, and the sizes are as on the wire.
 */
public record LateBid(
        List<String> bids,
        String bidderHost,
        int bidderPort,
        int generatorPort,
        int requestBytes,
        int answerBytes,
        int tmaxMillis,
        long dueMicros,
        long sentMicros,
        long writtenMicros,
        long answeredMicros) {

    /** It exists only if a bid was late. */
    public static Path fileOf(Path record, Part part) {
        return record.resolve("late-" + part.generator() + ".jsonl");
    }

    /** One write, so that lanes can share the file. */
    public void appendTo(Path file) {
        try {
            Files.writeString(file, Json.MAPPER.writeValueAsString(this) + "\n", CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
