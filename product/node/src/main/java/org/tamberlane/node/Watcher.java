package org.tamberlane.node;

import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that only look and ask. They hold nothing that a failure could leave half changed, so they start again. */
public final class Watcher {
    private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** It runs until it returns, or its thread is interrupted. */
    public interface Loop {
        void run() throws InterruptedException;
    }

    private Watcher() {}

    public static Thread start(String name, Loop loop) {
        return Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (fails(name, loop)) {
                    Thread.sleep(PAUSE);
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
    }

    private static boolean fails(String name, Loop loop) throws InterruptedException {
        try {
            loop.run();
            return false;
        } catch (RuntimeException | Error e) {
            LOG.error("The thread {} failed, and starts again", name, e);
            return true;
        }
    }
}
