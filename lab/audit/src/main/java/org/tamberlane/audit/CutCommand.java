package org.tamberlane.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.witness.Witness;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.campaigns.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cut",
        description =
                "Cuts a campaign's daily budget during a load test, and records the cut and its money's return for the audit.")
public final class CutCommand implements Subcommand, Callable<Integer> {
    @Parameters(paramLabel = "CAMPAIGN")
    private String campaign;

    @Option(names = "--record", paramLabel = "PATH", required = true, description = "The record's folder.")
    private Path record;

    @Option(names = "--to", paramLabel = "DOLLARS", description = "The new budget, in whole dollars. Default: 0")
    private int dollars;

    @Option(names = "--at", paramLabel = "TIME", description = "Waits until then (RFC 3339, UTC).")
    private @Nullable Instant at;

    @Option(
            names = "--watch",
            paramLabel = "D",
            defaultValue = "345s",
            description = "How long to read the campaign's spend after the cut. Default: ${DEFAULT-VALUE}")
    private Duration watch;

    @Mixin
    private AdminOptions adminOptions;

    @Override
    public Integer call() throws InterruptedException {
        var admin = new AdminApi(AdminClient.of(adminOptions));
        try (var witness = new Witness(admin, record)) {
            // A wrong id fails now, and the cut's time does not include loading the client.
            var _ = admin.spend(campaign);
            if (at != null) {
                Thread.sleep(Duration.between(Instant.now(), at));
            }
            witness.setBudget(campaign, dollars * 1_000_000_000L);
            Thread.sleep(watch);
            return 0;
        } catch (IOException failure) {
            throw new UserError("cannot cut " + campaign + ": " + failure.getMessage(), failure);
        }
    }
}
