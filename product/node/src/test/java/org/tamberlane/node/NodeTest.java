package org.tamberlane.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.command.AdminOptions;
import org.tamberlane.node.config.BidderConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.setup.Credentials;
import picocli.CommandLine;

class NodeTest {
    @TempDir
    Path dir;

    private Path file;
    private int port;

    @BeforeEach
    void copyExample() throws IOException {
        file = TestFleet.create(dir);
    }

    @Test
    void closesADataFolderThatAnEarlierReleaseLeftOpen() throws Exception {
        Path data = Files.createDirectory(dir.resolve("data"));
        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        open().close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
                .isEqualTo("rwxr-x---");
    }

    @Test
    @Timeout(60)
    void isNotReadyWhileTheThreadOfItsLinksIsStuck() throws Exception {
        try (Node<LedgerConfig> node = open()) {
            node.readiness().add("notices", Optional::empty);
            var release = new Semaphore(0);
            node.links().thread().execute(release::acquireUninterruptibly);
            try {
                while (node.readiness().problems().isEmpty()) {
                    Thread.sleep(100);
                }
                assertThat(node.readiness().problems())
                        .singleElement()
                        .asString()
                        .contains("notices", "stuck");
            } finally {
                release.release();
            }
            while (!node.readiness().problems().isEmpty()) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void reportsEachCheckApartAndNoneReadyWhileDraining() throws Exception {
        TestFleet.edit(file, TestFleet.ADMIN_HTTPS, "");
        try (Node<LedgerConfig> node = open();
                HttpClient client = HttpClient.newHttpClient()) {
            String url = "http://127.0.0.1:" + port;
            node.readiness().add("bids", () -> Optional.of("no permit"));
            node.readiness().add("notices", Optional::empty);

            assertThat(get(client, url + "/readyz")).isEqualTo("503 bids: no permit\nnotices: ready\n");
            assertThat(get(client, url + "/readyz/notices")).startsWith("200");
            assertThat(get(client, url + "/readyz/other")).startsWith("404");
            assertThat(get(client, url + "/metrics")).contains("tamberlane_ready{check=\"bids\"} 0.0");

            node.readiness().startDraining();
            assertThat(get(client, url + "/readyz/notices")).isEqualTo("503 notices: draining\n");
            assertThat(get(client, url + "/healthz")).startsWith("200");
        }
    }

    @Test
    void givesALoadBalancerItsWeightAndTakesItsAdvice() throws Exception {
        TestFleet.edit(file, TestFleet.ADMIN_HTTPS, "");
        List<Double> advice = new CopyOnWriteArrayList<>();
        try (Node<LedgerConfig> node = open();
                HttpClient client = HttpClient.newHttpClient()) {
            node.readiness().add("bids", () -> Optional.of("no permit"));
            node.readiness().speakFor(new Balanced() {
                @Override
                public int weight() {
                    return 420;
                }

                @Override
                public void advise(InetAddress balancer, double share) {
                    assertThat(balancer.getHostAddress()).isEqualTo("127.0.0.1");
                    advice.add(share);
                }
            });

            for (String path : List.of("/readyz", "/readyz/bids")) {
                var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
                var answer = client.send(request.build(), HttpResponse.BodyHandlers.discarding());
                assertThat(answer.headers().firstValue("X-Load-Balancing-Endpoint-Weight"))
                        .contains("420");
            }
            for (String percent : List.of("12", "0", "101", "-1", "NaN", "99999999999")) {
                var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/readyz"))
                        .header("Tamberlane-Give-Up-Percent", percent);
                var answer = client.send(request.build(), HttpResponse.BodyHandlers.discarding());
                assertThat(answer.statusCode()).isEqualTo(percent.matches("12|0") ? 503 : 400);
            }
            assertThat(advice).containsExactly(0.12, 0.0);
        }
    }

    @Test
    void servesHttpsToAClientThatTrustsItsAuthority() throws Exception {
        AdminOptions options = CommandLine.populateCommand(new AdminOptions(), "--ca-file", dir + "/secrets/ca.pem");
        try (Node<LedgerConfig> node = open();
                HttpClient client =
                        HttpClient.newBuilder().sslContext(options.sslContext()).build()) {
            assertThat(get(client, "https://127.0.0.1:" + port + "/healthz")).isEqualTo("200 ok\n");
            assertThat(get(client, "https://127.0.0.1:" + port + "/metrics"))
                    .contains(
                            "tamberlane_certificate_expiry_timestamp_seconds{setting=\"admin_https\"}",
                            "tamberlane_certificate_expiry_timestamp_seconds{setting=\"tls.ca_file\"}",
                            "tamberlane_certificate_expiry_timestamp_seconds{setting=\"tls.cert_file\"}");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesAnotherUserKeyOnlyOnceItsOwnIsRevokedThoughTheFingerprintsAreLost(boolean isPinnedAnew) throws Exception {
        Files.writeString(file, Files.readString(file) + TestFleet.PROFILES);
        Credentials.createMissing(FleetConfig.read(file));
        try (Node<LedgerConfig> node = open()) {
            String own = node.fleet().userKey().text();
            Files.delete(dir.resolve("signing.fingerprints"));
            Files.writeString(dir.resolve("secrets/user-key"), "another fleet's value".repeat(3));
            if (isPinnedAnew) {
                Credentials.createMissing(FleetConfig.read(file));
            }
            node.reload();
            assertThat(node.fleet().userKey().text()).isEqualTo(own);

            Files.deleteIfExists(dir.resolve("signing.fingerprints"));
            assertThatThrownBy(() -> new UserKeyNote(dir.resolve("data"), Role.LEDGER).follow(FleetConfig.read(file)))
                    .hasMessageContaining("another value than this node last ran with");

            Credentials.createMissing(FleetConfig.read(file), Set.of("user-key"));
            node.reload();
            assertThat(node.fleet().userKey().text()).startsWith("another fleet's");
        }
        open().close();
    }

    @Test
    void keepsANewDataFolderFromOtherUsers() throws Exception {
        open().close();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("data"))))
                .isEqualTo("rwx------");
    }

    @Test
    void aBidderFindsItsRegionFromItsNameOrAFlag() {
        FleetConfig fleet = FleetConfig.read(file);
        BidderOptions flags =
                CommandLine.populateCommand(new BidderOptions(), "--region", "us-west", "--bid-port", "81");

        assertThat(new BidderOptions().resolve(fleet, "eu-west-17"))
                .extracting(BidderConfig::region, BidderConfig::bidPort)
                .containsExactly("eu-west", 9103);
        assertThat(flags.resolve(fleet, "b7"))
                .extracting(BidderConfig::region, BidderConfig::bidPort)
                .containsExactly("us-west", 81);
        assertThatThrownBy(() -> new BidderOptions().resolve(fleet, "b7")).hasMessageContaining("--region");
        assertThatThrownBy(() -> flags.resolve(fleet, "../b7")).hasMessageContaining("--name");
    }

    private Node<LedgerConfig> open() {
        LedgerConfig self = new LedgerConfig("l", "us-east", "127.0.0.1", "127.0.0.1", 0, 0, 0, dir.resolve("data"));
        Node<LedgerConfig> node = new Node<>(file, FleetConfig.read(file), self);
        port = node.serve();
        return node;
    }

    private static String get(HttpClient client, String url) throws Exception {
        HttpResponse<String> response =
                client.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}
