package org.tamberlane.http;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.http.Places.Place;
import org.tamberlane.http.RequestHandler.Kind;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Refusal;
import org.tamberlane.http.framing.RefusedException;
import org.tamberlane.http.framing.Request;
import org.tamberlane.http.framing.RequestReader;
import org.tamberlane.http.socket.ClientSocket;

/**
 * One client's requests, handed to the handler and answered in order. It belongs to its worker's thread.
 *
 * <p>A request is handled as soon as it has been read whole, and a socket is closed only once it has been read to its end. So
 * however a connection ends, it takes no request with it.
 */
final class Connection implements Responder {
    /** Enough to tell what a new connection is for. */
    static final int PROBE_BYTES = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
    private static final int FIRST_READ_BYTES = 4 * 1024;
    private static final int PATIENT_READ_BYTES = 16 * 1024;
    private static final int MOST_WAITING_ANSWERS = 1024;
    private static final int MOST_UNSENT_BYTES = 64 * 1024;
    /** Input that comes after a socket is cut resets the connection, which can destroy the last answer. */
    private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

    final ClientSocket socket;
    private final long openedNanos = System.nanoTime();
    private Worker worker;

    /** Present while a request is unfinished. */
    private @Nullable RequestReader reader;

    private @Nullable Place firstWaiting;
    private @Nullable Place lastWaiting;
    private int waiting;
    private int postponedBytes;
    private int heldBytes;
    private int readBytes = FIRST_READ_BYTES;

    private long unfinishedSinceNanos;
    private long cutAtNanos;
    private boolean keyed;
    private boolean sentUrgent;
    private boolean patient;
    /** The unfinished request's head has been asked for a key, and has one. */
    private boolean headSeen;

    private boolean headKeyed;
    /** Read since it last showed a key. */
    private long keylessBytes;

    /** It waits for a ration, and is not polled for input. */
    private boolean setAside;
    /** Its last read had a ration, and emptied the socket. So what comes next may be of another kind. */
    private boolean quiet;
    /** The last read had no ration, and is to be handled only if it is urgent. */
    private boolean peeking;
    /** It was not, so it waits in the reader. */
    private boolean peeked;

    /** An earlier request's answer is the last. */
    private boolean ended;

    private boolean wasCut;
    private boolean closed;

    // Of the request being handled.
    private @Nullable Request request;
    private long arrivalNanos;
    private boolean behind;
    private boolean last;
    private boolean unheard;

    Connection(Worker worker, ClientSocket socket) {
        this.worker = worker;
        this.socket = socket;
        cutAtNanos = openedNanos + worker.idleNanos;
    }

    /** Reads the socket, unless bytes of an earlier read are still to be handled, and returns the end of the input. */
    int receive(byte[] input, int at, boolean onlyToPeek) {
        peeking = onlyToPeek;
        return peeked ? at : socket.receive(input, at, peeking ? FIRST_READ_BYTES : readBytes());
    }

    /** Handles the requests that these bytes complete, and keeps the rest. */
    void serve(byte[] input, int from, int to) {
        RequestReader requests = reader;
        if (requests == null) {
            requests = worker.lendReader();
            unfinishedSinceNanos = socket.arrivalNanos();
        }
        requests.feed(input, from, to);
        quiet = !peeking && !socket.wasReadFull();
        peeked = peeking && !startsUrgent(requests);
        if (peeked) {
            peeking = false;
            requests.keepRest();
            reader = requests;
            worker.rations.setAside(this);
            return;
        }
        int others = 0;
        int handled = 0;
        keylessBytes += Math.max(to - from, Rations.BYTES_PER_REQUEST);
        for (Request next; (next = peek(requests)) != null; requests.advance()) {
            take(next.closes() || (worker.isDraining() && !requests.hasMore()));
            arrivalNanos = earliestOf(unfinishedSinceNanos, next.receivedMillis());
            unfinishedSinceNanos = socket.arrivalNanos();
            Kind kind = handle(next);
            worker.rations.count(kind);
            sentUrgent |= kind == Kind.URGENT;
            others += kind == Kind.URGENT ? 0 : 1;
            patient = others > (sentUrgent ? 1 : 0);
            handled++;
            headSeen = headKeyed = false;
            if (kind != Kind.KEYLESS) {
                markKeyed();
            }
        }
        requests.keepRest();
        if (requests.isEmpty()) {
            reader = null;
            worker.takeBack(requests);
            socket.endedBetweenRequests();
        } else {
            reader = requests;
            greet(requests, handled == 0);
        }
        if (headKeyed) {
            markKeyed();
        } else if (handled == others) {
            worker.rations.countRead(to - from, handled);
        }
    }

    private boolean startsUrgent(RequestReader requests) {
        peek(requests);
        Request head = requests.peekHead();
        return head != null && worker.handler.kindOf(head) == Kind.URGENT;
    }

    private @Nullable Request peek(RequestReader requests) {
        while (true) {
            try {
                return requests.peek();
            } catch (RefusedException e) {
                take(true);
                send(e.refusal().answer());
                headSeen = headKeyed = false;
            }
        }
    }

    /** Makes ready to answer the next request, or to drop the answer if nobody will hear it. */
    private void take(boolean isLast) {
        unheard = ended || socket.hasOutputEnded();
        behind = waiting > 0;
        last = isLast;
        // A worker that has just woken has an old date, which must not shorten the time.
        long idleAtNanos = worker.sockets.clock.emptyAtNanos() + worker.idleNanos;
        if (!unheard && idleAtNanos - cutAtNanos > 0) {
            cutAtNanos = idleAtNanos;
        }
        ended |= isLast;
    }

    /** A balancer's stamp can only make a request older, so a wrong clock leaves the socket's own date in force. */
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
            return worker.handler.handle(next, this);
        } catch (RefusedException e) {
            send(e.refusal().answer());
            return Kind.URGENT; // Only their bodies are opened.
        } catch (RuntimeException e) {
            LOG.error("Failed to serve a request", e);
            cut();
            return Kind.KEYLESS;
        }
    }

    /** Looks at the head of a request whose body is still to come. */
    private void greet(RequestReader requests, boolean alone) {
        Request head = requests.peekHead();
        if (head != null && !headSeen) {
            headSeen = true;
            Kind kind = worker.handler.kindOf(head);
            headKeyed = kind != Kind.KEYLESS;
            patient &= !(alone && kind == Kind.URGENT);
        }
        if (head != null && !ended && requests.takeExpectation()) {
            take(false);
            send(Answer.CONTINUE);
        }
    }

    private void markKeyed() {
        keylessBytes = 0;
        if (!keyed) {
            keyed = true;
            socket.markKeyed();
        }
    }

    @Override
    public long arrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public void allow(long nanos) {
        worker.gathering.allow(nanos);
    }

    @Override
    public long backlogNanos(long nowNanos) {
        // The wait to be accepted is over by now, so shedding would not shorten it.
        return worker.rations.hasQueue() ? Math.min(nowNanos - socket.arrivalNanos(), nowNanos - openedNanos) : 0;
    }

    @Override
    public void send(Answer answer) {
        if (unheard) {
            return;
        }
        if (behind) {
            addPlace().answer = answer;
        } else {
            worker.outbox.add(socket, answer.bytes(last));
        }
    }

    @Override
    public void sendBefore(long deadlineNanos, byte[] json, int length, int tag) {
        boolean added = false;
        try {
            if (behind || unheard || request == null) {
                send(Answer.NO_CONTENT);
                return;
            }
            long deadlineMillis = request.receivedMillis() == Request.NOT_STAMPED
                    ? Request.NOT_STAMPED
                    : request.receivedMillis() + TimeUnit.NANOSECONDS.toMillis(deadlineNanos - arrivalNanos);
            worker.outbox.add(socket, json, length, request.acceptsGzip(), last, deadlineNanos, deadlineMillis, tag);
            added = true;
        } finally {
            if (!added) {
                worker.handler.settle(tag, false);
            }
        }
    }

    @Override
    public int defer() {
        return (unheard ? worker.places.take() : addPlace()).ticket;
    }

    @Override
    public boolean postponeIfBehind() {
        if (behind && !unheard && request != null) {
            Place place = addPlace();
            place.postponed = request.copy();
            place.arrivalNanos = arrivalNanos;
            postponedBytes += request.length();
            return true;
        }
        return false;
    }

    private Place addPlace() {
        Place place = worker.places.take();
        place.owner = this;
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

    /** Answers the requests that no longer wait for an earlier one. */
    void answerWaiting() {
        for (Place first; (first = firstWaiting) != null && (first.answer != null || first.postponed != null); ) {
            firstWaiting = first.next;
            lastWaiting = firstWaiting == null ? null : lastWaiting;
            waiting--;
            unheard = socket.hasOutputEnded();
            behind = false;
            last = first.last;
            if (first.answer != null) {
                send(first.answer);
            } else if (first.postponed != null) {
                postponedBytes -= first.postponed.length();
                arrivalNanos = first.arrivalNanos;
                worker.rations.count(handle(first.postponed));
            }
            worker.places.release(first);
        }
    }

    /** Reads on, holds the client back or ends the connection, as its state requires. The outbox must be empty. */
    void settle() {
        if (closed) {
            return;
        }
        boolean answered = socket.hasOutputEnded() || (waiting == 0 && socket.unsentBytes() == 0);
        closed = answered && socket.hasInputEnded() && !peeked;
        if (reader != null && socket.hasOutputEnded()) {
            // Only a notice can still matter, and its head says all.
            reader.dropLargeBody();
        }
        int nowHeld =
                closed || wasCut ? 0 : (reader == null ? 0 : reader.heldBytes()) + postponedBytes + socket.heldBytes();
        worker.countHeld(nowHeld - heldBytes);
        heldBytes = nowHeld;
        if (closed) {
            socket.unwatch();
            worker.closeLater(this);
            return;
        }
        if (ended && answered && !socket.hasOutputEnded()) {
            socket.endOutput();
            cutAtNanos = System.nanoTime() + LINGER_NANOS;
        }
        socket.watchChanges(!setAside && wantsInput());
    }

    boolean wantsInput() {
        return socket.hasOutputEnded()
                || (waiting < MOST_WAITING_ANSWERS && postponedBytes == 0 && socket.unsentBytes() < MOST_UNSENT_BYTES);
    }

    /**
     * Whether its next input is likely to have no deadline: its last requests had none, or it has sent more than a head and shown
     * no key. A bid connection may carry a notice now and then.
     */
    boolean isPatient() {
        return patient || keylessBytes > RequestReader.MAX_HEAD_BYTES;
    }

    /** Whether it is likely to bring notices. A client that has only left brings none, and must not keep its place. */
    boolean needsRoom() {
        return patient && keyed && (peeked || socket.hasMoreThanItsEnd());
    }

    /** Whether to look at its next request before it is set aside, as a pool sends any kind on any idle connection. */
    boolean mayPeek() {
        return quiet && reader == null && waiting == 0 && !ended;
    }

    boolean hasPeekedRequestsDue() {
        return peeked && !setAside;
    }

    boolean isUrgent() {
        return sentUrgent && !isPatient();
    }

    /** How much to read next. All that is read is handled at once, so a connection gets large reads only by needing them. */
    private int readBytes() {
        if (isPatient()) {
            return PATIENT_READ_BYTES;
        }
        if (!keyed && !worker.rations.takesPatient()) {
            return PROBE_BYTES;
        }
        if (socket.wasReadFull()) {
            readBytes = Math.min(4 * readBytes, ClientSocket.MOST_READ_BYTES);
        }
        return readBytes;
    }

    boolean isKeyed() {
        return keyed;
    }

    int heldBytes() {
        return heldBytes;
    }

    boolean isSetAside() {
        return setAside;
    }

    void setAside(boolean setAside) {
        this.setAside = setAside;
    }

    boolean canMove() {
        return reader == null && waiting == 0 && heldBytes == 0 && !setAside;
    }

    void moveTo(Worker next) {
        worker = next;
        socket.moveTo(next.sockets);
    }

    /** Gives up the memory that it holds, once what has arrived is read. */
    void evict() {
        take(true);
        send(Refusal.OUT_OF_BUFFERS.answer());
        cut();
    }

    void cutIfIdle(long nowNanos) {
        socket.sendUnsent();
        if (nowNanos - cutAtNanos > 0 && !setAside && (waiting == 0 || socket.hasOutputEnded())) {
            cut();
        }
    }

    void cut() {
        wasCut = true;
        worker.outbox.flush();
        socket.cut();
    }
}
