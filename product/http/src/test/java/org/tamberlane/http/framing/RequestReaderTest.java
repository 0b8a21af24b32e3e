package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
        "POST / HTTP/1.1|Content-Length: 1|Content-Length: 2||, MALFORMED",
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
    void aRequestThatCameInPiecesIsLetGoOnceItIsPassed() throws RefusedException {
        var reader = new RequestReader(4096, new Gunzip(), new KnownHeads());
        byte[] whole = bytes("POST / HTTP/1.1\r\nContent-Length: 3000\r\n\r\n" + "x".repeat(3000));
        byte[] input = Arrays.copyOf(whole, whole.length + RequestReader.PADDING_BYTES);
        reader.feed(input, 0, 100);
        assertThat(reader.peek()).isNull();
        reader.keepRest();
        reader.feed(input, 100, whole.length);
        Request request = reader.peek();
        assertThat(request.bytes()).hasSizeGreaterThan(3000);

        reader.advance();
        reader.keepRest();

        assertThat(request.bytes().length).isEqualTo(reader.heldBytes()).isZero();
    }

    @Test
    void refusesAHeadThatNeverEnds() {
        byte[] endless = bytes("GET / HTTP/1.1\r\n" + "A: b\r\n".repeat(12_000));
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

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000, 100_000})
    void skipsABodyThatIsTooLargeWithoutKeepingIt(int pieceBytes) {
        String large = "GET /inside HTTP/1.1\r\n\r\n".repeat(400);
        var chunked = new StringBuilder("POST /b HTTP/1.1\r\n");
        appendChunked(chunked, large, new Random(pieceBytes));
        byte[] stream = bytes("POST /a HTTP/1.1\r\nContent-Length: " + large.length() + "\r\n\r\n" + large
                + "GET /1 HTTP/1.1\r\n\r\n" + chunked + "GET /2 HTTP/1.1\r\n\r\n");
        var reader = new RequestReader(4096, new Gunzip(), new KnownHeads());
        List<String> seen = new ArrayList<>();
        for (int at = 0; at < stream.length; at += pieceBytes) {
            reader.feed(stream, at, Math.min(stream.length, at + pieceBytes));
            readAll(reader, seen);
            reader.keepRest();
            assertThat(reader.heldBytes()).isLessThan(large.length());
        }
        assertThat(seen).containsExactly("BODY_TOO_LARGE", "/1", "BODY_TOO_LARGE", "/2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000, 400_000})
    void skipsAFaultyHeadWhoseRequestPlainlyEnds(int pieceBytes) {
        String inside = "GET /inside HTTP/1.1\r\n\r\n";
        String length = "Content-Length: " + inside.length() + "\r\n";
        String line = "POST /a HTTP/1.1\r\n";
        String large = "x".repeat(160_000);
        for (String head : List.of(
                "POST /a?price=1 USD HTTP/1.1\r\n" + length,
                line + "Tamberlane-Received: now\r\n" + length,
                "POST /a b HTTP/1.1\r\nTamberlane-Received: now\r\nCookie: " + large + "\r\n" + length)) {
            assertThat(readInPieces(head + "\r\n" + inside + "GET /1 HTTP/1.1\r\n\r\n", pieceBytes))
                    .containsExactly("MALFORMED", "/1");
        }
        for (String head : List.of(
                "POST /" + large + " HTTP/1.1\r\n" + length,
                line + length + "Cookie: " + large + "\r\n",
                line + "Cookie: " + large + "\r\n" + length,
                line + "A: b\r\n".repeat(10_919) + length + "A: b\r\n".repeat(16_000))) {
            assertThat(readInPieces((head + "\r\n" + inside + "GET /1 HTTP/1.1\r\n\r\n").repeat(2), pieceBytes))
                    .containsExactly("HEAD_TOO_LARGE", "/1", "HEAD_TOO_LARGE", "/1");
        }
    }

    @Test
    void takesNothingBehindARequestOfDoubtfulLength() {
        for (String header : List.of(
                "Content-Length: " + "0".repeat(80_000) + "24",
                "Transfer-Encoding: " + " ".repeat(80_000) + "chunked",
                "Content-Length : 24",
                "Cookie: " + "x".repeat(80_000) + "\nContent-Length: 24")) {
            assertThat(readInPieces("POST /a b HTTP/1.1\r\n" + header + "\r\n\r\nGET /inside HTTP/1.1\r\n\r\n", 1000))
                    .containsOnly("MALFORMED");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100_000})
    void tellsTheLineOfEachRequestThatItRefusesOnce(int pieceBytes) {
        for (String faulty : List.of(
                "POST /a HTTP/1.1|Content-Length: x||{}",
                "POST /a HTTP/1.1|Content-Length : 2||{}",
                "POST /a HTTP/1.1|Transfer-Encoding: chunked||",
                "POST /a HTTP/1.1|Transfer-Encoding: chunked||1|a",
                "POST /a HTTP/1.1|Tamberlane-Received: now|Bad name: x||",
                "POST /a HTTP/1.1|",
                "GET /a HTTP/1.1\nReferer: /b\n\n")) {
            byte[] stream =
                    bytes((faulty + "GET /1?a b HTTP/1.1||POST /2 HTTP/1.0|Referer: /c||").replace("|", "\r\n"));
            assertThat(refusedLines(stream, pieceBytes))
                    .as(faulty)
                    .containsExactly(
                            new RefusedLine("/a", true), new RefusedLine("/1?a b", true), new RefusedLine("/2", true));
        }
        for (String line : List.of("GET /a HTTP/2.0", "GET /a", "GET\t/a  http/1.1 ")) {
            assertThat(refusedLines(bytes(line + "\r\n\r\n"), pieceBytes)).containsExactly(new RefusedLine("/a", true));
        }
        for (String line : List.of("HEAD /a HTTP/1.1\n", "GET /a " + "x".repeat(70_000))) {
            assertThat(refusedLines(bytes(line + "\r\n\r\n"), pieceBytes))
                    .containsExactly(new RefusedLine("/a", false));
        }
    }

    private static List<RefusedLine> refusedLines(byte[] stream, int pieceBytes) {
        var reader = new RequestReader(4096, new Gunzip(), new KnownHeads());
        List<RefusedLine> lines = new ArrayList<>();
        for (int at = 0; at < stream.length; at += pieceBytes) {
            reader.feed(stream, at, Math.min(stream.length, at + pieceBytes));
            for (boolean more = true; more; ) {
                try {
                    assertThat(reader.peek()).isNull();
                    more = false;
                } catch (RefusedException e) {
                    Optional.ofNullable(e.line()).ifPresent(lines::add);
                }
            }
            reader.keepRest();
        }
        return lines;
    }

    private static List<String> readInPieces(String text, int pieceBytes) {
        byte[] stream = bytes(text);
        var reader = new RequestReader(4096, new Gunzip(), new KnownHeads());
        List<String> seen = new ArrayList<>();
        int mostHeld = 0;
        for (int at = 0; at < stream.length; at += pieceBytes) {
            reader.feed(stream, at, Math.min(stream.length, at + pieceBytes));
            readAll(reader, seen);
            reader.keepRest();
            mostHeld = Math.max(mostHeld, reader.heldBytes());
        }
        assertThat(mostHeld).isLessThan(2 * RequestReader.MAX_HEAD_BYTES);
        return seen;
    }

    private static void readAll(RequestReader reader, List<String> seen) {
        try {
            for (Request request; (request = reader.peek()) != null; reader.advance()) {
                seen.add(request.target());
            }
        } catch (RefusedException e) {
            seen.add(e.getMessage());
            readAll(reader, seen);
        }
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
