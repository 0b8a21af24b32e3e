package org.tamberlane.auction.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class Utf8Test {
    @Test
    void everyCharacterIsCodedAsTheJdkCodesIt() {
        assertThat(IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                        .filter(character -> Character.getType(character) != Character.SURROGATE)
                        .filter(character -> {
                            long word = Text.of(Character.toString(character)).word(0);
                            return Utf8.encode(character) != word || Utf8.decode(word) != character;
                        }))
                .isEmpty();
    }

    @Test
    void textIsValidWhereTheJdkReadsItBack() {
        var random = new SplittableRandom(1);
        int[] edges = {
            0x41, 0x80, 0x8f, 0x90, 0x9f, 0xa0, 0xbf, 0xc0, 0xc2, 0xdf, 0xe0, 0xed, 0xef, 0xf0, 0xf4, 0xf5, 0xff
        };
        for (int i = 0; i < 50_000; i++) {
            byte[] bytes = new byte[1 + random.nextInt(5)];
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] = (byte) edges[random.nextInt(edges.length)];
            }
            assertThat(new Text().view(bytes, 0, bytes.length).isValidUtf8())
                    .isEqualTo(Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes));
        }
    }
}
