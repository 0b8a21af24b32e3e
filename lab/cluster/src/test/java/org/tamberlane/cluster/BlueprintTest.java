package org.tamberlane.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;

class BlueprintTest {
    @TempDir
    Path dir;

    @Test
    void spreadsFiveReplicasOverFourRegionsBehindRelays() throws IOException {
        ClusterFile cluster = Blueprint.write(dir, ClusterSpec.builder().build());
        FleetConfig fleet = FleetConfig.read(dir.resolve(Blueprint.FLEET_FILE));

        assertThat(cluster.nodes())
                .hasSize(13)
                .allMatch(node -> Path.of(node.dataDir()).startsWith(dir));
        assertThat(fleet.ledgers())
                .extracting(LedgerConfig::region)
                .containsExactly("us-east", "us-west", "eu-west", "ap-south", "us-east");
        assertThat(Plan.read(dir).routes()).extracting(Route::roundTripMillis).containsOnly(70, 86, 102, 118, 134, 150);
        for (String region : cluster.regions()) {
            for (LedgerConfig ledger : fleet.ledgers()) {
                for (Address address : new Address[] {ledger.raftAddress(), ledger.linkAddress()}) {
                    assertThat(fleet.route(region, address).equals(address)).isEqualTo(region.equals(ledger.region()));
                }
            }
        }
    }

    @Test
    void addsTheUsersExchangesWithKeysFromBesideTheirFile(@TempDir Path elsewhere) throws IOException {
        Files.writeString(elsewhere.resolve("adx.key"), "open&sesame\n");
        Path exchanges = Files.writeString(elsewhere.resolve("exchanges.json"), """
                [{"name": "adx", "key_files": ["adx.key"]}, {"name": "default", "seat": "s1"}]""");

        ClusterFile cluster = Blueprint.write(
                dir, ClusterSpec.builder().regions(1).exchanges(exchanges).build());

        var bidUrls = cluster.node("us-east-bidder-1").bidUrls();
        assertThat(bidUrls).containsOnlyKeys("adx", "default", "final-losses");
        assertThat(bidUrls.get("adx")).endsWith("/bid/adx?key=open%26sesame");
    }
}
