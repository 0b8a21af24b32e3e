package org.tamberlane.auction.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Holds the reader to Jackson, with vectors and without. */
class JsonValuesTest {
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
            "private_auction_and_much_more");
    private static final List<String> SCALARS = List.of(
            "0",
            "7",
            "10",
            "123456789",
            "0.5",
            "-0.05",
            "3.1415926535",
            "1e-07",
            "-1",
            "2E+3",
            "true",
            "false",
            "null",
            "\"\"",
            "\"a\\\"b\"",
            "\"},{\\\\\"");
    private static final String STRAY = "{}[],:\"\\ 0;?e.-n\0";

    private final Random random = new Random(1);

    @Test
    void valuesAreFoundOnBothSidesOfALapsEnd() {
        for (int length : new int[] {65_490, 65_510, 65_519, 65_520, 65_526, 65_527, 65_530, 200_000}) {
            String document = "{\"x\":\"" + "a".repeat(length) + "\",\"id\":\"near\",\"w\":true,\"page\":\""
                    + "b".repeat(length % 3 * 40_000) + "\",\"cat\":[\"far\"]}";
            assertThat(JacksonComparison.check(document.getBytes(UTF_8))).isTrue();
        }
    }

    @Test
    void aNameThatIsNearlyKnownIsPassedOver() {
        for (String name : FieldNames.NAMES.values()) {
            String start = name.substring(0, name.length() - 1);
            var document = new StringBuilder("{");
            for (String other : List.of(start, start + "X", name + "X", name + "\\\"", name + "\\u0000")) {
                document.append('"').append(other).append("\":1,");
            }
            String escaped = "\\u%04x".formatted((int) name.charAt(start.length()));
            for (String spelling : List.of(name, start + escaped)) {
                assertThat(JacksonComparison.check((document + "\"" + spelling + "\":2}").getBytes(UTF_8)))
                        .isTrue();
            }
        }
    }

    @Test
    void agreesWithJacksonOnDocumentsThatDifferByOneByte() {
        int broken = 0;
        for (int i = 0; i < 2_000; i++) {
            String document = "{\"x\":\"" + "x".repeat(i % 64) + "\",\"ext\":" + value(0) + "}";
            assertThat(isJson(document)).isTrue();
            for (int j = 0; j < 5; j++) {
                int at = random.nextInt(document.indexOf("ext"), document.length());
                String stray = random.nextBoolean() ? "" + STRAY.charAt(random.nextInt(STRAY.length())) : "";
                broken +=
                        isJson(document.substring(0, at) + stray + document.substring(at + random.nextInt(2))) ? 0 : 1;
            }
        }
        assertThat(broken).isBetween(3_000, 8_000);
    }

    @Test
    void knowsEveryFieldAndNoNameThatIsOneCharacterOff() {
        for (String name : FieldNames.NAMES.values()) {
            assertThat(JacksonComparison.scalars(member(name))).containsExactly("1");
            for (int i = 0; i <= name.length(); i++) {
                JacksonComparison.check(member(name.substring(0, i)));
                JacksonComparison.check(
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
            for (int depth = Grammar.MAX_DEPTH - 1; depth <= Grammar.MAX_DEPTH + 1; depth++) {
                assertThat(isJson(("{\"" + name + "\":").repeat(depth) + "1" + "}".repeat(depth)))
                        .isEqualTo(depth <= Grammar.MAX_DEPTH);
            }
        }
    }

    @Test
    void judgesEachValueWhereverItStraddlesABlockOrAWindow() {
        String valid =
                "0|-0|10|0.0|-12.5|1.0000000001|1e5|1E+05|true|null|[]|{}|[[],{}]|{\"w\":{\"h\":1}}|\"\\\\\"|\"\\\"\\u00e9\"";
        String invalid =
                "00|-01|1.|.5|-|1-|1.2.3|1.0000000001.1|1 2|1. 5|- 1|1e|+1|tru|t rue|nulll|[}|{]|[1,]|[,]|{\"w\"}"
                        + "|{\"w\":1,2}|[\"w\":1]|{\"w\":[],1}|{\"w\":1:2}|\"\"\"\"|\"\\x\"|\"\\u12\"|\"\\\"|\\|1]}{\"w\":[1";
        for (int shift = 0; shift < 2 * Sweeps.BLOCK; shift++) {
            for (String value : (valid + "|" + invalid).split("\\|")) {
                assertThat(isJson("{\"ext\":[1" + "0".repeat(shift) + "," + value + "]}"))
                        .as(value)
                        .isEqualTo(List.of(valid.split("\\|")).contains(value));
            }
        }
    }

    @Test
    void readsTheDensestDocumentsAtEveryLengthAroundItsBuffersSize() {
        for (int count = 8_130; count < 8_200; count += 3) {
            assertThat(isJson("{\"x\":[" + "1,".repeat(count) + "1]}")).isTrue();
            assertThat(isJson("{\"x\":[" + "1,".repeat(count) + "\"")).isFalse();
        }
    }

    @Test
    void decodesEveryKindOfEscape() {
        String text = "a\\\"\\\\\\/\\b\\f\\n\\r\\t\\u0041\\u00e9\\u07FF\\u0800\\u20ac\\ud83d\\ude00 and a long end";

        assertThat(JacksonComparison.scalars(("{\"id\":\"" + text + "\"}").getBytes(UTF_8)))
                .containsExactly("a\"\\/\b\f\n\r\tAé\u07ff\u0800€😀 and a long end");
    }

    private static byte[] member(String name) {
        return ("{\"" + name + "\":1}").getBytes(UTF_8);
    }

    private static boolean isJson(String document) {
        return JacksonComparison.check(document.getBytes(UTF_8));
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
