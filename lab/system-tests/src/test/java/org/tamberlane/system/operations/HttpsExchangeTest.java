package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.system.TestCluster;

class HttpsExchangeTest {
    private static final String SOME_WINS = "0 failed[\\s\\S]* [1-9][\\d,]* wins acknowledged";

    @Test
    void theExchangeBidsAndBillsOverHttpsWithGzipAndProtobuf() throws Exception {
        var spec = TestCluster.spec().regions(1).ledgers(1).statesGdpr().https(true);
        try (var cluster = TestCluster.up("https", spec)) {
            ClusterFile file = cluster.nodes().file();
            String record = "--record=" + cluster.nodes().dir().resolve("record");
            String load = "exchange --https --gzip --rate=300 --duration=4s --campaigns=500 --win-share=0.5 " + record;
            assertThat(cluster.succeed("cluster", "up")).contains("--cacert '" + file.caFile() + "' 'https://");

            assertThat(cluster.succeed((load + " --request-bytes=16000").split(" ")))
                    .containsPattern(SOME_WINS);

            assertThat(cluster.succeed((load + " --protobuf").split(" "))).containsPattern(SOME_WINS);

            String remote = load + " --no-admin --bid-url="
                    + file.withRole("bidder").getFirst().bidUrls().get("default");
            assertThat(run(remote + " --ca-file=" + file.caFile())).containsPattern(SOME_WINS);
            assertThat(cluster.succeed("audit", record)).containsPattern("Each win charged once +held");

            assertThat(run(remote)).contains("no TLS with 127.0.0.1", "--ca-file");
            assertThat(run(remote.replace("https:", "http:"))).contains("--https needs every --bid-url");
        }
    }

    private static String run(String line) throws Exception {
        return TestCluster.run(line.split(" ")).text();
    }
}
