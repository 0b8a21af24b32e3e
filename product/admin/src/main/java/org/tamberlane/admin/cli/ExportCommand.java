package org.tamberlane.admin.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Writes campaigns to standard output, in a form that import takes back.")
final class ExportCommand extends AdminCommand {
    @Option(names = "--format", paramLabel = "FORMAT", description = "jsonl (the default) or csv.")
    private String format = "jsonl";

    @Option(names = "--advertiser", paramLabel = "NAME", description = "Only this advertiser's campaigns.")
    private @Nullable String advertiser;

    @Option(names = "--status", paramLabel = "STATUS", description = "Only those that are active, paused or archived.")
    private @Nullable String status;

    @Option(names = "--flagged", description = "Only those that have warnings, with the warnings.")
    private boolean flagged;

    @Override
    protected void run(AdminClient client) throws InterruptedException {
        client.print(AdminClient.path(
                "/v1/campaigns",
                "format",
                format,
                "advertiser",
                advertiser,
                "status",
                status,
                "flagged",
                flagged ? true : null));
    }
}
