package org.tamberlane.node;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine.Option;

/**
 * {@code --config} and {@code --name}, as a picocli mixin. They are checked on use rather than by picocli, which would
 * also demand them before each subcommand.
 */
public final class NodeOptions {
    @Option(names = "--config", paramLabel = "FILE", description = "The fleet file.")
    private @Nullable Path configFile;

    @Option(names = "--name", paramLabel = "NAME", description = "This node's name.")
    private @Nullable String name;

    public Path configFile() {
        if (configFile == null) {
            throw new UserError("--config FILE is required");
        }
        return configFile;
    }

    public String name() {
        if (name == null) {
            throw new UserError("--name NAME is required");
        }
        return name;
    }

    public FleetConfig readConfig() {
        return FleetConfig.read(configFile());
    }
}
