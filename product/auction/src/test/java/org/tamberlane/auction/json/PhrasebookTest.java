package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a cursor has learned from earlier documents must never change what it makes of the next. */
class PhrasebookTest {
    private static final List<String> NAMES = List.of(
            "id", "w", "ext", "x", "", "\\u0069d", "\\u0062\\u0069\\u0064floor", "a_name_too_long_for_any_phrase");
    private static final List<String> SCALARS = List.of(
            "0", "7", "123456789", "0.5", "-1", "2E+3", "true", "false", "null", "\"\"", "\"a\\\"b\"", "\"},{\\\\\"");
    private static final String STRAY = "{}[],:\"\\ 0;?e.-n\0";

    private final Random random = new Random(1);

    @Test
    void agreesWithJacksonOnDocumentsThatDifferByOneByte() {
        int broken = 0;
        for (int i = 0; i < 2_000; i++) {
            String document = value(0);
            assertThat(isJson(document)).isTrue();
            for (int j = 0; j < 5; j++) {
                int at = random.nextInt(document.length());
                String stray = random.nextBoolean() ? "" + STRAY.charAt(random.nextInt(STRAY.length())) : "";
                broken +=
                        isJson(document.substring(0, at) + stray + document.substring(at + random.nextInt(2))) ? 0 : 1;
            }
        }
        assertThat(broken).isBetween(3_000, 8_000);
    }

    @Test
    void startsAgainWhenFullInTheMiddleOfADocument() {
        String members = IntStream.range(0, 3 * Phrasebook.MAX_PHRASES)
                .mapToObj(i -> "\"n" + i + "\":1,")
                .collect(Collectors.joining());
        byte[] document = ("{" + members + "\"id\":\"last\"}").getBytes(UTF_8);

        assertThat(CursorComparison.check(document)).isTrue();
        assertThat(CursorComparison.scalars(document)).containsExactly("last");
    }

    @Test
    void readsTheDensestDocumentsAtEveryLengthAroundItsBuffersSize() {
        for (int count = 2_020; count < 2_060; count++) {
            assertThat(isJson("[" + "1,".repeat(count) + "1]")).isTrue();
            assertThat(isJson("[" + "1,".repeat(count) + "\"")).isFalse();
        }
    }

    @Test
    void recognisesAPhraseWhateverNumberFollowsIt() {
        var document = new Document();
        var phrasebook = new Phrasebook(document);

        Phrase learned = firstPhrase("{\"w\":300}", document, phrasebook);

        assertThat(firstPhrase("{\"w\":\"300\"}", document, phrasebook)).isNotSameAs(learned);
        assertThat(firstPhrase("{\"w\":728}", document, phrasebook)).isSameAs(learned);
    }

    private static Phrase firstPhrase(String json, Document document, Phrasebook phrasebook) {
        int start = document.load(json.getBytes(UTF_8), 0, json.length());
        return phrasebook.next(phrasebook.start(0), document.bytes, start);
    }

    private static boolean isJson(String document) {
        return CursorComparison.check(document.getBytes(UTF_8));
    }

    private String value(int depth) {
        int kind = random.nextInt(depth < 5 ? 3 : 1);
        if (kind == 0) {
            return space() + pick(SCALARS) + space();
        }
        String inside = IntStream.range(0, random.nextInt(4))
                .mapToObj(_ -> (kind == 1 ? space() + '"' + pick(NAMES) + '"' + space() + ':' : "") + value(depth + 1))
                .collect(Collectors.joining(","));
        return (kind == 1 ? "{" + inside + "}" : "[" + inside + "]") + space();
    }

    private String space() {
        return random.nextInt(10) == 0 ? "\n" + " ".repeat(random.nextInt(30)) : "";
    }

    private String pick(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
