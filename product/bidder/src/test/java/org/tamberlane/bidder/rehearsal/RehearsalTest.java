package org.tamberlane.bidder.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.request.RequestReader;

class RehearsalTest {
    @Test
    void exercisesBidsNoBidsAndNotices() throws IOException {
        Rehearsal.Result result = Rehearsal.run(2_000, () -> false, true);

        assertThat(result.bids()).isBetween(20, 1_800);
        assertThat(result.receipts()).isBetween(1, result.bids());
    }

    @Test
    void drawsOnlyValidRequests() throws IOException {
        Template template = Template.load("request.txt");
        var random = new SplittableRandom(1);
        var reader = new RequestReader();
        for (int i = 0; i < 500; i++) {
            byte[] body = template.draw(random).getBytes(UTF_8);
            assertThatNoException().isThrownBy(() -> reader.read(body, 0, body.length, 0));
        }
    }

    @Test
    void drawsEveryAlternativeOfATemplate() {
        var template = new Template("a(b|\n  (c|d)e|)");
        var random = new SplittableRandom(1);

        assertThat(Stream.generate(() -> template.draw(random)).limit(100)).containsOnly("ab", "ace", "ade", "a");
    }
}
