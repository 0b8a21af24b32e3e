package org.tamberlane.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.framing.Answer;
import org.tamberlane.http.framing.Request;

/** The places that one worker's requests keep in their connections' order of answers. They are used again, so they leave no garbage. */
final class Places implements Answers {
    static final class Place {
        final int ticket;

        /** Null if nobody will hear the answer. */
        @Nullable
        Connection owner;

        @Nullable
        Answer answer;

        /** Set in place of an answer, for a request that is handled again when it is first. */
        @Nullable
        Request postponed;

        /** The postponed request waits for its handler, too. */
        boolean awaitsResume;

        /** Memory for the next request that does. */
        @Nullable
        Request spare;

        @Nullable
        Place next;

        long arrivalNanos;
        boolean last;

        /** Another thread's answer, until the worker takes it. */
        private @Nullable Answer given;

        private Place(int ticket) {
            this.ticket = ticket;
        }

        boolean isDue() {
            return answer != null || (postponed != null && !awaitsResume);
        }
    }

    /** Only the worker changes it, and other threads read it under the lock. */
    private final List<Place> byTicket = new ArrayList<>();

    private final ArrayDeque<Place> free = new ArrayDeque<>();
    private ArrayDeque<Place> given = new ArrayDeque<>();
    private ArrayDeque<Place> taken = new ArrayDeque<>();
    private volatile boolean anyGiven;

    Place take() {
        Place place = free.pollLast();
        if (place == null) {
            synchronized (this) {
                place = new Place(byTicket.size());
                byTicket.add(place);
            }
        }
        return place;
    }

    int inUse() {
        return byTicket.size() - free.size();
    }

    Place of(int ticket) {
        return byTicket.get(ticket);
    }

    void release(Place place) {
        place.owner = null;
        place.answer = null;
        place.postponed = null;
        place.next = null;
        free.add(place);
    }

    @Override
    public synchronized void give(int ticket, Answer answer) {
        Place place = byTicket.get(ticket);
        place.given = answer;
        given.add(place);
        anyGiven = true;
    }

    boolean hasAnswers() {
        return anyGiven || !taken.isEmpty();
    }

    /** Whether the worker has left some for its next turn. */
    boolean hasTakenAnswers() {
        return !taken.isEmpty();
    }

    /** The place that was answered longest ago, with its answer. There must be one. */
    Place nextAnswered() {
        if (taken.isEmpty()) {
            synchronized (this) {
                ArrayDeque<Place> empty = taken;
                taken = given;
                given = empty;
                anyGiven = false;
            }
        }
        Place place = taken.remove();
        place.answer = place.given;
        return place;
    }
}
