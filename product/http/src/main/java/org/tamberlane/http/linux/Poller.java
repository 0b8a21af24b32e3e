package org.tamberlane.http.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** One thread's epoll set. Each poll reports every file that is ready, so it proves the others empty. */
public final class Poller implements AutoCloseable {
    public static final int READ = 1;
    public static final int WRITE = 4;
    public static final int HANG_UP = 0x2000;
    /** Report a file only when something new has happened to it, which saves looking at it again in the next poll. */
    public static final int EDGE_TRIGGERED = 1 << 31;

    public static final int NO_FILE = -1;

    private static final int ADD = 1;
    private static final int DELETE = 2;
    private static final int MODIFY = 3;

    /** An {@code epoll_event} is packed only on x86-64. */
    private static final int DATA_AT = Libc.X86 ? 4 : 8;

    private static final int EVENT_BYTES = DATA_AT + Long.BYTES;

    private static final MemorySegment CREATE = Libc.find("epoll_create1");
    private static final MemorySegment CONTROL = Libc.find("epoll_ctl");
    private static final MemorySegment WAIT = Libc.find("epoll_wait");
    private static final MemorySegment EVENTFD = Libc.find("eventfd");
    private static final MemorySegment WRITE_EVENT = Libc.find("eventfd_write");

    /** A file that one poll reports after it has rung, behind those that were ready by then. */
    public record Bell(int fd) {
        public void ring() {
            Libc.call(WRITE_EVENT, fd, 1, 0, 0, 0);
        }

        public void close() {
            Libc.close(fd);
        }
    }

    private final int epoll = Libc.require(Libc.call(CREATE, Libc.CLOEXEC, 0, 0, 0, 0), "epoll_create1");
    private final Bell bell;
    private final MemorySegment change = Arena.ofAuto().allocate(JAVA_LONG, 2);
    private final TimerFile alarm = new TimerFile();

    private MemorySegment events = MemorySegment.NULL;
    private int watchedFiles = 1;
    private long alarmNanos;
    private boolean closed;

    public Poller() {
        bell = addBell(NO_FILE);
        control(ADD, Libc.require(alarm.fd, "timerfd_create"), READ | EDGE_TRIGGERED, NO_FILE);
    }

    /** The polls report it as {@code name}, which must be negative. The caller closes it. */
    public Bell addBell(int name) {
        int fd = Libc.require(Libc.call(EVENTFD, 0, Libc.CLOEXEC | Libc.NONBLOCK, 0, 0, 0), "eventfd");
        control(ADD, fd, READ | EDGE_TRIGGERED, name);
        watchedFiles++;
        return new Bell(fd);
    }

    /** Changes what a file is watched for, where 0 is nothing, not even a hang-up. */
    public void watch(int file, int before, int wanted) {
        if (wanted != before) {
            control(before == 0 ? ADD : wanted == 0 ? DELETE : MODIFY, file, wanted, file);
            watchedFiles += (wanted == 0 ? 0 : 1) - (before == 0 ? 0 : 1);
        }
    }

    private void control(int operation, int file, int wanted, int data) {
        change.set(JAVA_INT, 0, wanted);
        change.set(JAVA_INT, DATA_AT, data);
        Libc.require(Libc.call(CONTROL, epoll, operation, file, change.address(), 0), "epoll_ctl");
    }

    /** Returns how many files are ready, or a negative number if a signal ended the wait. */
    public int poll(int timeoutMillis) {
        if (events.byteSize() < (long) watchedFiles * EVENT_BYTES) {
            events = Arena.ofAuto().allocate(2L * watchedFiles * EVENT_BYTES, Long.BYTES);
        }
        return Libc.callWithoutCause(WAIT, epoll, events.address(), watchedFiles, timeoutMillis, 0);
    }

    /** As {@link #poll}, until a {@code nanoTime}. Waits for the same moment share one timer, since setting it is dear on a virtual machine. */
    public int pollUntil(long nanos) {
        if (nanos != alarmNanos && alarm.set(nanos)) {
            alarmNanos = nanos;
        }
        return poll(nanos == alarmNanos && nanos - System.nanoTime() > 0 ? -1 : 0);
    }

    /** A file that the last poll found, or a negative number for a bell, a {@link #wake} or the end of a wait. */
    public int file(int index) {
        return events.get(JAVA_INT, (long) index * EVENT_BYTES + DATA_AT);
    }

    /** Whether that file has more to report than bytes or room: an error, or the end of its input. */
    public boolean hasEnded(int index) {
        return (events.get(JAVA_INT, (long) index * EVENT_BYTES) & ~(READ | WRITE)) != 0;
    }

    /** Ends the current or the next poll. Any thread may call it. */
    public synchronized void wake() {
        if (!closed) {
            bell.ring();
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        alarm.close();
        bell.close();
        Libc.close(epoll);
    }
}
