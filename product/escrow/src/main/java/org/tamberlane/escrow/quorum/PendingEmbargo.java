package org.tamberlane.escrow.quorum;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.QuorumMessage.Embargo;
import org.tamberlane.escrow.message.QuorumMessage.EmbargoNoted;

/**
 * An embargo at the node that took the edit. A replica has it <i>promptly</i> if it is known to have had it within
 * {@link Terms#EMBARGO_MILLIS} of the edit's arrival, on real time. Only such replicas bound how long a cut takes.
 */
public final class PendingEmbargo {
    private static final long PROMPT_NANOS = Terms.EMBARGO_MILLIS * Terms.NANOS_PER_MILLI;

    /** A node that keeps standing still gives up after this many ticks. */
    private static final int MOST_WAITED_TICKS = 8;

    private static final long REFUSAL_NANOS = Terms.REFUSAL_MILLIS * Terms.NANOS_PER_MILLI;
    private static final long LAST_LOOK_NANOS = 75 * Terms.NANOS_PER_MILLI;

    /** For a node that wakes to read what came meanwhile. */
    private static final long READING_NANOS = 50 * Terms.NANOS_PER_MILLI;

    /** For the embargo's own notes, which would end a silence that began before it. */
    private static final long ANSWER_NANOS = Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI + READING_NANOS;

    /** Each replica answers once a tick. */
    private static final long ALONE_NANOS = 2 * ReplicaEndpoint.TICK_NANOS;

    private final int shard;
    private final String self;
    private final long id;
    private final EditScope scope;
    private final long startNanos;
    private final Map<String, Long> notedNanosByReplica = new HashMap<>();
    /** The replicas that had it promptly, each with its {@link EmbargoNoted#sinceNanos}. */
    private final Map<String, Long> sinceNanosByPromptReplica = new HashMap<>();
    /**
     * Notes from those that have had it ever since. Any other replica counts its age from later, and so lets permits run
     * past the edit's deadline.
     */
    private final Map<String, Long> keptNanosByReplica = new HashMap<>();

    private final Attendance attendance;
    private final Set<String> gated = new HashSet<>();
    private final Set<String> knowItIsSettled = new HashSet<>();
    private final Set<List<String>> memberLists = new LinkedHashSet<>();
    private int ticks;
    private long tickedNanos;
    private long toldNanos;

    /** When the edit arrived, or this node last woke from a pause. */
    private long wokeNanos;

    private boolean mayBeLate;
    private boolean urgent;
    private boolean noted;
    private Runnable onProgress = () -> {};
    private boolean acknowledgeable;
    private @Nullable FeedPosition settledAt;
    private long settledNanos;

    PendingEmbargo(
            int shard, String self, long id, EditScope scope, boolean urgent, Attendance attendance, long nowNanos) {
        this.startNanos = nowNanos;
        this.tickedNanos = nowNanos;
        this.wokeNanos = nowNanos;
        this.attendance = attendance;
        this.mayBeLate = scope.equals(EditScope.NOTHING);
        this.shard = shard;
        this.self = self;
        this.id = id;
        this.scope = scope;
        this.urgent = urgent;
    }

    /** Whether a majority has the embargo, and so bidding ends within a permit. Only then may the edit go to the log. */
    public boolean isNoted() {
        return noted;
    }

    /** Whether the edit is committed, and a majority will keep the embargo until no broker can be without it. */
    public boolean isAcknowledgeable() {
        return acknowledgeable;
    }

    /**
     * Whether the edit must be refused: no majority is known to answer and to take entries. Unless the embargo may be late, a
     * majority must also have noted it in time, and be known to keep it still.
     */
    public boolean lacksMajority(long nowNanos) {
        if (!noted && awaitsFirstNotes(nowNanos)) {
            return nowNanos - wokeNanos > ANSWER_NANOS
                    && !isWaking(nowNanos)
                    && isMajoritySilentFor(Attendance.SILENCE_NANOS, nowNanos);
        }
        boolean isKept = mayBeLate || isPrompt(nowNanos);
        return !isKept || !Majorities.agree(memberLists, replica -> mayCommit(replica, nowNanos));
    }

    /** Whether so many replicas have been silent for this long that the rest are no majority. */
    boolean isMajoritySilentFor(long nanos, long nowNanos) {
        return !memberLists.isEmpty()
                && !Majorities.agree(
                        memberLists,
                        replica -> replica.equals(self) || !attendance.isSilentFor(replica, nanos, nowNanos));
    }

    boolean isPrompt(long nowNanos) {
        return noted && isNotedShortlyBefore(keptNanosByReplica, nowNanos);
    }

    /**
     * At the last moment at which a cut can be refused in time, a short silence is enough if it is everyone's. This node is
     * then likely the one that is cut off, and the caller should try another.
     */
    boolean isAloneAtDeadline(long nowNanos) {
        boolean hasPaused = wokeNanos != startNanos || isWaking(nowNanos);
        return !mayBeLate
                && isLastLook(nowNanos)
                && !hasPaused
                && !Majorities.agree(memberLists, self::equals)
                && attendance.isAlone(self, ALONE_NANOS, nowNanos);
    }

    /**
     * A pause is no reason for a cut to wait past its time if no word is coming from a majority. A prompt replica's note has
     * arrived by now, and needs only to be read. While there is time it gets a round trip, in case it stood still too.
     */
    boolean isUnheard(long nowNanos) {
        long graceNanos = isLastLook(nowNanos) ? READING_NANOS : Terms.ROUND_TRIP_MILLIS * Terms.NANOS_PER_MILLI;
        return !mayBeLate
                && !noted
                && nowNanos - startNanos > PROMPT_NANOS
                && nowNanos - wokeNanos > graceNanos
                && !isWaking(nowNanos)
                && nowNanos - startNanos <= REFUSAL_NANOS
                && !Majorities.agree(memberLists, notedNanosByReplica::containsKey)
                && isMajoritySilentFor(READING_NANOS, nowNanos);
    }

    /** For an edit that is committed, and so needs only its notes. */
    boolean isUnanswered(long nowNanos) {
        return !awaitsFirstNotes(nowNanos)
                && !Majorities.agree(
                        memberLists,
                        replica -> attendance.isAnswering(replica, nowNanos) || knowItIsSettled.contains(replica));
    }

    void allowLate(boolean allowed) {
        mayBeLate = allowed;
        count();
    }

    void onProgress(Runnable listener) {
        onProgress = listener;
    }

    void tick(long nowNanos) {
        wokeNanos = isWaking(nowNanos) ? nowNanos : wokeNanos;
        tickedNanos = nowNanos;
        ticks++;
    }

    long id() {
        return id;
    }

    boolean wasToldWithin(long nanos, long nowNanos) {
        return nowNanos - toldNanos < nanos;
    }

    /** What the replicas are about to be told. */
    Embargo tell(long nowNanos) {
        toldNanos = nowNanos;
        return new Embargo(
                shard,
                id,
                nowNanos,
                scope.campaign(),
                urgent,
                settledAt,
                scope.kind() == EditScope.Kind.UNKNOWN_CAMPAIGN,
                scope.only());
    }

    /** Says whether that is news. */
    boolean makeUrgent() {
        boolean changed = !urgent;
        urgent = true;
        return changed;
    }

    void settle(FeedPosition position, long nowNanos) {
        settledAt = position;
        settledNanos = nowNanos;
        count();
    }

    /** @param lists those of which the note calls for a majority */
    void hear(String replica, EmbargoNoted note, List<List<String>> lists, long nowNanos) {
        notedNanosByReplica.merge(replica, note.sentNanos(), PendingEmbargo::later);
        if (nowNanos - note.ageNanos() - startNanos <= PROMPT_NANOS) {
            sinceNanosByPromptReplica.put(replica, note.sinceNanos());
        }
        if (Objects.equals(sinceNanosByPromptReplica.get(replica), note.sinceNanos())) {
            keptNanosByReplica.merge(replica, note.sentNanos(), PendingEmbargo::later);
        }
        if (note.gated()) {
            gated.add(replica);
        } else {
            gated.remove(replica);
        }
        memberLists.addAll(lists);
        if (note.settled()) {
            knowItIsSettled.add(replica);
        }
        count();
    }

    boolean needsTelling(String replica, long nowNanos) {
        return settledAt == null
                || (!knowItIsSettled.contains(replica) && nowNanos - settledNanos < EmbargoBoard.MEMORY_NANOS);
    }

    private void count() {
        Map<String, Long> counted = mayBeLate ? notedNanosByReplica : sinceNanosByPromptReplica;
        if (!noted && Majorities.agree(memberLists, counted::containsKey)) {
            noted = true;
            onProgress.run();
        }
        if (!acknowledgeable && settledAt != null && isNotedShortlyBefore(notedNanosByReplica, settledNanos)) {
            acknowledgeable = true;
            onProgress.run();
        }
    }

    /** A gated replica counts until those further away have had time to answer. */
    private boolean mayCommit(String replica, long nowNanos) {
        return attendance.isAnswering(replica, nowNanos) && (awaitsFirstNotes(nowNanos) || !gated.contains(replica));
    }

    /** Notes that lay unread through a pause prove nothing, but the next ones may, by their ages. */
    private boolean awaitsFirstNotes(long nowNanos) {
        return ticks < MOST_WAITED_TICKS && (nowNanos - wokeNanos <= PROMPT_NANOS || isWaking(nowNanos));
    }

    private boolean isLastLook(long nowNanos) {
        long leftNanos = startNanos + REFUSAL_NANOS - nowNanos;
        return leftNanos >= 0 && leftNanos < LAST_LOOK_NANOS;
    }

    /** A tick that is left out shows a pause. */
    private boolean isWaking(long nowNanos) {
        return nowNanos - tickedNanos >= 2 * ReplicaEndpoint.TICK_NANOS;
    }

    private boolean isNotedShortlyBefore(Map<String, Long> notes, long nanos) {
        return Majorities.agree(memberLists, replica -> {
            Long notedNanos = notes.get(replica);
            return notedNanos != null && nanos - notedNanos < EmbargoBoard.MARGIN_NANOS;
        });
    }

    private static long later(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
    }
}
