package org.tamberlane.node;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.BidderTemplate;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;
import picocli.CommandLine.Option;

/** How one bidder differs from the fleet file's template, as a picocli mixin. */
public final class BidderOptions {
    @Option(names = "--region", paramLabel = "REGION", description = "Default: the region that its name starts with.")
    private @Nullable String region;

    @Option(names = "--listen", paramLabel = "ADDRESS", description = "Overrides bidders.listen.")
    private @Nullable String listen;

    @Option(names = "--http-port", paramLabel = "PORT", description = "Overrides bidders.http_port.")
    private @Nullable Integer httpPort;

    @Option(names = "--bid-port", paramLabel = "PORT", description = "Overrides bidders.bid_port.")
    private @Nullable Integer bidPort;

    @Option(names = "--threads", paramLabel = "N", description = "Overrides bidders.threads.")
    private @Nullable Integer threads;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "Default: its name, under the fleet's data_dir.")
    private @Nullable Path dataDir;

    public BidderConfig resolve(FleetConfig fleet, String name) {
        if (!name.matches(FleetConfig.NAME_FORM)) {
            throw new UserError("--name must be " + FleetConfig.NAME_RULE);
        }
        BidderTemplate template = fleet.bidders();
        int usualThreads = template.threads() > 0
                ? template.threads()
                : Runtime.getRuntime().availableProcessors();
        return new BidderConfig(
                name,
                region == null
                        ? regionByName(fleet, name)
                        : fleet.region(region).name(),
                Objects.requireNonNullElse(listen, template.listen()),
                override("--http-port", httpPort, 65_535, template.httpPort()),
                override("--bid-port", bidPort, 65_535, template.bidPort()),
                override("--threads", threads, 256, usualThreads),
                Objects.requireNonNullElse(dataDir, fleet.dataDir().resolve(name)));
    }

    private static int override(String option, @Nullable Integer given, int most, int fallback) {
        if (given != null && (given < 1 || given > most)) {
            throw new UserError(option + " must be from 1 to " + most);
        }
        return Objects.requireNonNullElse(given, fallback);
    }

    private static String regionByName(FleetConfig fleet, String name) {
        return fleet.regions().stream()
                .map(RegionConfig::name)
                .filter(region ->
                        name.startsWith(region + "-") || fleet.regions().size() == 1)
                .max(Comparator.comparingInt(String::length))
                .orElseThrow(
                        () -> new UserError("pass --region, or start the bidder's name with its region and a dash"));
    }
}
