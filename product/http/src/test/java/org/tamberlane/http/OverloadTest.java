package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.http.RawClient.post;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass(name = "https {0}, kernel guard {1}")
@CsvSource({"false, true", "true, true"})
@Timeout(60)
class OverloadTest extends ListenerRig {
    @Test
    void aRequestThatComesDuringALongTurnIsDatedFromTheRoundBeforeItAndNoLater() throws Exception {
        int roundSockets = 32;
        for (int i = 0; i < roundSockets + 3; i++) {
            connect().send(echo("a")).read();
        }
        RawClient early = clients.get(roundSockets + 1);
        RawClient late = clients.get(roundSockets + 2);

        // More turns than there are bells, each of which stops in its first round and in its second.
        for (int turn = 0; turn < 12; turn++) {
            freeze();
            for (int i = 0; i <= roundSockets; i++) {
                clients.get(i).send(i % roundSockets == 0 ? post("/freeze", "", "") : echo("a"));
            }
            thaw.release();
            frozen.acquire();
            long earlyNanos = System.nanoTime();
            early.send(post("/date", "", ""));
            sleep(Duration.ofMillis(10));
            long betweenNanos = System.nanoTime();
            thaw.release();
            frozen.acquire();
            long lateNanos = System.nanoTime();
            late.send(post("/date", "", ""));
            thaw.release();

            assertThat(dates.take()).isLessThan(earlyNanos);
            assertThat(dates.take()).isBetween(betweenNanos, lateNanos);
            for (RawClient client : clients.subList(0, roundSockets + 3)) {
                client.read();
            }
        }
    }

    @Test
    void aThreadThatCannotRefuseAllStillServesAndAnswersEachRequestOnce() throws Exception {
        // Refusing one request of each takes longer than any may wait.
        for (int i = 0; i < 3 * SHORT_DEADLINE_MILLIS / SHED_MILLIS; i++) {
            assertThat(connect().send(echo("a")).read().body()).isEqualTo("a");
        }
        var enough = new AtomicBoolean();
        List<FutureTask<String>> senders = new ArrayList<>();
        for (RawClient client : clients) {
            senders.add(new FutureTask<>(() -> {
                while (!enough.get()) {
                    assertThat(client.send(post("/shed", "", "")).read().status())
                            .isIn(204, 410);
                }
                return client.send(echo("b")).read().body();
            }));
        }
        senders.forEach(Thread::startVirtualThread);

        await(() -> shed.get() > 2 * senders.size());
        int servedBefore = served.get();
        await(() -> served.get() > servedBefore + senders.size());
        connect().send(post("/win", "", ""));
        deferred.take().accept(GONE);
        assertThat(clients.getLast().read().status()).isEqualTo(410);

        enough.set(true);
        for (FutureTask<String> sender : senders) {
            assertThat(sender.get()).isEqualTo("b");
        }
    }
}
