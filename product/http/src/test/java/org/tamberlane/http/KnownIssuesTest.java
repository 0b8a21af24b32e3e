package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.RawClient.post;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows the listener's rows in the README's known issues. Each assertion is one that a fix would pass. */
@ParameterizedClass(name = "https {0}, kernel guard {1}")
@CsvSource("false, true")
@Timeout(60)
class KnownIssuesTest extends ListenerRig {
    @Test
    void moreThanAThreadCanRefuseIsAnsweredInTime() throws Exception {
        int requests = 4 * SHORT_DEADLINE_MILLIS; // Each takes half a millisecond.
        long startNanos = System.nanoTime();
        RawClient client = connect().send(post("/work", "", "").repeat(requests));
        for (int i = 0; i < requests; i++) {
            assertThat(client.read().status()).isEqualTo(204);
        }
        long tookMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        expectToFail(() -> assertThat(tookMillis).isLessThan(SHORT_DEADLINE_MILLIS));
    }
}
