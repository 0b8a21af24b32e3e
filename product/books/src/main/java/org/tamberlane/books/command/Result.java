package org.tamberlane.books.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Group;
import org.tamberlane.escrow.message.Message;

/** What applying one {@link Command} came to. */
public sealed interface Result {
    Result DONE = new Done();

    /** There is nothing to tell. */
    record Done() implements Result {}

    /** A message for the leader to send. */
    record Answer(String peer, Message message) implements Result {}

    /** The command or entry made no sense, and changed nothing. */
    record Refused(String reason) implements Result {}

    /** The command met a bug or a broken invariant, and may be half applied. Bidding has been stopped. */
    record Failed(RuntimeException cause) implements Result {}

    /** An outcome for each write, in order. The position is just after them, in the formats that have one. */
    record Edited(List<WriteOutcome> outcomes, @Nullable EditPosition position) implements Result {}

    /** In format 6, the edit came too late, at this ledger time, and changed nothing. */
    record Late(long ledgerMillis) implements Result {}

    /** All the shard's stop switches, as they stand afterwards. */
    record Turned(List<Turn> turns, @Nullable EditPosition position) implements Result {}

    /** The start would have ended a stop that came after its fence, and changed nothing. */
    record Fenced(EditPosition position) implements Result {}

    /** What became of a write, and the group as it stands afterwards, if it exists, with the rules of its zone. */
    record GroupWritten(
            WriteOutcome.Kind kind,
            @Nullable Group group,
            List<Zone> zones,
            @Nullable EditPosition position) implements Result {}

    /** One for each of a round's groups that the shard has. */
    record Balances(List<GroupBalance> balances) implements Result {}

    /** Whatever happened between these two wall times is missing from the books. */
    record Restored(int epoch, long lostFromMillis, long lostToMillis) implements Result {}
}
