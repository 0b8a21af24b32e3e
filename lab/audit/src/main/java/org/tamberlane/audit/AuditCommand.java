package org.tamberlane.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.admin.FleetNode;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.witness.Event;
import org.tamberlane.audit.witness.ToldEvents;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.exchange.record.Recording;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "audit",
        description =
                "Checks an exchange's record and the ledger against each promise. Exits 1 if one was violated or is undecided.")
public final class AuditCommand implements Subcommand, Callable<Integer> {
    private static final Audit DEFAULTS = new Audit(Duration.ofSeconds(300), Duration.ofSeconds(10));

    @Spec
    private CommandSpec spec;

    @Mixin
    private AdminOptions admin;

    @Option(
            names = "--record",
            paramLabel = "PATH",
            required = true,
            arity = "1..*",
            description = "A record's folder, or a summary of one. Several are merged.")
    private List<Path> records;

    @Option(
            names = "--summarise",
            paramLabel = "FILE",
            description = "Write a small summary to FILE and judge nothing. Needs no cluster.")
    private @Nullable Path summaryFile;

    @Option(
            names = "--win-window",
            paramLabel = "DURATION",
            description = "The cluster's win window. Default: the local cluster's, else 300s.")
    private @Nullable Duration winWindow;

    @Option(
            names = "--fault",
            paramLabel = ToldEvents.FAULT_FORM,
            description = {
                "A fault during the run. KIND is kill, freeze, partition, full-disk, cut (with TARGET as A/B) or other. TARGET lists nodes, roles or regions.",
                "Times are RFC 3339 or seconds since 1970. TO is when it was mended, and is left out if it never was."
            })
    private List<String> faults = new ArrayList<>();

    @Option(
            names = "--edit",
            paramLabel = ToldEvents.EDIT_FORM,
            description =
                    "An edit during the run, by the attempt that was acknowledged. CAMPAIGN may be orders/ID or advertisers/ID. VALUE is a daily budget, or a status.")
    private List<String> edits = new ArrayList<>();

    @Option(
            names = "--bulk-edit",
            paramLabel = ToldEvents.EDIT_FORM,
            description = "As --edit, for a row of a bulk edit.")
    private List<String> bulkEdits = new ArrayList<>();

    @Override
    public Integer call() {
        try {
            if (summaryFile != null) {
                audit().summarise(records, Detail.COMPACT).write(summaryFile);
                return 0;
            }
            Audit audit = audit();
            var ledger = new AdminApi(AdminClient.of(admin));
            requireKnownTargets(ledger);
            Report report = audit.judge(records, ledger);
            report.print(spec.commandLine().getOut());
            return report.passed() ? 0 : 1;
        } catch (IOException failure) {
            throw new UserError("cannot audit: " + failure.getMessage());
        }
    }

    private Audit audit() {
        boolean local = !spec.commandLine().getParseResult().hasMatchedOption("--url")
                && Files.exists(admin.dir().path().resolve(ClusterFile.NAME));
        Audit audit = local ? Audit.of(admin.dir().read()) : DEFAULTS;
        List<Event> told = new ArrayList<>();
        faults.forEach(text -> told.add(ToldEvents.fault(text)));
        edits.forEach(text -> told.add(ToldEvents.edit(text, false)));
        bulkEdits.forEach(text -> told.add(ToldEvents.edit(text, true)));
        return new Audit(winWindow == null ? audit.winWindow() : winWindow, audit.lease(), told);
    }

    /** The ledger may have forgotten a bidder that is gone, so the records' bidders count too. */
    private void requireKnownTargets(AdminApi ledger) throws IOException {
        List<FleetNode> nodes = new ArrayList<>(ledger.nodes());
        for (Path record : records) {
            if (Files.isDirectory(record)) {
                Recording.open(record).parts().stream()
                        .flatMap(part -> part.bidders().stream())
                        .forEach(bidder -> nodes.add(new FleetNode(bidder.name(), "bidder", bidder.region())));
            }
        }
        faults.forEach(text -> ToldEvents.requireKnown(ToldEvents.fault(text), nodes));
    }
}
