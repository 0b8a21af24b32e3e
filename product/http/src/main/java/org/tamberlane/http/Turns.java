package org.tamberlane.http;

import java.util.ArrayDeque;

/**
 * Shares one event loop between requests with a deadline and those that can wait. A client may pipeline thousands of the
 * second kind, so each turn of the loop takes only a few of them, from one connection after another.
 */
final class Turns {
    /** About half a millisecond of work. */
    private static final int PER_TURN = 128;

    /** Each request with a deadline may bring another, so they can't crowd those out. */
    private static final int PER_OTHER_REQUEST = 2;

    private static final int PER_CONNECTION = 32;

    private final ArrayDeque<Connection> waiting = new ArrayDeque<>();
    private int left = PER_TURN;
    private int leftForConnection = Integer.MAX_VALUE;
    private int otherRequests;
    private boolean blocked;

    void countRequest() {
        otherRequests++;
    }

    /** Whether a request that can wait may be handled now. If not, its connection is resumed in a later turn. */
    boolean take(Connection connection, boolean mustWait) {
        otherRequests--;
        blocked |= mustWait;
        if (mustWait || left <= 0 || leftForConnection <= 0) {
            waiting.add(connection);
            return false;
        }
        left--;
        leftForConnection--;
        return true;
    }

    /** Starts a turn with the connections that have waited longest. Returns whether the next should follow at once. */
    boolean next() {
        left = PER_TURN + PER_OTHER_REQUEST * otherRequests;
        otherRequests = 0;
        blocked = false;
        while (left > 0 && !blocked && !waiting.isEmpty()) {
            leftForConnection = PER_CONNECTION;
            waiting.remove().resume();
        }
        leftForConnection = Integer.MAX_VALUE;
        if (!waiting.isEmpty()) {
            left = 0;
        }
        return !waiting.isEmpty() && !blocked;
    }
}
