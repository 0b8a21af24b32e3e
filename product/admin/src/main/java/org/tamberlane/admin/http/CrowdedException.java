package org.tamberlane.admin.http;

import java.time.Duration;

/** An edit found no place in its {@link EditRoom}. It gets 503 once it has let go of all that it holds, and waited its turn. */
final class CrowdedException extends RuntimeException {
    private final Duration hold;

    CrowdedException(Duration hold) {
        super("this node is busy with other edits", null, false, false);
        this.hold = hold;
    }

    void awaitTurn() {
        try {
            Thread.sleep(hold);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
