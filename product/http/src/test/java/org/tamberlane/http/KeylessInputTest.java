package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.RawClient.post;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What input that brings no request with a key may cost. */
@ParameterizedClass
@CsvSource("false, false")
@Timeout(60)
class KeylessInputTest extends ListenerRig {
    private static final int MIB = 1 << 20;

    @Test
    void uploadsAfterTheLastAnswerAreNotKept() throws Exception {
        String upload = post("/gone", "", "x".repeat(8 * MIB)).substring(0, 8 * MIB);
        long before = liveBytes();
        for (int i = 0; i < 24; i++) {
            RawClient client = connect().send("GET /gone HTTP/1.0\r\n\r\n");
            assertThat(client.read().status()).isEqualTo(410);
            try {
                client.send(upload);
            } catch (IOException cut) {
                // It may have lingered for long enough.
            }
        }

        assertThat(liveBytes() - before).isLessThan(64L * MIB);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNoticeWithALargeBodyAfterTheLastAnswerIsTakenAndSoIsTheNext(boolean chunked) throws Exception {
        String body = "x".repeat(300_000);
        RawClient client = connect().send("GET /gone HTTP/1.0\r\n\r\n");
        assertThat(client.read().status()).isEqualTo(410);

        client.send((chunked
                        ? "POST /win HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                                + ("3e8\r\n" + body.substring(0, 1_000) + "\r\n").repeat(300) + "0\r\n\r\n"
                        : post("/win", "", body))
                + post("/win", "", "ab"));

        assertThat(List.of(bodyLengths.take(), bodyLengths.take())).containsExactly(0, 2);
    }

    /** Each connection's input ends in a request that is counted, which shows how far it has been read. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputThatFinishesNoRequestGetsOnlyAShareOfATurn(boolean chunks) throws Exception {
        String start = chunks ? "POST /gone HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" : "";
        String filler = chunks ? "1\r\na\r\n".repeat(2_000) : "\r\n".repeat(6_000);
        String end = (chunks ? "0\r\n\r\n" : "") + "GET /patient HTTP/1.1\r\n\r\n";
        for (int i = 0; i < 50; i++) {
            connect().send(start + filler.repeat(2));
        }
        List<RawClient> flood = List.copyOf(clients);
        RawClient urgent = connect();
        // Each answer takes a turn, and so many turns have read all that was sent.
        for (int turn = 0; turn < 200; turn++) {
            assertThat(urgent.send(echo("a")).read().body()).isEqualTo("a");
        }
        freeze();
        for (RawClient client : flood) {
            client.send(filler + end);
        }
        urgent.send(post("/count", "", ""));
        thaw.release();

        assertThat(patientCounts.take()).isLessThan(20);
        await(() -> patientHandled.get() == 50);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
