package org.tamberlane.promisecheck.drive;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.tamberlane.promisecheck.history.History;

/** The run's background work. A task that fails is recorded as a mishap, which fails the run. */
public final class Tasks {
    private final AtomicInteger unfinished = new AtomicInteger();
    private final History history;
    private volatile boolean running = true;

    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    public Tasks(History history) {
        this.history = history;
    }

    public void start(Task task) {
        start(Thread.ofVirtual(), task);
    }

    public void start(Thread.Builder thread, Task task) {
        unfinished.incrementAndGet();
        thread.start(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException | RuntimeException failure) {
                history.mishaps().add(failure.toString());
            } finally {
                unfinished.decrementAndGet();
            }
        });
    }

    public boolean running() {
        return running;
    }

    /** False if the run ended first. */
    public boolean sleep(long micros) throws InterruptedException {
        long until = History.now() + micros;
        while (running && History.now() < until) {
            TimeUnit.MICROSECONDS.sleep(Math.min(until - History.now(), 2 * History.SECOND));
        }
        return running;
    }

    public void stop() throws InterruptedException {
        running = false;
        while (unfinished.get() > 0) {
            Thread.sleep(50);
        }
    }
}
