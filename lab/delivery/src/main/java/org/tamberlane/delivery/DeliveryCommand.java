package org.tamberlane.delivery;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.delivery.cases.Case;
import org.tamberlane.delivery.market.RivalPrices;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate-delivery",
        description = "Measures, on virtual time, how much a fleet spends against an ideal central counter.")
public final class DeliveryCommand implements Subcommand, Runnable {
    @Spec
    CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "CASE", description = "Any of: ${COMPLETION-CANDIDATES}.")
    List<Case> cases;

    @Option(names = "--bidders", defaultValue = "600", description = "At least 8. Default: ${DEFAULT-VALUE}.")
    int bidders;

    @Option(
            names = "--campaigns",
            defaultValue = "2000",
            description =
                    "For the cases that run a mix; 40,000 need about 30 GB with 600 bidders. Default: ${DEFAULT-VALUE}.")
    int campaigns;

    @Option(
            names = "--seconds",
            defaultValue = "1000",
            description =
                    "How long MIXED, FIELD, SCARCE, LOST_REGION, CROWDS, EDITS and COLD_START run. Default: ${DEFAULT-VALUE}.")
    int seconds;

    @Option(names = "--seed", defaultValue = "1")
    long seed;

    @Option(
            names = "--rate",
            defaultValue = Case.Size.USUAL_RATE,
            description = "Requests a second in the field workload. Default: ${DEFAULT-VALUE}.")
    double rate;

    @Option(
            names = "--set",
            paramLabel = "NAME=NUMBER",
            description = "Changes the field workload, as in --set field.crowd_share=0.2.")
    Map<String, Double> changes = new LinkedHashMap<>();

    @Option(
            names = "--rival-prices",
            paramLabel = "CSV",
            description =
                    "For LOWEST_COST and PRICE_SHOCKS: after a header, a row for each whole price from 0 up, with counts of the auctions that cleared at it. Default: invented prices.")
    @Nullable
    Path rivalPrices;

    @Override
    public void run() {
        if (bidders < 8 || bidders > 5_000 || campaigns < 20 || campaigns > 50_000) {
            throw new UserError("--bidders must be from 8 to 5,000, and --campaigns from 20 to 50,000");
        }
        if (seconds < 1 || !(rate >= 1 && rate <= 1_000_000)) {
            throw new UserError("--seconds must be at least 1, and --rate from 1 to 1,000,000");
        }
        var size = new Case.Size(bidders, campaigns, seconds, seed, rate, changes, rivals());
        try {
            var _ = size.field();
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
        PrintWriter out = spec.commandLine().getOut();
        for (Case each : cases) {
            out.println(each);
            each.run(size).byName().forEach((name, value) -> out.printf("%,14.2f  %s%n", value, name));
            out.flush();
        }
    }

    private RivalPrices rivals() {
        try {
            return rivalPrices == null ? RivalPrices.invented() : RivalPrices.read(rivalPrices);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            throw new UserError("cannot read prices from " + rivalPrices + ": " + e, e);
        }
    }
}
