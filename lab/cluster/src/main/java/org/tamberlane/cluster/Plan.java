package org.tamberlane.cluster;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.UserError;

/**
 * {@code DIR/plan.json}: what starting a cluster's processes takes, beyond its fleet file.
 *
 * @param options the options of {@code cluster up} that describe it
 */
record Plan(int version, Map<String, String> options, Map<String, Launch> launches, int relayPort, List<Route> routes) {
    static final int VERSION = 1;

    private static final String NAME = "plan.json";
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** What one node needs beyond {@code --config} and {@code --name}. */
    record Launch(List<String> arguments, String javaOptions) {}

    static Plan read(Path dir) {
        try {
            Plan plan = JSON.readValue(dir.resolve(NAME).toFile(), Plan.class);
            if (plan.version() != VERSION) {
                throw new UserError("the cluster in " + dir + " was made by another version of Tamberlane");
            }
            return plan;
        } catch (IOException e) {
            throw new UserError("cannot read " + dir.resolve(NAME), e);
        }
    }

    /** In one step, since another command may be reading it. */
    void write(Path dir) throws IOException {
        Path draft = dir.resolve(NAME + ".new");
        JSON.writerWithDefaultPrettyPrinter().writeValue(draft.toFile(), this);
        Files.move(draft, dir.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    }
}
