package org.tamberlane.http.framing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KnownHeadsTest {
    private static final Gunzip GUNZIP = new Gunzip();
    private static final String LINE = "POST /bid/a?key=secret HTTP/1.1\r\n";
    private static final List<String> HEADERS = List.of(
            "Host: h",
            "Connection: close",
            "Expect: 100-continue",
            "Accept-Encoding: gzip",
            "Content-Encoding: br",
            "Content-Type: application/x-protobuf",
            "Tamberlane-Received: 12.345",
            "Sec-GPC: 1",
            "Content-Length: 12");
    private static final List<String> LENGTHS =
            List.of("0", "7", "12", "0012", "40", "4097", "999999999", "4294967308", "", "-1", "1 2", "12 ", "1x");

    @Test
    void knowsAHeadAtAnyLengthButNotWithAnotherKey() {
        var known = new KnownHeads();
        read(LINE + "Content-Length: 0\r\nHost: h\r\n\r\n", known);
        String again = LINE + "Content-Length: 2345\r\nHost: h\r\n\r\n";
        var head = new RequestHead();

        assertThat(known.recall(again.getBytes(ISO_8859_1), 0, again.length(), head))
                .isEqualTo(again.length());
        assertThat(head.contentLength).isEqualTo(2345);
        assertThat(known.recall(again.replace("secret", "secreu").getBytes(ISO_8859_1), 0, again.length(), head))
                .isEqualTo(KnownHeads.UNKNOWN);
    }

    @Test
    void aRequestReadsTheSameWhateverCameBefore() {
        var random = new Random(1);
        var known = new KnownHeads();
        for (int i = 0; i < 10_000; i++) {
            var headers = new ArrayList<>(HEADERS);
            headers.removeIf(_ -> random.nextInt(3) > 0);
            headers.add("Content-Length: %s");
            Collections.shuffle(headers, random);
            String form = LINE + String.join("\r\n", headers) + "\r\n\r\n" + "b".repeat(20);
            read(form.formatted("12"), known);

            var next = new StringBuilder(form.formatted(LENGTHS.get(random.nextInt(LENGTHS.size()))));
            switch (random.nextInt(4)) {
                case 0 -> next.setCharAt(random.nextInt(next.length()), " \r\n:0f\0".charAt(random.nextInt(7)));
                case 1 -> next.setLength(random.nextInt(next.length()));
                default -> {}
            }
            assertThat(read(next.toString(), known)).as("%s", next).isEqualTo(read(next.toString(), new KnownHeads()));
        }
    }

    /** All that can be told of the first request. */
    private static List<Object> read(String text, KnownHeads known) {
        var reader = new RequestReader(4096, GUNZIP, known);
        reader.feed(("xyz" + text).getBytes(ISO_8859_1), 3, 3 + text.length());
        List<Object> seen = new ArrayList<>();
        try {
            seen.add(reader.peek() != null);
            Request head = reader.peekHead();
            if (head != null) {
                seen.addAll(Arrays.asList(
                        head.method(), head.target(), head.closes(), head.acceptsGzip(), head.bodyType()));
                seen.addAll(Arrays.asList(head.receivedMillis(), head.header("sec-gpc"), reader.takeExpectation()));
            }
            Request whole = reader.peek();
            seen.add(whole == null ? null : whole.body());
        } catch (RefusedException e) {
            seen.add(e.refusal());
            seen.add(e.line());
        }
        return seen;
    }
}
