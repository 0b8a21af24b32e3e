package org.tamberlane.http;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.RequestHandler.Kind;

/**
 * Requests with a deadline come first, and all other work gets a ration of each turn. Past its ration a connection is set aside,
 * unread, so that its requests wait in the kernel and its client is held back.
 */
final class Rations {
    /** About half a millisecond of requests without a deadline. */
    private static final int LEAST_PATIENT = 128;
    /** Each urgent request may bring another, so they can't crowd those out. */
    private static final int PATIENT_PER_URGENT = 2;

    /** So many bytes of empty lines or tiny chunks cost as much as a request, and so does a read of fewer. */
    static final int BYTES_PER_REQUEST = 512;

    /** Each costs about as much as a request. */
    private static final int LEAST_CLOSES = 32;

    private static final int URGENT_PER_CLOSE = 16;
    /** So many in two turns are a queue, and not only a pause. */
    private static final int QUEUE_REQUESTS = 64;

    private final ArrayDeque<Connection> patient = new ArrayDeque<>();
    private final ArrayDeque<Connection> awaitingRoom = new ArrayDeque<>();
    /** One at a time joins the patient, so that those wait behind no more. */
    private final ArrayDeque<Connection> flooding = new ArrayDeque<>();

    /** The one that has joined them, until the end of the turn that reads it. */
    private @Nullable Connection admitted;

    private boolean admittedHasLeft;
    private boolean room;
    private int patientLeft;
    private int urgentLastTurn;
    private int urgent;
    private int requests;

    /** Without {@code room}, the handler wants no patient requests. */
    void startTurn(boolean room) {
        this.room = room;
        urgentLastTurn = urgent;
        urgent = requests = 0;
        patientLeft = patientRation();
        while (room && !awaitingRoom.isEmpty()) {
            patient.add(awaitingRoom.remove());
        }
        admitted = admittedHasLeft ? null : admitted;
        admittedHasLeft = false;
        if (room && admitted == null && !flooding.isEmpty()) {
            admitted = flooding.remove();
            patient.add(admitted);
        }
    }

    /** Whether a connection's requests must not be handled now. */
    boolean holdsBack(Connection connection) {
        return connection.traffic.isPatient() && (patientLeft <= 0 || (!room && connection.needsRoom()));
    }

    void setAside(Connection connection) {
        connection.setAside(true);
        if (connection.floods() && connection.needsRoom()) {
            flooding.add(connection);
        } else {
            (patientLeft > 0 && !room ? awaitingRoom : patient).add(connection);
        }
    }

    /** The connection that has been set aside longest, while the ration lasts. */
    @Nullable
    Connection next() {
        Connection next = patientLeft > 0 ? patient.poll() : null;
        admittedHasLeft |= next != null && next.equals(admitted);
        return next;
    }

    void count(Kind kind) {
        requests++;
        if (kind == Kind.URGENT) {
            urgent++;
        } else {
            patientLeft--;
        }
    }

    /** Counts a read that served no urgent request, beyond the {@code requests} in it that were counted. */
    void countRead(int bytes, int requests) {
        patientLeft -= Math.max(0, Math.ceilDiv(bytes, BYTES_PER_REQUEST) - 2 * requests);
    }

    boolean hasQueue() {
        return urgent + urgentLastTurn >= QUEUE_REQUESTS;
    }

    boolean takesPatient() {
        return room && patientLeft > 0;
    }

    /** Whether a connection waits only for the next turn. */
    boolean hasWaiting() {
        return !patient.isEmpty() || (room && !flooding.isEmpty());
    }

    int requests() {
        return requests;
    }

    int closes() {
        return LEAST_CLOSES + urgentLastTurn / URGENT_PER_CLOSE;
    }

    /** More than a turn's patient requests, so that their answers keep up. */
    int answers() {
        return 4 * patientRation();
    }

    private int patientRation() {
        return LEAST_PATIENT + PATIENT_PER_URGENT * urgentLastTurn;
    }
}
