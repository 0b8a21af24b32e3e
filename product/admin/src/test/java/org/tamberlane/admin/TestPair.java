package org.tamberlane.admin;

import java.io.IOException;
import java.nio.file.Path;
import org.tamberlane.admin.shard.UnavailableException;

/** Two nodes that are in each other's fleet file. Their books are apart, which shows which of them took an edit. */
final class TestPair implements AutoCloseable {
    final TestApi first;
    final TestApi second;
    private final Path dir;
    private final String fleet;

    TestPair(Path dir) throws IOException {
        this.dir = dir;
        first = new TestApi(dir);
        second = new TestApi(dir);
        String ledgers = """
                ledgers: [{name: ledger, region: east, host: 127.0.0.1, http_port: %d, link_port: 1, raft_port: 2},
                          {name: second, region: east, host: 127.0.0.1, http_port: %d, link_port: 3, raft_port: 4}]""".formatted(first.uri("/").getPort(), second.uri("/").getPort());
        fleet = TestApi.FLEET.replaceFirst("ledgers: .*", ledgers);
        first.readFleet(dir, fleet);
        second.readFleet(dir, fleet);
    }

    /** As while a new fleet file has reached only the other node. */
    void changeFleetOf(TestApi node, String text, String replacement) throws IOException {
        node.readFleet(dir, fleet.replace(text, replacement));
    }

    void cutOffFirst() {
        first.shards.forEach(shard -> shard.beforeSubmit = _ -> {
            throw new UnavailableException("this node can't reach a majority of the replicas");
        });
    }

    @Override
    public void close() {
        first.close();
        second.close();
    }
}
