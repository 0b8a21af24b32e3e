package org.tamberlane.http;

import org.jspecify.annotations.Nullable;
import org.tamberlane.http.RequestHandler.Kind;

/** What one connection has carried, as a guess at what it will bring next. */
final class Traffic {
    /** More than a usual head, which is where a key shows. */
    private static final int MOST_KEYLESS_BYTES = 16 * 1024;

    /** A surplus request outweighs this many others, as a flood's connection may carry several shards' notices. */
    private static final int SURPLUS_WEIGHT = 8;

    private static final int MOST_SURPLUS = 256;

    /** The best kind of request that it has sent, or {@link Kind#PATIENT} if only a head has shown a key. */
    private Kind best = Kind.KEYLESS;

    /** Of the unfinished request, once its head is whole. */
    private @Nullable Kind headKind;

    /** Its last requests had no deadline. A bid connection may carry a notice now and then. */
    private boolean patient;

    private boolean pipelines;
    private boolean sentNotice;

    /** Below zero after many requests that were not surplus, so that an odd repeat is no flood. */
    private int surplus;

    /** Read since it last showed a key. */
    private long keylessBytes;

    /** The requests without a deadline in this read. */
    private int others;

    void startRead(int bytes) {
        keylessBytes += Math.max(bytes, Rations.BYTES_PER_REQUEST);
        others = 0;
    }

    void sawRequest(Kind kind) {
        if (kind == Kind.URGENT) {
            best = kind;
        } else {
            others++;
        }
        patient = others > (best == Kind.URGENT ? 1 : 0);
        surplus = Math.clamp(surplus + (kind == Kind.SURPLUS ? SURPLUS_WEIGHT : -1L), -MOST_SURPLUS, MOST_SURPLUS);
        sentNotice |= kind == Kind.PATIENT || kind == Kind.SURPLUS;
        headKind = null;
        if (kind != Kind.KEYLESS) {
            sawKey();
        }
    }

    /** A request came before the one ahead of it was answered, or in spite of that answer. */
    void sawPipelining() {
        pipelines = true;
    }

    /** Whether it has carried both bid requests and notices, so that a win may come on any connection of its pool. */
    boolean isMixed() {
        return sentNotice && best == Kind.URGENT;
    }

    /** Whether its next request may be a win, as that of a new connection may. */
    boolean mayBringWins() {
        return patient ? sentNotice : best != Kind.URGENT;
    }

    boolean pipelines() {
        return pipelines;
    }

    boolean hasSeenHead() {
        return headKind != null;
    }

    /** {@code alone} says that this read finished no request before it. */
    void sawHead(Kind kind, boolean alone) {
        headKind = kind;
        patient &= !(alone && kind == Kind.URGENT);
    }

    /** Returns whether the read served an urgent request, or a part of one that has shown a key. */
    boolean endRead(int requests) {
        boolean headKeyed = headKind != null && headKind != Kind.KEYLESS;
        if (headKeyed) {
            sawKey();
        }
        return headKeyed || requests > others;
    }

    private void sawKey() {
        keylessBytes = 0;
        best = best == Kind.KEYLESS ? Kind.PATIENT : best;
    }

    Kind best() {
        return best;
    }

    boolean isKeyed() {
        return best != Kind.KEYLESS;
    }

    /** Whether its next input is likely to have no deadline. */
    boolean isPatient() {
        return patient || keylessBytes > MOST_KEYLESS_BYTES;
    }

    boolean isUrgent() {
        return best == Kind.URGENT && !isPatient();
    }

    /** In a good share of its latest requests. */
    boolean broughtSurplus() {
        return surplus > 0;
    }

    boolean bringsNotices() {
        return patient && isKeyed();
    }
}
