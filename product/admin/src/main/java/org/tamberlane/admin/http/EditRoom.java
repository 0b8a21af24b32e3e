package org.tamberlane.admin.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The small edits of one {@link Urgency} that are under way. None waits for a place, since it would need an embargo meanwhile,
 * and their upkeep would take the time of the commits. A room that has overflowed shrinks while its edits are slow.
 */
final class EditRoom {
    /** Two round trips and a sync fit well, and an edit that takes much longer costs its campaign bids. */
    private static final long PROMPT_NANOS = Duration.ofMillis(600).toNanos();

    private static final double SHRINKING = 0.995;
    private static final double GROWTH = 0.25;

    private final Urgency urgency;
    private final Map<String, Integer> takenBySubject = new HashMap<>();
    private double places;
    private int taken;
    private boolean hasOverflowed;

    EditRoom(Urgency urgency) {
        this.urgency = urgency;
        places = urgency.mostPlaces;
    }

    /** Says whether there was a place. One campaign or group can never fill the room. */
    synchronized boolean enter(String subject) {
        int own = takenBySubject.getOrDefault(subject, 0);
        hasOverflowed |= taken >= places;
        if (taken >= places || own >= Math.min(places / 2, urgency.fewestPlaces)) {
            return false;
        }
        taken++;
        takenBySubject.put(subject, own + 1);
        return true;
    }

    synchronized void leave(String subject, long tookNanos) {
        takenBySubject.computeIfPresent(subject, (_, count) -> count == 1 ? null : count - 1);
        taken--;
        hasOverflowed &= taken > 0;
        double wanted = tookNanos <= PROMPT_NANOS ? places + GROWTH : places * SHRINKING;
        places = hasOverflowed ? Math.clamp(wanted, urgency.fewestPlaces, urgency.mostPlaces) : urgency.mostPlaces;
    }

    synchronized int taken() {
        return taken;
    }
}
