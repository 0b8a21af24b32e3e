package org.tamberlane.exchange.record;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.tamberlane.exchange.Json;

/**
 * One attempt to report a click or a conversion. These are few, so each lane has them as JSON Lines beside its other events.
 *
 * @param ref empty for a click
 * @param valueNanoUsd the same in every attempt of a conversion, and different for each of a bid's
 * @param status as in {@link Event}
 */
public record Visit(String bidId, String campaign, String creative, String ref, long valueNanoUsd, int status) {
    private static final String NAME_END = ".visits.jsonl";

    /** The file for a lane's visits. */
    public static Path fileOf(Path record, Part part, int lane) {
        return record.resolve(part.laneName(lane) + NAME_END);
    }

    /** All that a record's folder has. A line that a killed generator left unfinished is passed over. */
    public static List<Visit> allIn(Path record) throws IOException {
        List<Visit> visits = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(record, "*" + NAME_END)) {
            for (Path file : files) {
                for (String line : Files.readAllLines(file)) {
                    if (line.endsWith("}")) {
                        visits.add(Json.MAPPER.readValue(line, Visit.class));
                    }
                }
            }
        }
        return visits;
    }
}
