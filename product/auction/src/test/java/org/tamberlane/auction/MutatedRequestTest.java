package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the fuzz target's checks on its seeds, and on seeded mutations of them. */
class MutatedRequestTest {
    private static final byte[] INTERESTING = "\"\\{}[],:0123456789.-eE ntfu\n\0é".getBytes(UTF_8);

    @ParameterizedTest
    @CsvSource({"banner, audience deal", "media, video audio", "native, native native"})
    void everyMutationIsAnsweredSoundly(String name, String expectedBidders) throws IOException {
        byte[] seed;
        try (InputStream in = getClass().getResourceAsStream("/requests/" + name + ".json")) {
            seed = in.readAllBytes();
        }
        assertThat(RequestFuzzer.check(seed)).isEqualTo(expectedBidders);

        SplittableRandom random = new SplittableRandom(name.hashCode());
        Set<String> answers = new HashSet<>();
        for (int round = 0; round < 4000; round++) {
            byte[] body = Arrays.copyOf(seed, round % 10 == 0 ? 1 + random.nextInt(seed.length) : seed.length);
            for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
                body[random.nextInt(body.length)] = INTERESTING[random.nextInt(INTERESTING.length)];
            }
            answers.add(RequestFuzzer.check(body));
        }
        assertThat(answers).contains(expectedBidders, "400: the JSON ends too soon", "400: the request has no id");
    }
}
