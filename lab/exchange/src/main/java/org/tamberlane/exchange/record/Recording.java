package org.tamberlane.exchange.record;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import org.tamberlane.exchange.Json;

/**
 * A record: a folder with a header for each generator process and a file of events for each of its lanes. Records
 * merge by copying their files into one folder. Other files in it are ignored.
 *
 * <p>A lane holds each of its bids before that bid's notices, and all of them, so lanes can be audited apart.
 */
public record Recording(Path folder, List<Part> parts) {

    public static Recording open(Path folder) throws IOException {
        var parts = new ArrayList<Part>();
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> headers = Files.newDirectoryStream(folder, "part-*.json")) {
                for (Path header : headers) {
                    parts.add(Json.MAPPER.readValue(header.toFile(), Part.class));
                }
            }
        }
        if (parts.isEmpty()) {
            throw new IOException(folder + " holds no record; `tamberlane exchange --record` makes one");
        }
        parts.sort(Comparator.comparingInt(Part::generator));
        return new Recording(folder, List.copyOf(parts));
    }

    /** The lowest generator number that has no part in the folder yet. */
    public static int freeGenerator(Path folder) {
        int generator = 0;
        while (Files.exists(folder.resolve(Part.headerName(generator)))) {
            generator++;
        }
        return generator;
    }

    /** Adds a part to the folder, and returns a writer for each of its lanes. Never overwrites. */
    public static List<EventWriter> add(Path folder, Part part) throws IOException {
        Files.createDirectories(folder);
        Files.write(
                folder.resolve(Part.headerName(part.generator())),
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(part),
                StandardOpenOption.CREATE_NEW);
        var writers = new ArrayList<EventWriter>();
        for (int lane = 0; lane < part.lanes(); lane++) {
            writers.add(new EventWriter(folder.resolve(part.laneName(lane)), part));
        }
        return writers;
    }

    public EventReader read(Part part, int lane) throws IOException {
        return new EventReader(folder.resolve(part.laneName(lane)), part);
    }

    /** Hands over every event of every lane, by {@code endMicros} to within one turn of a generator's loop. */
    public void replay(BiConsumer<Part, Event> visitor) throws IOException {
        record Head(Event event, Part part, EventReader reader) {}
        var heads = new PriorityQueue<Head>(
                Comparator.comparingLong(head -> head.event().endMicros()));
        var readers = new ArrayList<EventReader>();
        try {
            for (Part part : parts) {
                for (int lane = 0; lane < part.lanes(); lane++) {
                    readers.add(read(part, lane));
                    Event first = readers.getLast().next();
                    if (first != null) {
                        heads.add(new Head(first, part, readers.getLast()));
                    }
                }
            }
            for (Head head = heads.poll(); head != null; head = heads.poll()) {
                visitor.accept(head.part(), head.event());
                Event next = head.reader().next();
                if (next != null) {
                    heads.add(new Head(next, head.part(), head.reader()));
                }
            }
        } finally {
            for (EventReader reader : readers) {
                reader.close();
            }
        }
    }
}
