package org.tamberlane.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.AdminApi;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Subcommand;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.campaigns.AdminClient;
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

    @Override
    public Integer call() {
        try {
            if (summaryFile != null) {
                audit().summarise(records, Detail.COMPACT).write(summaryFile);
                return 0;
            }
            Report report = audit().judge(records, new AdminApi(AdminClient.of(admin)));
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
        return winWindow == null ? audit : new Audit(winWindow, audit.lease());
    }
}
