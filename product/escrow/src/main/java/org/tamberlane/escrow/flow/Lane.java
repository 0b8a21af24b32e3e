package org.tamberlane.escrow.flow;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.DefinitionMessage;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.QuorumMessage;

/**
 * The kinds of frame on a link. Control leaves at once. The others are bulk: they wait for the {@link LinkWindow}, and
 * share it by their weights. The order is part of the format.
 */
public enum Lane {
    /** Votes, embargoes, renewals and answers. */
    CONTROL(0),
    /** Those of them that would delay the rest on a slow link, and calls for bulk, which comes back the same way. */
    LARGE_CONTROL(32),
    /** An exchange is waiting for their answers. */
    WINS(16),
    /** Wins from a spool. */
    FORWARDED(8),
    /** They get a third of a link beside a spool, and a fifth beside new wins. */
    CLAIMS(4),
    /** Definitions, imports, copies of history and status. */
    OTHER(2),
    LOSSES(1);

    private static final int MOST_CONTROL_BYTES = 4 << 10;

    private record Subject(Class<?> type, int shard, long id) {}

    private record Relayed(String broker, Object subject) {}

    final int weight;

    Lane(int weight) {
        this.weight = weight;
    }

    public static Lane of(Message message, int bytes) {
        return switch (message) {
            case QuorumMessage.Forward forward -> of(forward.message(), bytes);
            case QuorumMessage.Return answer -> of(answer.message(), bytes);
            case NoticeMessage.Notices batch -> of(batch);
            case NoticeMessage.Claims _ -> CLAIMS;
            case DefinitionMessage.FetchDefinitions _, DefinitionMessage.FetchPiece _ -> LARGE_CONTROL;
            case DefinitionMessage.Definitions _,
                    DefinitionMessage.PackedDefinitions _,
                    DefinitionMessage.NextPiece _ -> OTHER;
            default -> CONTROL.orIfLarge(LARGE_CONTROL, bytes);
        };
    }

    public static Lane of(NoticeMessage.Notices batch) {
        if (batch.isForwarded()) {
            return FORWARDED;
        }
        return batch.hasOnlyLosses() ? LOSSES : WINS;
    }

    public Lane orIfLarge(Lane other, int bytes) {
        return bytes <= MOST_CONTROL_BYTES ? this : other;
    }

    /** What a message has in common with the earlier ones that it makes needless, if it can have any. */
    public static @Nullable Object subjectOf(Message message) {
        return switch (message) {
            case QuorumMessage.Forward forward -> relayed(forward.broker(), forward.message());
            case QuorumMessage.Return answer -> relayed(answer.broker(), answer.message());
            case NoticeMessage.Notices batch -> subject(batch, batch.batch());
            case NoticeMessage.Claims claims -> subject(claims, claims.taker());
            case LeaseMessage.Renewal renewal -> subject(renewal, renewal.lease());
            case LeaseMessage.Reply reply -> subject(reply, reply.lease());
            case DefinitionMessage.NextPiece piece -> subject(piece, piece.after());
            case DefinitionMessage.Definitions page -> subject(page, page.after());
            case DefinitionMessage.PackedDefinitions page -> subject(page, page.after());
            default -> null;
        };
    }

    private static Subject subject(Message message, long id) {
        return new Subject(message.getClass(), message.shard(), id);
    }

    private static @Nullable Relayed relayed(String broker, Message message) {
        Object subject = subjectOf(message);
        return subject == null ? null : new Relayed(broker, subject);
    }
}
