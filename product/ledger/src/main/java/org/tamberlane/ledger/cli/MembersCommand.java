package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.command.AdminOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "members", description = "Shows each shard's members and leader, as one ledger node sees them.")
public final class MembersCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException {
        JsonNode view = new AdminClient(options).getRows("/v1/ledger/members").getFirst();
        PrintWriter out = spec.commandLine().getOut();
        out.println("As " + view.path("node").asText() + " sees it:");
        for (JsonNode shard : view.path("shards")) {
            out.printf(
                    "shard %s, term %s: %s%n",
                    shard.path("shard"), shard.path("term"), shard.path("state").asText());
            for (JsonNode member : shard.path("members")) {
                boolean answers = member.equals(view.path("node"))
                        || view.path("reachable").valueStream().anyMatch(member::equals);
                String role = member.equals(shard.path("leader")) ? "leader" : "follower";
                out.printf("  %-24s %s%n", member.asText(), answers ? role : "unreachable");
            }
        }
        out.flush();
        return 0;
    }
}
