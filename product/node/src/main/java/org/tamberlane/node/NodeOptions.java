package org.tamberlane.node;

import java.io.IOException;
import java.nio.file.Files;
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
    /** The JDK's way to it needs the name to resolve, which a new container's may not yet. */
    private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");

    @Option(names = "--config", paramLabel = "FILE", description = "The fleet file.")
    private @Nullable Path configFile;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "This node's name. Default: the host's name, up to its first dot.")
    private @Nullable String name;

    public Path configFile() {
        if (configFile == null) {
            throw new UserError("--config FILE is required");
        }
        return configFile;
    }

    public String name() {
        if (name != null) {
            return name;
        }
        try {
            return Files.readString(HOST_NAME).strip().split("\\.", -1)[0];
        } catch (IOException e) {
            throw new UserError("--name NAME is required, as this host's name can't be read", e);
        }
    }

    public FleetConfig readConfig() {
        return FleetConfig.read(configFile());
    }
}
