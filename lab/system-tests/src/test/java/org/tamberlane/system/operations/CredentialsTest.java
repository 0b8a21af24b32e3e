package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.tamberlane.cluster.LocalCluster;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.exchange.campaigns.AdminClient;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.TlsFiles;
import org.tamberlane.node.config.Yaml;
import org.tamberlane.node.setup.Credentials;
import org.tamberlane.system.Http;
import org.tamberlane.system.TestCluster;

/** The runbook's rotations, and who is kept out, on one running cluster. */
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CredentialsTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final String CAMPAIGN = """
            {"id": "sale", "advertiser": "acme", "daily_budget": "5000", "pacing": "asap", "bid_cpm": "2", \
            "creatives": [{"id": "c", "type": "banner", "sizes": ["300x250"], "markup": "ad", "domain": "a.example"}]}
            """;
    private static final String REQUEST = """
            {"id": "1", "tmax": 1000, "imp": [{"id": "1", "banner": {"w": 300, "h": 250}}]}""";

    private static TestCluster cluster;
    private static LocalCluster nodes;
    private static List<ClusterFile.Node> bidders;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.up(
                "credentials", TestCluster.spec().regions(1).bidders(2).winWindow(Duration.ofMinutes(5)));
        nodes = cluster.nodes();
        bidders = nodes.file().withRole("bidder");
        AdminClient.of(nodes.file()).write("POST", "/v1/campaigns", CAMPAIGN);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void signingKeysRotateWithNoWinRefused() throws Exception {
        List<String> underOldKey = new ArrayList<>(List.of(winUrl()));
        editFleet(fleet ->
                fleet.withArray("/signing/keys").addObject().put("id", 2).put("file", "secrets/signing-2"));
        underOldKey.add(winUrl());
        editFleet(fleet -> fleet.withObject("/signing").put("sign_with", 2));
        for (ClusterFile.Node bidder : bidders) {
            TestCluster.await(
                    "the new key to sign",
                    PATIENCE,
                    () -> Http.get(bidder.url() + "/metrics")
                            .body()
                            .contains("tamberlane_bidder_signing_key{id=\"2\"} 1"));
        }
        String underNewKey = winUrl();
        for (String url : underOldKey) {
            assertThat(Http.get(url).statusCode()).isEqualTo(204);
        }

        Consumer<ObjectNode> removal = fleet -> fleet.withArray("/signing/keys").remove(0);
        assertThatThrownBy(() -> editFleet(removal)).hasMessageContaining("key 1 is missing");
        editFleet(removal, "1");
        assertThat(Http.get(underNewKey).statusCode()).isEqualTo(204);
        assertThat(Http.get(underOldKey.getFirst()).statusCode()).isIn(403, 503);
        TestCluster.await(
                "the ledger to drop the pin",
                PATIENCE,
                () -> Http.get(underOldKey.getFirst()).statusCode() == 403);
        assertThat(JSON.readTree(spendWith(nodes.file().adminToken()).body())
                        .path("wins")
                        .asInt())
                .isEqualTo(3);
    }

    @Test
    @Order(2)
    void anOldAndANewExchangeKeyOrAdminTokenOverlap() throws Exception {
        editFleet(fleet -> {
            fleet.withArray("/exchanges/0/key_files").add("secrets/exchange-next");
            fleet.withArray("/admin_tokens")
                    .addObject()
                    .put("name", "next")
                    .put("role", "read")
                    .put("file", "secrets/token-next");
        });
        String oldUrl = bidders.getFirst().bidUrls().get("default");
        String newUrl = oldUrl.replaceAll("key=.*", "key=" + secret("exchange-next"));
        assertThat(Http.post(oldUrl, REQUEST).statusCode()).isIn(200, 204);
        assertThat(Http.post(newUrl, REQUEST).statusCode()).isIn(200, 204);
        assertThat(spendWith(secret("admin-token")).statusCode()).isEqualTo(200);
        assertThat(spendWith(secret("token-next")).statusCode()).isEqualTo(200);

        editFleet(fleet -> {
            fleet.withArray("/exchanges/0/key_files").remove(0);
            fleet.withArray("/admin_tokens").remove(0);
        });
        assertThat(Http.post(oldUrl, REQUEST).statusCode()).isEqualTo(401);
        assertThat(Http.post(newUrl, REQUEST).statusCode()).isIn(200, 204);
        assertThat(spendWith(secret("admin-token")).statusCode()).isEqualTo(401);
        assertThat(spendWith(secret("token-next")).statusCode()).isEqualTo(200);
    }

    @Test
    @Order(3)
    void everyNodePortWantsThisFleetsCertificateForARoleThatUsesIt(@TempDir Path elsewhere) throws Exception {
        FleetConfig fleet = FleetConfig.read(nodes.fleetFile());
        FleetConfig other = FleetConfig.read(Files.copy(nodes.fleetFile(), elsewhere.resolve("fleet.yaml")));
        Credentials.createMissing(other);
        Path authority = fleet.tls().caFile();

        Map<Address, Set<Role>> admittedByPort = Map.of(
                fleet.ledgers().getFirst().raftAddress(), Set.of(Role.LEDGER),
                fleet.ledgers().getFirst().linkAddress(), Set.of(Role.LEDGER, Role.BROKER),
                fleet.brokers().getFirst().linkAddress(), Set.of(Role.BIDDER));
        Path secrets = nodes.dir().resolve("secrets");

        for (Address port : admittedByPort.keySet()) {
            SslContextBuilder noRole = SslContextBuilder.forClient()
                    .keyManager(
                            secrets.resolve("node.pem").toFile(),
                            secrets.resolve("node.key").toFile());
            List<SslContextBuilder> strangers = new ArrayList<>(List.of(SslContextBuilder.forClient(), noRole));
            for (Role role : fleet.roles()) {
                strangers.add(showing(other.tls(), role));
                if (admittedByPort.get(port).contains(role)) {
                    assertThat(firstByteFrom(port, showing(fleet.tls(), role), authority))
                            .isNotNegative();
                } else {
                    strangers.add(showing(fleet.tls(), role));
                }
            }
            for (SslContextBuilder stranger : strangers) {
                assertThatThrownBy(() -> firstByteFrom(port, stranger, authority))
                        .as("%s", port)
                        .isInstanceOfAny(SSLException.class, SocketException.class);
            }
        }
    }

    /** Last, so that the logs cover all of the above and a drain. */
    @Test
    @Order(4)
    void noSecretReachesALogOrAMetric() throws Exception {
        StringBuilder published = new StringBuilder();
        Http.post(bidders.getFirst().bidUrls().get("final-losses"), "{\"id\": ");
        for (ClusterFile.Node node : nodes.file().nodes()) {
            published.append(Http.get(node.url() + "/metrics").body());
        }
        nodes.down();
        for (ClusterFile.Node node : nodes.file().nodes()) {
            published.append(Files.readString(nodes.logOf(node.name())));
        }

        try (Stream<Path> files = Files.list(nodes.dir().resolve("secrets"))) {
            List<String> secretLines = new ArrayList<>();
            for (Path file :
                    files.filter(each -> !each.toString().endsWith(".pem")).toList()) {
                secretLines.addAll(Files.readAllLines(file));
            }
            assertThat(secretLines)
                    .hasSizeGreaterThan(10)
                    .noneMatch(line -> line.length() > 16 && published.indexOf(line) >= 0);
        }
    }

    /** Has the first bidder bid, and addresses the win to the second. */
    private static String winUrl() throws Exception {
        URI burl = URI.create(Http.awaitBid(bidders.getFirst().bidUrls().get("default"), REQUEST)
                .get("burl")
                .asText()
                .replace("${AUCTION_PRICE}", "1"));
        return burl.toString()
                .replace(
                        burl.getAuthority(),
                        URI.create(bidders.getLast().bidUrls().get("default")).getAuthority());
    }

    /** Makes the secrets that the edit names, then saves it and waits until every node has reloaded. */
    private static void editFleet(Consumer<ObjectNode> edit, String... revoked) throws Exception {
        Map<String, Long> reloadsBefore = new HashMap<>();
        for (ClusterFile.Node node : nodes.file().nodes()) {
            reloadsBefore.put(node.name(), reloads(node.name()));
        }
        ObjectNode fleet = (ObjectNode) Yaml.read(nodes.fleetFile());
        edit.accept(fleet);
        Path draft = nodes.dir().resolve("draft.yaml");
        Yaml.write(draft, fleet);
        Credentials.createMissing(FleetConfig.read(draft), Set.of(revoked));
        Yaml.write(nodes.fleetFile(), fleet);
        for (Map.Entry<String, Long> before : reloadsBefore.entrySet()) {
            TestCluster.await(
                    before.getKey() + " to reload", PATIENCE, () -> reloads(before.getKey()) > before.getValue());
        }
    }

    private static long reloads(String name) throws IOException {
        return Files.readAllLines(nodes.logOf(name)).stream()
                .filter(line -> line.contains("Reloaded"))
                .count();
    }

    private static String secret(String name) throws IOException {
        return Files.readString(nodes.dir().resolve("secrets").resolve(name)).strip();
    }

    private static HttpResponse<String> spendWith(String token) throws Exception {
        String admin = nodes.file().withRole("ledger").getFirst().adminUrl();
        return Http.get(admin + "/v1/campaigns/sale/spend", "Authorization", "Bearer " + token);
    }

    private static SslContextBuilder showing(TlsFiles tls, Role role) {
        return SslContextBuilder.forClient()
                .keyManager(tls.certFile(role).toFile(), tls.keyFile(role).toFile());
    }

    /** Both kinds of port speak first to a peer that they admit. */
    private static int firstByteFrom(Address port, SslContextBuilder client, Path authority) throws IOException {
        JdkSslContext tls = (JdkSslContext) client.sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile())
                .build();
        try (SSLSocket socket = (SSLSocket) tls.context().getSocketFactory().createSocket(port.host(), port.port())) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {"h2"});
            socket.setSSLParameters(parameters);
            socket.setSoTimeout((int) PATIENCE.toMillis());
            int first = socket.getInputStream().read();
            if (first < 0) {
                throw new SocketException("closed without a word");
            }
            return first;
        }
    }
}
