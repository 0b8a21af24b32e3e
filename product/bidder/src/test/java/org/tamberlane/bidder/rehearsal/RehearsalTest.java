package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.node.setup.Credentials;

class RehearsalTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exercisesBidsNoBidsAndNotices(boolean https, @TempDir Path dir) throws IOException {
        var files = new HttpsFiles("bid_https", dir.resolve("https.pem"), dir.resolve("https.key"));
        Path fleet = Files.copy(Path.of("../../deploy/fleet.example.yaml"), dir.resolve("fleet.yaml"));
        Credentials.createForLoopback(FleetConfig.read(fleet), files.certFile(), files.keyFile());

        Rehearsal.Result result = Rehearsal.run(2_000, 0, () -> false, true, https ? files : null);

        assertThat(result.bids()).isBetween(20, 1_800);
        assertThat(result.receipts()).isBetween(1, result.bids());
    }

    @Test
    void drawsOnlyValidRequests() throws IOException {
        Template template = Template.load("request.txt");
        var random = new SplittableRandom(1);
        var decoder = new OpenRtbDecoder();
        for (int i = 0; i < 500; i++) {
            byte[] body = template.draw(random).getBytes(UTF_8);
            assertThatNoException().isThrownBy(() -> decoder.decode(body, 0, body.length, new BidRequest()));
        }
    }

    @Test
    void drawsEveryAlternativeOfATemplate() {
        var template = new Template("a(b|\n  (c|d)e|)");
        var random = new SplittableRandom(1);

        assertThat(Stream.generate(() -> template.draw(random)).limit(100)).containsOnly("ab", "ace", "ade", "a");
    }

    @Test
    void oneThatIsOutOfTimeStillMakesItsLeastBidsAndThenStops() throws Exception {
        assertThat(Rehearsal.run(40_000, 300, () -> true, true, null).bids()).isBetween(300, 400);
    }
}
