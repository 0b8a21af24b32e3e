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
import org.tamberlane.escrow.message.Message.Hold;
import org.tamberlane.escrow.message.Message.HoldNoted;

/** A hold at the node that took the edit.  */
public final class PendingHold {
    /** Two round trips to the furthest region. The rest of half a second is for a node whose code is cold to say no. */
    public static final long NOTE_NANOS = 340 * Terms.NANOS_PER_MILLI;

    /** Silence is counted in ticks, so that a pause of this process is not taken for one of the others. */
    private static final int SILENT_TICKS = 4;

    private final int shard;
    private final long id;
    private final EditScope scope;
    private final long startNanos;
    private final Map<String, Long> notedNanosByReplica = new HashMap<>();
    /** The replicas that noted it in time, each with its {@link HoldNoted#sinceNanos}. */
    private final Map<String, Long> sinceNanosByPromptReplica = new HashMap<>();
    /**
     * Notes from those that have had it ever since. Any other replica counts its age from later, and so lets permits run
     * past the edit's deadline.
     */
    private final Map<String, Long> keptNanosByReplica = new HashMap<>();

    private final Map<String, Integer> heardTickByReplica = new HashMap<>();
    private final Set<String> gated = new HashSet<>();
    private final Set<String> knowItIsSettled = new HashSet<>();
    private final Set<List<String>> memberLists = new LinkedHashSet<>();
    private int ticks;
    private boolean urgent;
    private boolean noted;
    private Runnable onProgress = () -> {};
    private boolean acknowledgeable;
    private @Nullable FeedPosition settledAt;
    private long settledNanos;

    PendingHold(int shard, long id, EditScope scope, boolean urgent, long nowNanos) {
        this.startNanos = nowNanos;
        this.shard = shard;
        this.id = id;
        this.scope = scope;
        this.urgent = urgent;
    }

    /** Whether a majority has the hold, and so bidding ends within a permit. Only then may the edit go to the log. */
    public boolean isNoted() {
        return noted;
    }

    /** Whether the edit is committed, and a majority will keep the hold until no broker can be without it. */
    public boolean isAcknowledgeable() {
        return acknowledgeable;
    }

    /** Whether the edit must be refused: no majority noted its hold in time, or none is known to keep it still and to take entries. */
    public boolean lacksMajority(long nowNanos) {
        return noted
                ? !isNotedShortlyBefore(keptNanosByReplica, nowNanos) || !Majorities.agree(memberLists, this::mayCommit)
                : nowNanos - startNanos > NOTE_NANOS;
    }

    void onProgress(Runnable listener) {
        onProgress = listener;
    }

    void tick() {
        ticks++;
    }

    long id() {
        return id;
    }

    Hold message(long nowNanos) {
        return new Hold(
                shard,
                id,
                nowNanos,
                scope.campaign(),
                urgent,
                settledAt,
                scope.kind() == EditScope.Kind.UNKNOWN_CAMPAIGN);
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
        count(nowNanos);
    }

    void hear(String replica, HoldNoted note, long nowNanos) {
        notedNanosByReplica.merge(replica, note.sentNanos(), PendingHold::later);
        if (nowNanos - startNanos <= NOTE_NANOS) {
            sinceNanosByPromptReplica.put(replica, note.sinceNanos());
        }
        if (Objects.equals(sinceNanosByPromptReplica.get(replica), note.sinceNanos())) {
            keptNanosByReplica.merge(replica, note.sentNanos(), PendingHold::later);
        }
        heardTickByReplica.put(replica, ticks);
        if (note.gated()) {
            gated.add(replica);
        } else {
            gated.remove(replica);
        }
        memberLists.addAll(note.memberLists());
        if (note.settled()) {
            knowItIsSettled.add(replica);
        }
        count(nowNanos);
    }

    boolean needsTelling(String replica, long nowNanos) {
        return settledAt == null
                || (!knowItIsSettled.contains(replica) && nowNanos - settledNanos < HoldBoard.MEMORY_NANOS);
    }

    private void count(long nowNanos) {
        if (!noted
                && nowNanos - startNanos <= NOTE_NANOS
                && Majorities.agree(memberLists, notedNanosByReplica::containsKey)) {
            noted = true;
            onProgress.run();
        }
        if (!acknowledgeable && settledAt != null && isNotedShortlyBefore(notedNanosByReplica, settledNanos)) {
            acknowledgeable = true;
            onProgress.run();
        }
    }

    /** A gated replica counts until those further away have had time to answer. */
    private boolean mayCommit(String replica) {
        return isAnswering(replica) && (ticks < SILENT_TICKS || !gated.contains(replica));
    }

    private boolean isAnswering(String replica) {
        Integer heardTick = heardTickByReplica.get(replica);
        return heardTick != null && ticks - heardTick < SILENT_TICKS;
    }

    private boolean isNotedShortlyBefore(Map<String, Long> notes, long nanos) {
        return Majorities.agree(memberLists, replica -> {
            Long notedNanos = notes.get(replica);
            return notedNanos != null && nanos - notedNanos < HoldBoard.MARGIN_NANOS;
        });
    }

    private static long later(long oneNanos, long otherNanos) {
        return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
    }
}
