package org.tamberlane.http;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.RequestHandler.Kind;

/**
 * The one rule for overload: requests that can still meet a deadline come first, and all other work gets a ration of each turn.
 * Past its ration a connection is set aside, unread, so that its requests wait in the kernel and its client is held back.
 *
 * <p>Even an unread request costs a read and a write, which is most of what a bid costs. So a thread that answered all of an excess
 * at once would soon make no bids at all.
 */
final class Rations {
    /** About half a millisecond of requests without a deadline. */
    private static final int LEAST_PATIENT = 128;
    /** Each urgent request may bring another, so they can't crowd those out. */
    private static final int PATIENT_PER_URGENT = 2;

    private static final int LEAST_LATE = 32;
    private static final int URGENT_PER_LATE = 12;

    /** Of accepts and of closes, each of which costs about as much as a request. */
    private static final int LEAST_CHORES = 32;

    private static final int URGENT_PER_CHORE = 4;

    private final ArrayDeque<Connection> late = new ArrayDeque<>();
    private final ArrayDeque<Connection> patient = new ArrayDeque<>();
    private final ArrayDeque<Connection> awaitingRoom = new ArrayDeque<>();

    private boolean room;
    private int patientLeft;
    private int lateLeft;
    private int urgentLastTurn;
    private int urgent;
    private int requests;

    /** Without {@code room}, the handler wants no patient requests. */
    void startTurn(boolean room) {
        this.room = room;
        urgentLastTurn = urgent;
        urgent = requests = 0;
        patientLeft = patientRation();
        lateLeft = LEAST_LATE + urgentLastTurn / URGENT_PER_LATE;
        while (room && !awaitingRoom.isEmpty()) {
            patient.add(awaitingRoom.remove());
        }
    }

    /** Sets a connection aside if it must not be read now. */
    boolean setsAside(Connection connection, long nowNanos) {
        ArrayDeque<Connection> queue;
        if (!connection.isPatient()) {
            queue = connection.isNewlyLate(nowNanos) ? late : null;
        } else if (patientLeft <= 0) {
            queue = patient;
        } else {
            queue = !room && connection.isKeyed() ? awaitingRoom : null;
        }
        if (queue != null) {
            connection.setAside(true);
            queue.add(connection);
        }
        return queue != null;
    }

    /** The connection that has been set aside longest, of those whose ration is not used up. */
    @Nullable
    Connection next() {
        if (lateLeft > 0 && !late.isEmpty()) {
            lateLeft--;
            return late.remove();
        }
        return patientLeft > 0 ? patient.poll() : null;
    }

    void count(Kind kind, boolean wasLate) {
        requests++;
        if (kind != Kind.URGENT) {
            patientLeft--;
        } else if (!wasLate) {
            urgent++;
        }
    }

    boolean takesPatient() {
        return room && patientLeft > 0;
    }

    /** Whether a connection waits only for the next turn. */
    boolean hasWaiting() {
        return !late.isEmpty() || !patient.isEmpty();
    }

    int requests() {
        return requests;
    }

    int chores() {
        return LEAST_CHORES + urgentLastTurn / URGENT_PER_CHORE;
    }

    /** More than a turn's patient requests, so that their answers keep up. */
    int answers() {
        return 4 * patientRation();
    }

    private int patientRation() {
        return LEAST_PATIENT + PATIENT_PER_URGENT * urgentLastTurn;
    }
}
