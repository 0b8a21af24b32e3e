package org.tamberlane.auction.key;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;

/** The short ways for usual spellings give what the general ones do. */
class QuickKeysTest {
    private final Random random = new Random(1);
    private final Effort effort = new Effort();

    QuickKeysTest() {
        effort.allow(Long.MAX_VALUE);
    }

    @Test
    void aKeyIsTheSameWhetherOrNotItsEffortIsCounted() {
        List<String> pieces = List.of(
                "https://",
                "HTTP://",
                "www.",
                "id",
                "12",
                "News",
                "example.com",
                "/a",
                " ",
                "-",
                ";",
                "de",
                "ü",
                "u\u0308");
        for (int i = 0; i < 3_000; i++) {
            Text text = Text.of(draw(pieces));
            for (Kind kind : Kind.values()) {
                assertThat(kind.key(text, effort)).as("%s of %s", kind, text).isEqualTo(kind.key(text));
            }
        }
    }

    @Test
    void aUsualCodeReadsAsAnyOtherDoes() {
        List<String> starts = List.of("IAB", "iab", "IAB", "IA", "IAC");
        List<String> pieces = List.of("1", "2", "7", "9", "0", "-", "-", "/", ":", "_", "a", " ", "±");
        int usualCodes = 0;
        for (int i = 0; i < 30_000; i++) {
            Text text = Text.of(starts.get(random.nextInt(starts.size())) + draw(pieces));
            var quick = new CategoryList(Object::equals);
            long key = quick.addUsual(text);
            if (key == Kind.NO_KEY) {
                assertThat(quick.size()).isZero();
                continue;
            }
            usualCodes++;
            var general = new CategoryList(Object::equals);
            general.add(text, effort);
            assertThat(general.size()).as("%s", text).isOne();
            assertThat(quick.categories()).isEqualTo(general.categories());
            assertThat(Kind.CATEGORY.keyIfPlain(text)).as("%s", text).isEqualTo(key);
        }
        assertThat(usualCodes).isGreaterThan(1_000);
    }

    private String draw(List<String> pieces) {
        return random.ints(random.nextInt(7), 0, pieces.size())
                .mapToObj(pieces::get)
                .collect(joining());
    }
}
