package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.RawClient.post;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass
@CsvSource("false, false")
@Timeout(60)
class HeldMemoryTest extends ListenerRig {
    /** Each thread's share is 32 MiB, and an idle listener gives all connections to one. */
    @Test
    void oneThreadMayHoldMoreThanItsShareWhileOthersHoldLittle() throws Exception {
        listener.close();
        threads = 8;
        listener = start(Duration.ofMinutes(1));
        String request = post("/count", "", "x".repeat(MAX_BODY_BYTES));
        for (int i = 0; i < 12; i++) {
            connect().send(request.substring(0, request.length() - 1));
        }

        for (RawClient client : clients) {
            assertThat(client.send("x").read().status()).isEqualTo(204);
        }
    }
}
