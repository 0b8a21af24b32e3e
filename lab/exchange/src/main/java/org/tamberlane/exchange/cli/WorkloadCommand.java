package org.tamberlane.exchange.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.tamberlane.command.Subcommand;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.campaigns.CampaignLines;
import org.tamberlane.exchange.net.Text;
import org.tamberlane.exchange.openrtb.RequestBody;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.workload.Arrivals;
import org.tamberlane.exchange.workload.Features;
import org.tamberlane.exchange.workload.Request;
import org.tamberlane.exchange.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tamberlane workload}, which gives the tools in {@code lab/measure} their inputs. */
@Command(name = "workload", hidden = true, description = "Writes a workload's campaigns and requests to files.")
public final class WorkloadCommand implements Subcommand, Callable<Integer> {
    /** The rate decides how far apart a session's requests lie. */
    private static final double REQUESTS_A_SECOND = 2_000;

    @Parameters(
            paramLabel = "DIR",
            description =
                    "Gets workload.json, campaigns.jsonl, and requests.tsv with an exchange's name and a body on each line.")
    private Path dir;

    @Option(names = "--requests", paramLabel = "N", required = true, description = "How many.")
    private int requests;

    @Option(names = "--request-bytes", paramLabel = "N", description = "Pads each to about this size.")
    private int requestBytes;

    @Option(
            names = "--features",
            description =
                    "Lets users come back, and also writes the models as NAME.csv, and each campaign's further fields in pricing.jsonl and caps.jsonl.")
    private boolean withFeatures;

    @Mixin
    private WorkloadOptions options;

    @Override
    public Integer call() throws IOException {
        var workload = new Workload(withFeatures ? Features.withUsers(options.spec()) : options.spec());
        Json.MAPPER.writeValue(dir.resolve("workload.json").toFile(), workload.spec());
        if (withFeatures) {
            write(new Features(workload));
        }
        Files.write(
                dir.resolve("campaigns.jsonl"),
                workload.campaigns().parallelStream()
                        .map(campaign -> CampaignLines.line(campaign).strip())
                        .toList());
        var arrivals = new Arrivals(workload.spec(), 0, OptionalInt.empty());
        var line = new Text();
        double micros = 0;
        try (Writer out = Files.newBufferedWriter(dir.resolve("requests.tsv"))) {
            for (int i = 0; i < requests; i++) {
                micros += arrivals.gapMicros(micros, REQUESTS_A_SECOND);
                Arrivals.Arrival arrival = arrivals.next((long) micros);
                Request request = workload.request(arrival.stream(), arrival.number());
                line.clear().add(request.finalLosses() ? Target.FINAL_LOSSES : Target.DEFAULT);
                RequestBody.write(
                        workload.spec().seed(),
                        "request-" + i,
                        request,
                        requestBytes,
                        "\"USD\"",
                        0,
                        workload.userId(request),
                        line.add("\t"));
                out.write(line.add("\n").toString());
            }
        }
        return 0;
    }

    private void write(Features features) throws IOException {
        for (Features.Model model : Features.MODELS) {
            Files.writeString(dir.resolve(model.name() + ".csv"), features.rows(model));
        }
        int campaigns = features.workload().spec().campaigns();
        Files.write(
                dir.resolve("pricing.jsonl"),
                IntStream.range(0, campaigns)
                        .mapToObj(i -> features.pricing(i).toString())
                        .toList());
        Files.write(
                dir.resolve("caps.jsonl"),
                IntStream.range(0, campaigns)
                        .mapToObj(i -> features.caps(i).toString())
                        .toList());
    }
}
