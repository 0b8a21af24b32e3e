package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the cursor to Jackson. What it has learned from earlier documents must never change what it makes of the next. */
class JsonCursorTest {
    private static final List<String> NAMES = List.of(
            "id",
            "w",
            "ext",
            "x",
            "",
            "\\u0069d",
            "\\u0062\\u0069\\u0064floor",
            "id\\u0000",
            "private_auction",
            "private_auctions",
            "a_name_too_long_for_the_head_of_a_phrase");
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
    void knowsEveryFieldAndNoNameThatIsOneCharacterOff() {
        for (Field field : Field.values()) {
            String name = field.jsonName();
            assertThat(CursorComparison.scalars(member(name))).containsExactly("1");
            for (int i = 0; i <= name.length(); i++) {
                CursorComparison.check(member(name.substring(0, i)));
                CursorComparison.check(
                        member(name.substring(0, i) + "x" + name.substring(Math.min(i + 1, name.length()))));
            }
        }
    }

    @Test
    void findsEachKindOfByteAtEveryPlaceInAString() {
        for (int place = 0; place < 140; place++) {
            for (int character = 0; character < 0x80; character++) {
                String text = "é".repeat(place / 2) + "a".repeat(place % 2) + (char) character + "n";
                boolean allowed = character >= ' ' && character != '"';
                assertThat(isJson("{\"id\":\"" + text + "\"}")).isEqualTo(allowed);
                assertThat(isJson("{\"x\":{\"" + text + "\":1}}")).isEqualTo(allowed);
            }
        }
    }

    @Test
    void nestsToItsLimitInKnownAndUnknownFieldsAlike() {
        for (String name : List.of("ext", "x")) {
            for (int depth = Parser.MAX_DEPTH - 1; depth <= Parser.MAX_DEPTH + 1; depth++) {
                assertThat(isJson(("{\"" + name + "\":").repeat(depth) + "1" + "}".repeat(depth)))
                        .isEqualTo(depth <= Parser.MAX_DEPTH);
            }
        }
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

    @ParameterizedTest
    @ValueSource(strings = {"w", "a_name_too_long_for_the_head_of_a_phrase"})
    void recognisesAPhraseWhateverNumberFollowsIt(String name) {
        var document = new Document();
        var tape = new Tape();
        var phrasebook = new Phrasebook(document, tape, new Parser(document, tape), 1);
        byte[] first = member(name);
        document.load(first, 0, first.length);
        tape.clear(document.bytes.length);
        Phrase start = phrasebook.start(0);

        Phrase learned = phrasebook.learn(start, 0);

        assertThat(start.usualFollower(padded("{\"" + name + "\":728}"), 0))
                .isNotNull()
                .isSameAs(learned);
        assertThat(start.usualFollower(padded("{\"" + name + "\":\"1\"}"), 0)).isNull();
        assertThat(phrasebook.learn(start, 0)).as("past its ration").isNull();
    }

    @Test
    void readsTheDensestDocumentsAtEveryLengthAroundItsBuffersSize() {
        for (int count = 1_960; count < 2_060; count++) {
            assertThat(isJson("[" + "1,".repeat(count) + "1]")).isTrue();
            assertThat(isJson("[" + "1,".repeat(count) + "\"")).isFalse();
        }
    }

    private static byte[] padded(String json) {
        return Arrays.copyOf(json.getBytes(UTF_8), Phrase.MAX_BYTES);
    }

    private static byte[] member(String name) {
        return ("{\"" + name + "\":1}").getBytes(UTF_8);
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
