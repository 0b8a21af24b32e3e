package org.tamberlane.auction.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonOutputTest {
    private final Random random = new Random(1);

    @Test
    void numbersAreAsTheJdkWritesThem() {
        for (int i = 0; i < 50_000; i++) {
            long unit = (long) Math.pow(10, random.nextInt(10));
            long value = i < 20_000 ? i : (random.nextLong() >>> (1 + random.nextInt(63))) / unit * unit;

            assertThat(new JsonOutput().number(value)).hasToString(Long.toString(value));
            assertThat(new JsonOutput().base36(value)).hasToString(Long.toString(value, 36));
            assertThat(new JsonOutput().nanoUsdAsDecimal(value))
                    .hasToString(
                            BigDecimal.valueOf(value, 9).stripTrailingZeros().toPlainString());
        }
    }

    @Test
    void anyTextReadsBackAsItWas() throws IOException {
        var json = new ObjectMapper();
        String rare = "\"\\\n\0\u001f !#[]é\u00a2\u0700";
        for (int i = 0; i < 20_000; i++) {
            var text = new StringBuilder();
            for (int left = random.nextInt(40); left > 0; left--) {
                text.append(random.nextInt(8) > 0 ? 'a' : rare.charAt(random.nextInt(rare.length())));
            }

            assertThat(json.readValue(new JsonOutput().quoted(text.toString()).toString(), String.class))
                    .isEqualTo(text.toString());
        }
    }
}
