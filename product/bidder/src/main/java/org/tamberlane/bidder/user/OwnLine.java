package org.tamberlane.bidder.user;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.tamberlane.profiles.store.Line;
import org.tamberlane.profiles.store.StoreReader;

/**
 * Keeps a {@link Line} for one request thread while that is busy, which spares two threads a wake-up for each question. At the
 * least trouble the line is dropped, and its questions go to the reader that all threads share. See journal/one-auction.md.
 */
final class OwnLine {
    /** So many questions within a second earn a line, and a second with none ends it. */
    static final int BUSY_QUESTIONS = 64;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** No later answer is read, since its seal would pass for a fresh one. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final Logger LOG = LoggerFactory.getLogger(OwnLine.class);

    private final ArrayDeque<Question> sent = new ArrayDeque<>();
    private @Nullable CompletableFuture<@Nullable Line> dialled;
    private @Nullable Line line;

    /** The one that the line came from. */
    private @Nullable StoreReader source;

    private long askedNanos;
    private long countedFromNanos = System.nanoTime();
    private int counted;

    /** False if it has to go to the reader. */
    @SuppressWarnings("ReferenceEquality")
    boolean ask(Question question, StoreReader reader, long nowNanos) {
        if (line == null) {
            lookForLine(reader, nowNanos);
        }
        if (line != null && (source != reader || nowNanos - askedNanos > SECOND_NANOS)) {
            drop(nowNanos);
        }
        if (line == null) {
            return false;
        }
        try {
            line.ask(question.asked, question.askedCount);
        } catch (IOException | RuntimeException e) {
            dropFor(e, nowNanos);
            return false;
        }
        askedNanos = nowNanos;
        sent.add(question);
        return true;
    }

    /** Whether an answer may come that wakes nobody. */
    boolean awaitsAnswer() {
        return !sent.isEmpty();
    }

    void takeAnswers() {
        for (Question oldest; line != null && (oldest = sent.peek()) != null; ) {
            long nowNanos = System.nanoTime();
            try {
                if (nowNanos - oldest.dueNanos > PATIENCE_NANOS) {
                    throw new IOException("the store is slow");
                }
                if (!line.takeAnswer(oldest)) {
                    return;
                }
                sent.remove().finished = true;
                if (!oldest.isLastSealLive) {
                    throw new IOException("the store has no seal");
                }
            } catch (IOException | RuntimeException e) {
                dropFor(e, nowNanos);
            }
        }
    }

    /** It dials at most once in each second that it counts. */
    private void lookForLine(StoreReader reader, long nowNanos) {
        if (dialled != null) {
            if (dialled.isDone()) {
                line = dialled.join();
                dialled = null;
            }
            return;
        }
        if (nowNanos - countedFromNanos > SECOND_NANOS) {
            countedFromNanos = nowNanos;
            counted = 0;
        }
        if (++counted == BUSY_QUESTIONS && reader.hasLines()) {
            source = reader;
            askedNanos = nowNanos;
            dialled = CompletableFuture.supplyAsync(
                    () -> dial(reader), Thread.ofPlatform().daemon().name("store-dial")::start);
        }
    }

    private static @Nullable Line dial(StoreReader reader) {
        try {
            return reader.openLine();
        } catch (IOException | RuntimeException e) {
            LOG.debug("A request thread gets no line to the store of users", e);
            return null;
        }
    }

    /** A slow or distant store is an ordinary cause, and anything else is a bug. */
    private void dropFor(Exception cause, long nowNanos) {
        LOG.atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
                .log("A request thread gives up its own line to the store of users", cause);
        drop(nowNanos);
    }

    private void drop(long nowNanos) {
        if (line != null) {
            line.close();
            line = null;
        }
        for (Question question; (question = sent.poll()) != null; ) {
            if (question.dueNanos - nowNanos > 0) {
                question.handOver();
            } else {
                question.finished = true;
            }
        }
    }
}
