package org.tamberlane.ledger.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import org.tamberlane.admin.cli.AdminClient;
import org.tamberlane.admin.cli.AdminCommand;
import picocli.CommandLine.Command;

@Command(name = "members", description = "Shows each shard's members, leader and format, as one ledger node sees them.")
public final class MembersCommand extends AdminCommand {
    @Override
    protected void run(AdminClient client) throws InterruptedException {
        JsonNode view = client.getRows("/v1/ledger/members").getFirst();
        PrintWriter out = out();
        out.println("As " + view.path("node").asText() + " sees it:");
        if (view.has("leader_region")) {
            out.println(
                    "Leaders are preferred in " + view.path("leader_region").asText() + ", until `ledger lead --any`.");
        }
        for (JsonNode shard : view.path("shards")) {
            out.printf(
                    "shard %s, term %s: %s%n  format %s; this node knows up to %s%n",
                    shard.path("shard"),
                    shard.path("term"),
                    shard.path("state").asText(),
                    shard.path("format"),
                    view.path("newest_format"));
            out.printf(
                    "  time %s; the clocks show %s%n",
                    shard.path("time").asText("unknown"), shard.path("clocks").asText("no agreed time"));
            for (JsonNode member : shard.path("members")) {
                boolean answers = member.equals(view.path("node"))
                        || view.path("reachable").valueStream().anyMatch(member::equals);
                String role = member.equals(shard.path("leader")) ? "leader" : "follower";
                if (shard.path("refilling").valueStream().anyMatch(member::equals)) {
                    role += ", refilling or catching up";
                }
                out.printf("  %-24s %s%n", member.asText(), answers ? role : "unreachable");
            }
        }
    }
}
