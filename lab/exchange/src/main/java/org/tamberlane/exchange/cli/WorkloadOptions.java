package org.tamberlane.exchange.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.workload.WorkloadSpec;
import picocli.CommandLine.Option;

/** The options that choose a workload, as a picocli mixin. */
public final class WorkloadOptions {
    @Option(names = "--workload", paramLabel = "FILE", description = "A JSON file that changes the default workload.")
    private @Nullable Path file;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds campaigns, requests and auctions. Default: 1")
    private @Nullable Long seed;

    @Option(names = "--campaigns", paramLabel = "N", description = "Default: 40000")
    private @Nullable Integer campaigns;

    @Option(names = "--win-share", paramLabel = "SHARE", description = "The share of bids that win. Default: 0.055")
    private @Nullable Double winShare;

    @Option(names = "--bid-on-everything", description = "Adds campaigns that match every request.")
    private boolean bidOnEverything;

    public WorkloadSpec spec() {
        try {
            WorkloadSpec spec = file == null ? WorkloadSpec.standard(1) : WorkloadSpec.read(file);
            spec = seed == null ? spec : spec.with("seed", seed);
            spec = campaigns == null ? spec : spec.with("campaigns", campaigns);
            spec = winShare == null ? spec : spec.with("win_share", winShare);
            return bidOnEverything ? spec.with("bid_on_everything", true) : spec;
        } catch (IOException e) {
            throw new UserError("cannot read --workload: " + e.getMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }
}
