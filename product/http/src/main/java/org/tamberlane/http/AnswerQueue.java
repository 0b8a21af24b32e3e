package org.tamberlane.http;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.Places.Place;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Refusal;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.RefusedLine;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.load.Shedding.Verdict;
import org.tamberlane.http.socket.ClientSocket;

/** Hands one connection's requests to the handler, and sends their answers in the same order, as HTTP/1.1 requires. */
final class AnswerQueue implements Responder {
    private static final Logger LOG = LoggerFactory.getLogger(AnswerQueue.class);
    private static final int MOST_WAITING = 1024;

    /**
     * A sender of notices may pass that while its thread has fewer than this in all, as a kill loses unread wins. It is more
     * than a bidder keeps in memory, so it only bounds the answers that wait behind a slow one.
     */
    private static final int MOST_SHARED = 256 * MOST_WAITING;

    /** The rest lasts while the handler settles the slow answers. */
    private static final int SHORT_OF_PLACES_AT = MOST_SHARED / 4 * 3;

    private static final int MOST_SPARE_BYTES = 8 * 1024;
    /** Up to here it reads on, since wins may follow. */
    private static final int MOST_POSTPONED_BYTES = 32 * 1024;

    /** Where an answer goes. */
    private enum Route {
        OUTBOX,
        /** Behind an earlier answer that is deferred. */
        QUEUE,
        /** Nobody will hear it. */
        NOWHERE
    }

    private enum State {
        OPEN,
        /** The newest request's answer asks the client to close. If it sends another all the same, that is answered too. */
        RETIRING,
        /** It takes no more answers. Those in it are still sent. */
        ENDED
    }

    private final Connection connection;
    private final ClientSocket socket;

    private @Nullable Place firstWaiting;
    private @Nullable Place lastWaiting;
    private int waiting;
    private int postponedBytes;

    private State state = State.OPEN;
    /** The newest request is owed a no-bid. */
    private boolean withholds;

    // Of the request being handled.
    private @Nullable Request request;
    private long arrivalNanos;
    private int ticket = NO_TICKET;
    private Route route = Route.OUTBOX;
    private boolean last;

    AnswerQueue(Connection connection, ClientSocket socket) {
        this.connection = connection;
        this.socket = socket;
    }

    /** Makes ready for the next request's answer, and returns whether the client will hear it. */
    boolean next(boolean isLast) {
        sendWithheld();
        if (state == State.RETIRING) {
            if (lastWaiting != null) {
                lastWaiting.last = false;
            }
            state = State.OPEN;
        }
        route = hasEnded() || socket.hasOutputEnded() ? Route.NOWHERE : waiting > 0 ? Route.QUEUE : Route.OUTBOX;
        last = isLast;
        state = isLast ? State.ENDED : state;
        return route != Route.NOWHERE;
    }

    /** After {@link #next}, has that answer ask the client to go. */
    void retire() {
        if (state == State.OPEN) {
            state = State.RETIRING;
            last = true;
        }
    }

    void end() {
        state = State.ENDED;
    }

    /** Call {@link #next} first. */
    Kind handle(Request next, long socketArrivalNanos) {
        arrivalNanos = earliestOf(socketArrivalNanos, next.receivedMillis());
        return handle(next);
    }

    /** A proxy's stamp can only make a request older, so a wrong clock leaves the socket's own date in force. */
    private static long earliestOf(long socketNanos, long receivedMillis) {
        if (receivedMillis == Request.NOT_STAMPED) {
            return socketNanos;
        }
        long nowNanos = System.nanoTime();
        long waitedMillis = Math.clamp(System.currentTimeMillis() - receivedMillis, 0, Integer.MAX_VALUE);
        return nowNanos - Math.max(nowNanos - socketNanos, TimeUnit.MILLISECONDS.toNanos(waitedMillis));
    }

    private Kind handle(Request next) {
        request = next;
        try {
            return worker().handler.handle(next, this);
        } catch (RefusedException e) {
            send(e.refusal().answer());
            return Kind.URGENT; // Only their bodies are opened.
        } catch (RuntimeException e) {
            return fail(e);
        }
    }

    /** Call {@link #next} first. */
    Kind refuse(@Nullable RefusedLine line, Refusal refusal) {
        if (line == null) {
            send(refusal.answer());
            return Kind.KEYLESS;
        }
        try {
            return worker().handler.handleRefused(line, refusal.answer(), this);
        } catch (RuntimeException e) {
            return fail(e);
        }
    }

    private Kind fail(RuntimeException cause) {
        LOG.error("Failed to serve a request", cause);
        connection.cut();
        return Kind.KEYLESS;
    }

    /** Answers the requests that no longer wait for an earlier one. */
    void answerWaiting() {
        for (Place first; (first = firstWaiting) != null && first.isDue(); ) {
            firstWaiting = first.next;
            lastWaiting = firstWaiting == null ? null : lastWaiting;
            waiting--;
            route = socket.hasOutputEnded() ? Route.NOWHERE : Route.OUTBOX;
            last = first.last;
            if (first.answer != null) {
                send(first.answer);
            } else if (first.postponed != null) {
                postponedBytes -= first.postponed.length();
                arrivalNanos = first.arrivalNanos;
                ticket = first.ticket;
                worker().rations.count(handle(first.postponed));
                ticket = NO_TICKET;
            }
            worker().places.release(first);
        }
    }

    boolean hasEnded() {
        return state == State.ENDED;
    }

    boolean isRetiring() {
        return state == State.RETIRING;
    }

    boolean isEmpty() {
        return waiting == 0 && !withholds;
    }

    boolean isLong() {
        return waiting >= MOST_WAITING / 4;
    }

    boolean hasRoom() {
        return (waiting < MOST_WAITING || mayBorrow()) && postponedBytes < MOST_POSTPONED_BYTES;
    }

    private boolean mayBorrow() {
        return connection.traffic.bringsNotices() && worker().places.inUse() < MOST_SHARED;
    }

    int heldBytes() {
        return postponedBytes;
    }

    @Override
    public long arrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public long roundTripNanos() {
        return socket.roundTripNanos();
    }

    @Override
    public long sendDelayNanos(int bytes) {
        return socket.sendDelayNanos(bytes);
    }

    @Override
    public int answerBytes(byte[] body, int length) {
        return worker().outbox.mostBytes(body, length, Objects.requireNonNull(request));
    }

    @Override
    public void allow(long nanos) {
        worker().gathering.allow(nanos);
    }

    @Override
    public boolean shedIfOverloaded(long longestWaitNanos, double chance) {
        if (!worker().rations.hasQueue()) {
            return false;
        }
        long nowNanos = System.nanoTime();
        // The wait to be accepted is over by now, so shedding would not shorten it.
        long waitedNanos = Math.min(nowNanos - socket.arrivalNanos(), nowNanos - connection.openedNanos);
        boolean tooOld = waitedNanos > longestWaitNanos;
        // A pipeline's requests are cheap to refuse, and no dearer for a long queue.
        Verdict verdict = connection.traffic.pipelines()
                ? (tooOld ? Verdict.REFUSE : Verdict.SERVE)
                : worker().shedding.judge(nowNanos, tooOld, chance);
        if (verdict == Verdict.SERVE) {
            return false;
        }
        if (verdict == Verdict.WITHHOLD && route == Route.OUTBOX && !last) {
            withholds = true;
            worker().answerLater(connection);
        } else {
            send(Answer.NO_CONTENT);
        }
        return true;
    }

    @Override
    public void missedDeadline() {
        if (worker().rations.hasQueue() && !connection.traffic.pipelines()) {
            worker().shedding.servedTooLate();
        }
    }

    boolean withholds() {
        return withholds;
    }

    /** Its request came alone, so nothing in the outbox is ahead of it. */
    void sendWithheld() {
        if (withholds) {
            withholds = false;
            byte[] noBid = Answer.NO_CONTENT.bytes(false);
            socket.send(noBid, 0, noBid.length);
        }
    }

    @Override
    public void send(Answer answer) {
        switch (route) {
            case OUTBOX -> worker().outbox.add(socket, answer.bytes(last));
            case QUEUE -> addPlace().answer = answer;
            case NOWHERE -> {}
        }
    }

    @Override
    public void sendBefore(long deadlineNanos, byte[] json, int length, int tag) {
        boolean added = false;
        try {
            if (route != Route.OUTBOX || request == null) {
                send(Answer.NO_CONTENT);
                return;
            }
            long deadlineMillis = request.receivedMillis() == Request.NOT_STAMPED
                    ? Request.NOT_STAMPED
                    : request.receivedMillis() + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - arrivalNanos);
            worker().outbox.add(socket, json, length, request, last, deadlineNanos, deadlineMillis, tag);
            added = true;
        } finally {
            if (!added) {
                worker().handler.settle(tag, false);
            }
        }
    }

    @Override
    public int defer() {
        return (route == Route.NOWHERE ? worker().places.take() : addPlace()).ticket;
    }

    @Override
    public boolean isShortOfPlaces() {
        return worker().places.inUse() >= SHORT_OF_PLACES_AT;
    }

    @Override
    public boolean postponeIfBehind() {
        if (route == Route.QUEUE && request != null) {
            Place place = addPlace();
            place.postponed = request.copy();
            place.arrivalNanos = arrivalNanos;
            postponedBytes += request.length();
            return true;
        }
        return false;
    }

    @Override
    public int postpone() {
        if (route != Route.OUTBOX || request == null) {
            return NO_TICKET;
        }
        Place place = worker().places.take();
        place.owner = connection;
        place.last = last;
        place.postponed = request.copyInto(place.spare);
        place.spare = request.length() <= MOST_SPARE_BYTES ? place.postponed : null;
        place.awaitsResume = true;
        place.arrivalNanos = arrivalNanos;
        postponedBytes += request.length();
        // Any others came after it.
        place.next = firstWaiting;
        firstWaiting = place;
        lastWaiting = lastWaiting == null ? place : lastWaiting;
        waiting++;
        return place.ticket;
    }

    @Override
    public int ticket() {
        return ticket;
    }

    private Place addPlace() {
        Place place = worker().places.take();
        place.owner = connection;
        place.last = last;
        if (lastWaiting == null) {
            firstWaiting = place;
        } else {
            lastWaiting.next = place;
        }
        lastWaiting = place;
        waiting++;
        return place;
    }

    private Worker worker() {
        return connection.worker();
    }
}
