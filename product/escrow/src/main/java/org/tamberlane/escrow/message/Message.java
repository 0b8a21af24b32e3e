package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireWriter;

/**
 * Everything that nodes say to each other about money. The same messages run between bidder and broker and between
 * broker and ledger. Any of them may be lost, repeated or reordered.
 */
public sealed interface Message permits LeaseMessage, DefinitionMessage, NoticeMessage, QuorumMessage {
    int shard();

    MessageType type();

    /** Writes all fields but the shard, for a reader of this format. */
    void write(WireWriter out, int format);

    /** Whether only a ledger node may send it to another. */
    default boolean isBetweenReplicas() {
        return switch (type()) {
            case EMBARGO, EMBARGO_NOTED, FORWARD, RETURN -> true;
            default -> false;
        };
    }
}
