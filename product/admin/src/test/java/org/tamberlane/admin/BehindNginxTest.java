package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.cli.CampaignsCommand;
import org.tamberlane.admin.cli.SpendCommand;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.UnavailableException;
import picocli.CommandLine;

/** Downloads through a real nginx, which asks in HTTP/1.0, where a closed connection looks like the end. */
class BehindNginxTest extends ApiTest {
    private static final List<String> DOWNLOADS = List.of(
            "/v1/wins",
            "/v1/wins?format=csv",
            "/v1/spend",
            "/v1/spend?format=csv",
            "/v1/campaigns?format=jsonl",
            "/v1/campaigns?format=csv",
            "/v1/campaigns?limit=2000",
            "/v1/budget-changes");

    private static final int CURL_PARTIAL_FILE = 18;

    @BeforeEach
    void fill() {
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 1_500).mapToObj(i -> campaign("c" + i))));
        var wins = new TestWins(api);
        IntStream.range(0, 3_000).forEach(_ -> wins.add("c1", "one", 1_000));
    }

    @Test
    void aWholeDownloadIsTheSameThroughNginxAndForAClientThatKnowsOnlyHttp10() throws Exception {
        try (var nginx = new Nginx(dir, api.uri(""));
                var socket = api.ask("GET /v1/wins HTTP/1.0")) {
            for (String path : Stream.concat(DOWNLOADS.stream(), Stream.of("/v1/wins?campaign=c2"))
                    .toList()) {
                assertThat(curl(nginx.url() + path)).as(path).isZero();
                assertThat(Files.readString(received()))
                        .as(path)
                        .isEqualTo(api.get(path).body());
            }
            assertThat(body(socket)).isEqualTo(api.get("/v1/wins").body());
            assertThat(command(new SpendCommand(), nginx.url())).isEmpty();
        }
    }

    @Test
    void noDownloadThatBreaksOffLooksWhole() throws Exception {
        api.shardOf("c1").failingWinRow = 2_500;
        try (var nginx = new Nginx(dir, api.uri(""))) {
            for (String path : DOWNLOADS) {
                failMidway();
                assertThat(curl(nginx.url() + path)).as(path).isNotZero();
            }
            failMidway();
            assertThat(command(new SpendCommand(), nginx.url())).contains("the disk failed");
            failMidway();
            assertThat(command(new CampaignsCommand(), nginx.url(), "export")).contains("the disk failed");
        }
    }

    @Test
    void oneTooLargeToMeasureFirstStillShowsWhetherItIsWhole() throws Exception {
        int mib = 130;
        Route large = new Route("GET", "/large/v1/campaigns", null, List.of("format"), call -> {
            OutputStream out = call.reply().stream("text/plain");
            for (int i = 0; i < mib; i++) {
                out.write(new byte[1 << 20]);
            }
            if (call.query().text("format").isPresent()) {
                throw new UnavailableException("the disk failed");
            }
        });
        api.serve("/large/", api.api.serve(List.of(large)));
        try (var nginx = new Nginx(dir, api.uri(""))) {
            assertThat(curl(nginx.url() + "/large/v1/campaigns")).isZero();
            assertThat(received()).hasSize((long) mib << 20);
            assertThat(curl(nginx.url() + "/large/v1/campaigns?format=csv")).isEqualTo(CURL_PARTIAL_FILE);
            assertThat(command(new CampaignsCommand(), nginx.url() + "/large", "export"))
                    .contains("the answer broke off");
        }
    }

    /** All the campaigns take at least seven reads of each shard. */
    private void failMidway() {
        var reads = new AtomicInteger();
        api.shardOf("c1").beforeRead = () -> {
            if (reads.incrementAndGet() > 5) {
                throw new UnavailableException("the disk failed");
            }
        };
    }

    private int curl(String url) throws IOException, InterruptedException {
        Files.write(received(), new byte[0]);
        String token = "Authorization: Bearer " + TestApi.token("read");
        return new ProcessBuilder(
                        "curl",
                        "-sf",
                        "--noproxy",
                        "*",
                        "-H",
                        token,
                        "-o",
                        received().toString(),
                        url)
                .start()
                .waitFor();
    }

    private Path received() {
        return dir.resolve("received");
    }

    private static String body(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2)[1];
    }

    /** Returns why it failed, or nothing. */
    private static String command(Object command, String url, String... words) {
        var failure = new StringWriter();
        PrintStream out = System.out;
        System.setOut(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
        try {
            int status = new CommandLine(command)
                    .setErr(new PrintWriter(failure))
                    .execute(Stream.concat(Stream.of(words), Stream.of("--url", url, "--token", TestApi.token("read")))
                            .toArray(String[]::new));
            return status == 0 ? "" : status + ": " + failure;
        } finally {
            System.setOut(out);
        }
    }
}
