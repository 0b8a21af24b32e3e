package org.tamberlane.http;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.socket.ClientSocket;

/** One client's requests, handed to the handler and answered in order. It belongs to its worker's thread. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Connection implements ClientSocket.Listener, Responder {
    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int MAX_WAITING_ANSWERS = 4096;
    /** Closing with input unread resets the connection, which can destroy the last answer. */
    private static final Duration LINGER = Duration.ofSeconds(2);

    private final Worker worker;
    private final ClientSocket socket;
    private final Outbox outbox;
    private final long openedNanos = System.nanoTime();

    /** Present while there are bytes to serve. */
    private @Nullable RequestReader reader;

    private @Nullable Place firstWaiting;
    private @Nullable Place lastWaiting;
    private int waiting;

    private long arrivalNanos;
    private long lastReadArrivalNanos;
    private long lastRequestNanos = openedNanos;
    private long receivedMillis;
    private boolean acceptsGzip;
    private boolean serving;
    private boolean postponed;
    private boolean awaitsTurn;
    private boolean writeQueued;
    /** The request being handled, or an earlier one, is the last that will be answered. */
    private boolean ending;

    private boolean ended;
    private boolean inputClosed;

    Connection(Worker worker, ClientSocket socket) {
        this.worker = worker;
        this.socket = socket;
        outbox = new Outbox(worker.output, socket);
    }

    @Override
    public void received(ByteBuf bytes, long earliestArrivalNanos) {
        while (bytes.isReadable() && !ending) {
            int length = Math.min(bytes.readableBytes(), worker.input.length);
            bytes.readBytes(worker.input, 0, length);
            if (!postponed) {
                lastReadArrivalNanos = earliestArrivalNanos;
            }
            if (reader == null) {
                reader = worker.lendReader();
                arrivalNanos = lastReadArrivalNanos;
            }
            serve(reader, length);
        }
    }

    /** Serves what the reader holds, and {@code newBytes} more from the worker's array. */
    private void serve(RequestReader requests, int newBytes) {
        boolean keepsBytes = false;
        serving = true;
        postponed = awaitsTurn;
        try {
            requests.feed(worker.input, newBytes);
            Request request;
            while (!ending && !postponed && (request = requests.peek()) != null) {
                handle(request, requests);
            }
            if (!ending && !postponed && requests.takeExpectation()) {
                send(Answer.CONTINUE);
            }
            if (!ending && !requests.isEmpty()) {
                requests.keepRest();
                keepsBytes = true;
            }
        } catch (RefusedException e) {
            ending = true;
            postponed = false;
            send(e.refusal().answer());
        } catch (RuntimeException e) {
            LOG.error("Failed to serve a request", e);
            ending = true;
            socket.close();
        } finally {
            serving = false;
            if (!keepsBytes) {
                returnReader();
            }
        }
    }

    private void handle(Request request, RequestReader requests) {
        worker.clock.countRequest();
        worker.turns.countRequest();
        acceptsGzip = request.acceptsGzip();
        receivedMillis = request.receivedMillis();
        if (receivedMillis != Request.NOT_STAMPED) {
            countWaitInBalancer();
        }
        ending = request.closes() || (worker.isDraining() && !requests.hasMore());
        try {
            worker.handler.handle(request, this);
        } catch (RefusedException e) {
            send(e.refusal().answer());
        }
        if (postponed) {
            ending = false;
        } else {
            requests.advance();
            arrivalNanos = lastReadArrivalNanos;
            lastRequestNanos = worker.clock.emptyAtNanos();
        }
    }

    /** A stamp can only make a request older, so a wrong clock leaves the socket's own date in force. */
    private void countWaitInBalancer() {
        long nowNanos = System.nanoTime();
        long waitedMillis = Math.clamp(System.currentTimeMillis() - receivedMillis, 0, Integer.MAX_VALUE);
        arrivalNanos = nowNanos - Math.max(nowNanos - arrivalNanos, TimeUnit.MILLISECONDS.toNanos(waitedMillis));
    }

    private void returnReader() {
        if (reader != null) {
            worker.takeBack(reader);
            reader = null;
        }
    }

    @Override
    public long arrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long backlogNanos(long nowNanos) {
        // The wait to be accepted is over by now, so shedding would not shorten it.
        return worker.clock.hasQueue() ? Math.min(nowNanos - lastReadArrivalNanos, nowNanos - openedNanos) : 0;
    }

    @Override
    public boolean isOverloaded() {
        return worker.clock.isOverloaded();
    }

    @Override
    public void send(Answer answer) {
        if (waiting == 0) {
            outbox.add(answer.bytes(ending));
        } else {
            addPlace().answer = answer;
        }
    }

    @Override
    public void sendBefore(long deadlineNanos, ByteBuffer json, Outcome outcome) {
        boolean added = false;
        try {
            if (waiting == 0) {
                long deadlineMillis = receivedMillis == Request.NOT_STAMPED
                        ? Request.NOT_STAMPED
                        : receivedMillis + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - arrivalNanos);
                outbox.add(json, acceptsGzip, ending, deadlineNanos, deadlineMillis, outcome);
                added = true;
            } else {
                send(Answer.NO_CONTENT);
            }
        } finally {
            if (!added) {
                outcome.accept(false);
            }
        }
    }

    @Override
    public Consumer<Answer> defer() {
        return addPlace();
    }

    @Override
    public boolean postponeIfBehind() {
        postponed = waiting > 0;
        return postponed;
    }

    @Override
    public boolean postponeUntilItsTurn(boolean mustWait) {
        // A request that waits keeps its bytes. With no room for them it would be refused unread, and a win would be
        // lost.
        postponed = awaitsTurn = !worker.budget.isHalfUsed() && !worker.turns.take(this, mustWait);
        return postponed;
    }

    /** Its turn has come. */
    void resume() {
        awaitsTurn = false;
        if (postponed && reader != null && socket.isOpen()) {
            serve(reader, 0);
        }
        settle();
    }

    private Place addPlace() {
        var place = new Place(ending);
        if (lastWaiting == null) {
            firstWaiting = place;
        } else {
            lastWaiting.next = place;
        }
        lastWaiting = place;
        waiting++;
        return place;
    }

    void writeWaiting() {
        writeQueued = false;
        while (firstWaiting != null && firstWaiting.answer != null) {
            outbox.add(firstWaiting.answer.bytes(firstWaiting.last));
            firstWaiting = firstWaiting.next;
            waiting--;
        }
        if (waiting == 0) {
            lastWaiting = null;
            if (postponed && reader != null && socket.isOpen()) {
                serve(reader, 0);
            }
        }
        settle();
    }

    /** Flushes, then reads on, holds the client back or ends the connection, as its state requires. */
    @Override
    public void settle() {
        if (serving) {
            return;
        }
        outbox.flush();
        if (!socket.isOpen()) {
            return;
        }
        if (inputClosed && waiting == 0 && !awaitsTurn) {
            socket.finish();
        } else if (ending && waiting == 0) {
            end();
        } else if (!inputClosed) {
            socket.setReading(!postponed && waiting < MAX_WAITING_ANSWERS && socket.isWritable());
        }
    }

    private void end() {
        if (!ended) {
            ended = true;
            socket.setReading(true);
            socket.finishOutput();
            worker.loop.schedule(socket::close, LINGER.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    void closeIfIdle(long nowNanos, Duration timeout) {
        if (waiting == 0 && !awaitsTurn && nowNanos - lastRequestNanos > timeout.toNanos()) {
            socket.close();
        }
    }

    @Override
    public void inputClosed() {
        inputClosed = true;
        settle();
    }

    @Override
    public void closed() {
        ending = true;
        outbox.flush(); // Nothing can be sent any more, but the outcomes must be told.
        returnReader();
        worker.forget(this);
    }

    /** A request's place in the order of answers. */
    private final class Place implements Consumer<Answer> {
        private final boolean last;
        private @Nullable Answer answer;
        private @Nullable Place next;

        Place(boolean last) {
            this.last = last;
        }

        @Override
        public void accept(Answer given) {
            try {
                worker.loop.execute(() -> {
                    answer = given;
                    if (!writeQueued) { // Answers tend to come many at a time, and can share one write.
                        writeQueued = true;
                        worker.loop.execute(Connection.this::writeWaiting);
                    }
                });
            } catch (RejectedExecutionException e) {
                LOG.debug("An answer came after the listener had closed");
            }
        }
    }
}
