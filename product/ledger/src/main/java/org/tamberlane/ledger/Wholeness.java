package org.tamberlane.ledger;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.Readiness;
import org.tamberlane.node.web.WebRequest;

/** Says whether another node may be stopped, or lose its disk. A node that refills can be ready, so this is no check of {@code /readyz}. */
record Wholeness(Readiness readiness, List<HostedShard> shards) {
    static final String PATH = "/readyz/whole";

    void answer(WebRequest request) throws IOException {
        Stream<String> lacking = shards.stream()
                .filter(shard -> shard.lackingBytes() > 0)
                .map(shard ->
                        "shard-" + shard.books().shard() + ": this replica has yet to fetch all that its peers have");
        List<String> problems =
                Stream.concat(readiness.problems().stream(), lacking).toList();
        request.answerText(
                problems.isEmpty() ? 200 : 503, (problems.isEmpty() ? "whole" : String.join("\n", problems)) + "\n");
    }
}
