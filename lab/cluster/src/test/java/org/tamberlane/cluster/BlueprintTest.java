package org.tamberlane.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.cluster.relay.Cut;
import org.tamberlane.cluster.relay.Route;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Ports;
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
        assertThat(Plan.read(dir).routes())
                .extracting(Route::roundTripMillis)
                .containsOnly(0, 70, 86, 102, 118, 134, 150);
        for (LedgerConfig from : fleet.ledgers()) {
            for (LedgerConfig to : fleet.ledgers()) {
                for (Address address : new Address[] {to.raftAddress(), to.linkAddress()}) {
                    assertThat(fleet.route(from, address).equals(address)).isEqualTo(from.equals(to));
                }
            }
        }
    }

    @Test
    void cutsByNodeRoleOrRegion() throws IOException {
        ClusterFile cluster =
                Blueprint.write(dir, ClusterSpec.builder().regions(2).build());
        Cuts cuts = new Cuts(cluster);

        assertThat(cuts.between("us-east-ledger-1", "broker", true))
                .containsOnly(
                        new Cut("us-east-ledger-1", "us-east-broker-1"),
                        new Cut("us-east-ledger-1", "us-west-broker-1"));
        assertThat(cuts.between("us-east-bidder-1,us-west-bidder-1", "us-west-broker-1", false))
                .hasSize(4)
                .contains(new Cut("us-west-broker-1", "us-east-bidder-1"));
        assertThat(cuts.between("us-east", "us-west", false)).isEqualTo(cuts.around("us-west"));
        assertThat(cuts.describe(cluster.node("us-west-bidder-1"), cuts.around("us-west")))
                .isEqualTo(", cut off");
        assertThatThrownBy(() -> cuts.between("brokers", "ledger", false)).hasMessageContaining("'brokers' is not");
    }

    @Test
    void onlyLookUpsStartOutsideTheRelay() throws IOException {
        ClusterFile cluster = Blueprint.write(
                dir, ClusterSpec.builder().regions(2).profiles(List.of()).build());
        var wiring = new Wiring(dir, new Ports());

        assertThat(wiring.links(cluster))
                .filteredOn(link -> !wiring.isLaid(link))
                .extracting(link -> link.from() + " to " + link.to().name())
                .containsExactly("us-east-bidder-1 to us-east-profiles-1", "us-west-bidder-1 to us-west-profiles-1");
    }

    @Test
    void aLedgerNodeThatIsListedByHandIsNotCutUntilItsLinksAreLaid() throws IOException {
        ClusterFile founded =
                Blueprint.write(dir, ClusterSpec.builder().regions(2).build());
        Path file = dir.resolve(Blueprint.FLEET_FILE);
        String entry = "- {name: added, region: us-west, host: 127.0.0.1, http_port: 1, link_port: 2, raft_port: 3}";
        Files.writeString(file, Files.readString(file).replace("\nbrokers:", "\n" + entry + "\nbrokers:"));
        List<ClusterFile.Node> nodes = new ArrayList<>(founded.nodes());
        nodes.add(new ClusterFile.Node("added", "ledger", "us-west", 0, "", "", "", null, null));
        ClusterFile cluster = founded.withNodes(nodes);
        cluster.write(dir);
        assertThatThrownBy(() -> LocalCluster.open(dir).partition("us-west")).hasMessageContaining("past the relay");

        var wiring = new Wiring(dir, new Ports());
        wiring.layNewLedgers(cluster, List.of("added"));
        wiring.save(() -> {});

        var laid = new Wiring(dir, new Ports());
        assertThat(laid.links(cluster))
                .allMatch(laid::isLaid)
                .noneMatch(link -> link.target().port() <= 3);
        assertThat(Plan.read(dir).routes()).hasSameSizeAs(laid.links(cluster));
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
