package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.framing.FramingOracle.Reading;

class RequestReaderTest {
    @Test
    void framesValidStreamsAsNettyDoesHoweverTheyAreSplit() {
        for (int seed = 0; seed < 500; seed++) {
            var random = new Random(seed);
            int count = 1 + random.nextInt(5);
            byte[] stream = stream(random, count);
            int longestPiece = 1 << random.nextInt(13);

            Reading ours = FramingOracle.ours(stream, () -> 1 + random.nextInt(longestPiece));

            assertThat(ours.refusal()).as("seed %d", seed).isNull();
            assertThat(ours.requests()).as("seed %d", seed).hasSize(count).isEqualTo(FramingOracle.nettys(stream));
        }
    }

    @Test
    void agreesWithNettyOnDamagedStreams() {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new Random(seed);
            byte[] stream = stream(random, 2);
            stream[random.nextInt(Math.min(120, stream.length))] = (byte) " \t\r\n:;0f,\0".charAt(random.nextInt(10));
            FramingFuzzer.fuzzerTestOneInput(stream);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "POST / HTTP/1.1|Content-Length: 1|Content-Length: 1||, MALFORMED",
        "POST / HTTP/1.1|Content-Length: 1|Transfer-Encoding: chunked||, MALFORMED",
        "POST / HTTP/1.1|Content-Length : 1||, MALFORMED",
        "POST / HTTP/1.1|Content-Length: -1||, MALFORMED",
        "POST / HTTP/1.1|A: b| folded||, MALFORMED",
        "POST / HTTP/1.1|Transfer-Encoding: chunked||1|ab|, MALFORMED",
        "POST / HTTP/1.1|Transfer-Encoding: chunked||x|, MALFORMED",
        "PRI * HTTP/2.0||, MALFORMED",
        "POST / HTTP/1.1|Transfer-Encoding: gzip||, UNKNOWN_TRANSFER_ENCODING",
        "POST / HTTP/1.1|Content-Length: 4097||, BODY_TOO_LARGE",
        "POST / HTTP/1.1|Content-Length: 99999999999999999999999||, BODY_TOO_LARGE",
        "POST / HTTP/1.1|Transfer-Encoding: chunked||1|a|1000|, BODY_TOO_LARGE",
        "POST / HTTP/1.1|Transfer-Encoding: chunked||ffffffffffffffffff|, BODY_TOO_LARGE",
    })
    void refusesWithoutWaitingForMore(String lines, Refusal expected) {
        assertThat(FramingOracle.ours(bytes(lines.replace("|", "\r\n")), () -> 7)
                        .refusal())
                .isEqualTo(expected);
    }

    @Test
    void refusesAHeadThatNeverEnds() {
        byte[] endless = bytes("GET / HTTP/1.1\r\n" + "A: b\r\n".repeat(3000));
        assertThat(FramingOracle.ours(endless, () -> 1000).refusal()).isEqualTo(Refusal.HEAD_TOO_LARGE);
    }

    @Test
    void chunkFramingTakesNoMemory() {
        String chunk = "1;" + "x".repeat(1000) + "\r\na\r\n";
        byte[] stream =
                bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(3000) + "0\r\n\r\n");
        assertThat(FramingOracle.ours(stream, () -> 5000).requests().getFirst().body())
                .isEqualTo("a".repeat(3000));
    }

    @Test
    void unfinishedRequestsShareOneBudget() throws RefusedException {
        var budget = new BufferBudget(1500);
        byte[] half = bytes("POST / HTTP/1.1\r\nContent-Length: 2000\r\n\r\n" + "a".repeat(1000));
        RequestReader first = holding(half, budget);

        assertThatThrownBy(() -> holding(half, budget)).hasMessage("OUT_OF_BUFFERS");
        first.discard();
        assertThat(holding(half, budget).isEmpty()).isFalse();
    }

    private static RequestReader holding(byte[] part, BufferBudget budget) throws RefusedException {
        var reader = new RequestReader(4096, budget, new Gunzip());
        reader.feed(part, part.length);
        assertThat(reader.peek()).isNull();
        reader.keepRest();
        return reader;
    }

    private static byte[] stream(Random random, int requests) {
        var text = new StringBuilder();
        for (int i = 0; i < requests; i++) {
            text.append(random.nextBoolean() ? "POST" : "GET").append(" /p?q=" + random.nextInt() + " HTTP/1.1\r\n");
            text.append(random.nextBoolean() ? "Host: h\r\n" : "X-KEY: \t k" + i + " \r\n");
            var body = new byte[random.nextInt(1 << random.nextInt(12))];
            random.nextBytes(body);
            String content = new String(body, ISO_8859_1);
            switch (random.nextInt(3)) {
                case 0 -> text.append("\r\n");
                case 1 -> text.append("content-LENGTH:" + body.length + "\r\n\r\n" + content);
                default -> appendChunked(text, content, random);
            }
            text.append(random.nextInt(5) == 0 ? "\r\n" : "");
        }
        return bytes(text.toString());
    }

    private static void appendChunked(StringBuilder text, String content, Random random) {
        text.append("Transfer-Encoding: Chunked\r\n\r\n");
        for (int at = 0; at < content.length(); ) {
            int size = 1 + random.nextInt(content.length() - at);
            text.append(Integer.toHexString(size)).append(random.nextBoolean() ? ";a=b\r\n" : "\r\n");
            text.append(content, at, at + size).append("\r\n");
            at += size;
        }
        text.append(random.nextBoolean() ? "0\r\n\r\n" : "0\r\nTrailer-Field: x\r\n\r\n");
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
