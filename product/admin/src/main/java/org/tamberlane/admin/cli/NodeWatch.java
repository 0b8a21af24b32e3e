package org.tamberlane.admin.cli;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Tells a node that is frozen from one that is busy with a long call, by asking it something that takes no work. */
record NodeWatch(HttpClient http, URI probe) {
    static final Duration SILENCE = Duration.ofSeconds(5);
    static final String FROZEN = "it has answered nothing for " + SILENCE.toSeconds() + " s";

    private static final Duration PROBE_GAP = Duration.ofSeconds(1);

    /** Hangs up unless the answer begins within the limit. From JDK 26, a request's own time-out also ends its body. */
    CompletableFuture<HttpResponse<InputStream>> ask(HttpRequest request, Duration limit) {
        var sent = http.sendAsync(request, HttpResponse.BodyHandlers.ofInputStream());
        return sent.copy().orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS).exceptionallyCompose(failure -> {
            if (!(failure instanceof TimeoutException)) {
                return CompletableFuture.failedFuture(failure);
            }
            sent.cancel(true);
            return CompletableFuture.failedFuture(new HttpTimeoutException("request timed out"));
        });
    }

    /** Fails unless the node answers within the limit. */
    CompletableFuture<HttpResponse<Void>> probe(Duration limit) {
        return http.sendAsync(
                HttpRequest.newBuilder(probe).timeout(limit).build(), HttpResponse.BodyHandlers.discarding());
    }

    /** Calls {@code onSilence} after each probe that gets no answer, until that returns true or the thread is interrupted. */
    Thread keep(BooleanSupplier onSilence) {
        return probeUntil(isSilent -> isSilent && onSilence.getAsBoolean());
    }

    /** The same body, which breaks off if a read waits for as long as the node is silent, or else for {@code longestWait}. */
    InputStream guard(InputStream body, Duration longestWait) {
        return new Guarded(body, longestWait);
    }

    private Thread probeUntil(Predicate<Boolean> isDoneGivenSilence) {
        return Thread.startVirtualThread(() -> {
            try {
                do {
                    Thread.sleep(PROBE_GAP);
                } while (!isDoneGivenSilence.test(isSilent()));
            } catch (InterruptedException _) {
                // The call has ended.
            }
        });
    }

    private boolean isSilent() throws InterruptedException {
        try {
            http.send(HttpRequest.newBuilder(probe).timeout(SILENCE).build(), HttpResponse.BodyHandlers.discarding());
            return false;
        } catch (IOException e) {
            return e instanceof HttpTimeoutException;
        }
    }

    private final class Guarded extends FilterInputStream {
        private static final long NOT_READING = Long.MIN_VALUE;

        private final AtomicLong readingSinceNanos = new AtomicLong(NOT_READING);
        private final Thread watcher;

        Guarded(InputStream body, Duration longestWait) {
            super(body);
            watcher = probeUntil(isSilent -> closeIfStuckFor(isSilent ? SILENCE : longestWait));
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            readingSinceNanos.set(System.nanoTime());
            try {
                return in.read(into, offset, length);
            } finally {
                readingSinceNanos.set(NOT_READING);
            }
        }

        @Override
        public void close() throws IOException {
            watcher.interrupt();
            in.close();
        }

        private boolean closeIfStuckFor(Duration limit) {
            long sinceNanos = readingSinceNanos.get();
            if (sinceNanos == NOT_READING
                    || Duration.ofNanos(System.nanoTime() - sinceNanos).compareTo(limit) < 0) {
                return false;
            }
            try {
                in.close();
                return true;
            } catch (IOException _) {
                return false;
            }
        }
    }
}
