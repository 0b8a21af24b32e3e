package org.tamberlane.exchange.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Option;

/** The options that choose a workload, as a picocli mixin. */
public final class WorkloadOptions {
    @Option(
            names = "--workload",
            paramLabel = "NAME|FILE",
            description = "default, field, or a JSON file that changes one of them.")
    private String workload = "default";

    @Option(names = "--seed", paramLabel = "N", description = "Seeds campaigns, requests and auctions. Default: 1")
    private @Nullable Long seed;

    @Option(names = "--campaigns", paramLabel = "N", description = "Default: 40000, or 2000 for field")
    private @Nullable Integer campaigns;

    @Option(names = "--win-share", paramLabel = "SHARE", description = "The share of bids that win. Default: 0.055")
    private @Nullable Double winShare;

    @Option(
            names = "--click-share",
            paramLabel = "SHARE",
            description = "The share of wins that are clicked, half of which convert. Default: 0")
    private @Nullable Double clickShare;

    @Option(names = "--bid-on-everything", description = "Adds campaigns that match every request.")
    private boolean bidOnEverything;

    public WorkloadSpec spec() {
        try {
            WorkloadSpec spec = switch (workload) {
                case "default" -> WorkloadSpec.standard(1);
                case "field" -> WorkloadSpec.field(1);
                default -> WorkloadSpec.read(Path.of(workload));
            };
            spec = seed == null ? spec : spec.with("seed", seed);
            spec = campaigns == null ? spec : spec.with("campaigns", campaigns);
            spec = winShare == null ? spec : spec.with("win_share", winShare);
            spec = clickShare == null ? spec : spec.with("click_share", clickShare);
            return bidOnEverything ? spec.with("bid_on_everything", true) : spec;
        } catch (IOException e) {
            throw new UserError("--workload must be default, field or a readable JSON file: " + e.getMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
