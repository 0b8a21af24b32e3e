package org.tamberlane.exchange.net;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.record.Event;

/**
 * Connections to one address, used in rotation, and the calls that wait for one. While the address refuses
 * connections, calls fail at once and a single connection is tried ten times a second. Owned by one thread.
 */
public final class Pool {
    private static final long REDIAL_MICROS = 100_000;
    private static final long OVERDUE_CHECK_MICROS = 500_000;
    private static final int DIALS_PER_TURN = 8;

    private final Sockets sockets;
    private final InetSocketAddress address;
    private final @Nullable TlsClient tls;
    private final Limits limits;
    private final Text request = new Text();
    private final SequencedSet<Connection> all = new LinkedHashSet<>();
    private final ArrayDeque<Connection> free = new ArrayDeque<>();
    private final ArrayDeque<Call> waiting = new ArrayDeque<>();
    private int extraConnections;
    private int dialling;
    private boolean refused;
    private long nextDialMicros;
    private long nextOverdueCheckMicros;

    /**
     * @param standing connections that are kept open
     * @param most connections, opened while calls wait
     * @param depth calls that one connection carries at a time
     */
    public record Limits(int standing, int most, int depth, long answerPatienceMicros) {}

    /** Without {@code tls}, it speaks plain HTTP. */
    public Pool(Sockets sockets, InetSocketAddress address, @Nullable TlsClient tls, Limits limits) {
        this.tls = tls;
        this.sockets = sockets;
        this.address = address;
        this.limits = limits;
    }

    public void submit(Call call, long nowMicros) {
        waiting.add(call);
        sendWaiting(nowMicros);
    }

    public void addConnections(int count) {
        extraConnections += count;
    }

    /** Call this often. */
    public void tend(long nowMicros) {
        sendWaiting(nowMicros);
        dial(nowMicros);
        if (nowMicros >= nextOverdueCheckMicros) {
            nextOverdueCheckMicros = nowMicros + OVERDUE_CHECK_MICROS;
            all.stream()
                    .filter(connection -> connection.isOverdue(nowMicros, limits.answerPatienceMicros()))
                    .toList()
                    .forEach(connection -> connection.close(Event.TIMED_OUT));
        }
    }

    /** Fails every call that has not ended. */
    public void abandon(long nowMicros) {
        List.copyOf(all).forEach(connection -> connection.close(Event.TIMED_OUT));
        sendWaiting(Long.MAX_VALUE, nowMicros);
    }

    void connected(Connection connection) {
        dialling--;
        refused = false;
        free.add(connection);
    }

    void answered(Connection connection) {
        if (connection.awaited() == limits.depth() - 1) {
            free.add(connection);
        }
    }

    void closed(Connection connection, boolean wasEstablished) {
        all.remove(connection);
        free.remove(connection);
        if (!wasEstablished) {
            dialling--;
            refused = all.size() == dialling;
            nextDialMicros = WallClock.micros() + REDIAL_MICROS;
        }
    }

    private void sendWaiting(long nowMicros) {
        sendWaiting(nowMicros, nowMicros);
    }

    private void sendWaiting(long expiryMicros, long nowMicros) {
        for (Call call = waiting.peek(); call != null; call = waiting.peek()) {
            if (refused || call.sendByMicros() < expiryMicros) {
                waiting.remove();
                call.sentMicros = nowMicros;
                call.writtenMicros = nowMicros;
                call.failed(Event.NOT_SENT, nowMicros);
            } else if (free.isEmpty()) {
                return;
            } else {
                Connection connection = free.removeFirst();
                if (connection.send(waiting.remove(), request) && connection.awaited() < limits.depth()) {
                    free.add(connection);
                }
            }
        }
    }

    private void dial(long nowMicros) {
        int needed = Math.max(limits.standing(), Math.min(limits.most(), all.size() - dialling + waiting.size()));
        int missing = (refused ? 1 : needed + extraConnections) - all.size();
        for (int i = 0; i < Math.min(missing, DIALS_PER_TURN) && nowMicros >= nextDialMicros; i++) {
            var connection = new Connection(this, sockets, address, tls);
            if (connection.open()) {
                all.add(connection);
                dialling++;
            } else {
                nextDialMicros = nowMicros + REDIAL_MICROS;
            }
        }
    }
}
