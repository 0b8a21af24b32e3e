package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;

/** The order is part of the format, so a new type goes last. */
public enum MessageType {
    OPEN,
    OPENED,
    RENEWAL,
    REPLY,
    ENDED,
    FETCH_DEFINITIONS,
    DEFINITIONS,
    NOTICES,
    RECEIPTS,
    PERMIT_QUERY,
    CLAIMS,
    PERMIT_VOTE,
    EMBARGO,
    EMBARGO_NOTED,
    FORWARD,
    RETURN,
    BIDS_SENT,
    PACKED_DEFINITIONS,
    FETCH_PIECE,
    NEXT_PIECE;

    Message read(WireReader in, int shard, int format) {
        return switch (this) {
            case OPEN -> LeaseMessage.Open.read(in, shard);
            case OPENED -> LeaseMessage.Opened.read(in, shard);
            case RENEWAL -> LeaseMessage.Renewal.read(in, shard, format);
            case REPLY -> LeaseMessage.Reply.read(in, shard);
            case ENDED -> LeaseMessage.Ended.read(in, shard);
            case FETCH_DEFINITIONS -> DefinitionMessage.FetchDefinitions.read(in, shard);
            case DEFINITIONS -> DefinitionMessage.Definitions.read(in, shard);
            case FETCH_PIECE -> DefinitionMessage.FetchPiece.read(in, shard);
            case NEXT_PIECE -> DefinitionMessage.NextPiece.read(in, shard);
            case NOTICES -> NoticeMessage.Notices.read(in, shard, format);
            case RECEIPTS -> NoticeMessage.Receipts.read(in, shard);
            case PERMIT_QUERY -> QuorumMessage.PermitQuery.read(in, shard);
            case CLAIMS -> NoticeMessage.Claims.read(in, shard);
            case PERMIT_VOTE -> QuorumMessage.PermitVote.read(in, shard);
            case EMBARGO -> QuorumMessage.Embargo.read(in, shard);
            case EMBARGO_NOTED -> QuorumMessage.EmbargoNoted.read(in, shard);
            case FORWARD -> QuorumMessage.Forward.read(in, shard);
            case RETURN -> QuorumMessage.Return.read(in, shard);
            case BIDS_SENT -> NoticeMessage.BidsSent.read(in, shard);
            case PACKED_DEFINITIONS -> DefinitionMessage.PackedDefinitions.read(in, shard);
        };
    }
}
