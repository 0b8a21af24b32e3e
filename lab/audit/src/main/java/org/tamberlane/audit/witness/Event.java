package org.tamberlane.audit.witness;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;
import org.tamberlane.audit.admin.Spend;

/** Something done to a cluster, or read from it, while the exchange played. Times are nanoseconds since the epoch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Edit.class),
    @JsonSubTypes.Type(Event.Fault.class),
    @JsonSubTypes.Type(Event.Poll.class)
})
public sealed interface Event {
    /** The time of something that did not happen. */
    long NEVER = Long.MAX_VALUE;

    /**
     * A change of budget (in nano-dollars) or of status. It may have taken effect from {@code firstSent}; {@code sent}
     * is the start of the attempt that was acknowledged.
     */
    record Edit(
            String campaign,
            @Nullable Long budget,
            @Nullable Boolean active,
            boolean bulk,
            long firstSent,
            long sent,
            long acknowledged)
            implements Event {}

    record Fault(Kind kind, Scope scope, String target, long start, long end) implements Event {
        public enum Kind {
            KILL,
            FREEZE,
            PARTITION,
            FULL_DISK,
            WRONG_CLOCK
        }

        /** {@code REGION} and {@code CLUSTER} strike nodes of every role. */
        public enum Scope {
            BIDDER,
            BROKER,
            LEDGER,
            REGION,
            CLUSTER
        }

        public boolean overlaps(long from, long to) {
            return start <= to && end >= from;
        }

        public boolean strikesLedger() {
            return scope != Scope.BIDDER && scope != Scope.BROKER && kind != Kind.WRONG_CLOCK;
        }

        /** Whether a node that holds leased money died or could not be reached. */
        public boolean strikesHolder() {
            return scope != Scope.LEDGER && kind != Kind.WRONG_CLOCK && kind != Kind.FULL_DISK;
        }
    }

    /** The ledger's answer shows some moment between {@code asked} and {@code answered}. */
    record Poll(long asked, long answered, Spend spend) implements Event {}
}
