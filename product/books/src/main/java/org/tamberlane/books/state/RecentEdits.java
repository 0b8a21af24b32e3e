package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.ResultCodec;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The results of the admins' latest commands, by key, so that one which is sent again can't undo a later one. */
final class RecentEdits {
    static final long MEMORY_MILLIS = 10 * 60 * 1000;
    private static final int MOST = 100_000;

    @SuppressWarnings("ArrayRecordComponent")
    private record Applied(long key, long ledgerMillis, byte[] result) {}

    private final Timeline timeline;
    private final SequencedMap<Long, Applied> appliedByKey = new LinkedHashMap<>();

    RecentEdits(Timeline timeline) {
        this.timeline = timeline;
    }

    /** Applies a command unless one with its key has been. One that was wholly refused may be tried again. */
    Result once(long key, Supplier<Result> apply, UnaryOperator<Result> repeat) {
        return once(key, Command.NO_KEY, apply, repeat);
    }

    /** A refusal stands for every copy of its attempt, since the first copy's answer may already have been given. */
    Result once(long key, long attempt, Supplier<Result> apply, UnaryOperator<Result> repeat) {
        forgetOld();
        Applied earlier = appliedByKey.getOrDefault(attempt, appliedByKey.get(key));
        if (earlier != null) {
            return repeat.apply(ResultCodec.decode(earlier.result).getFirst());
        }
        Result result = apply.get();
        boolean refused = result instanceof Result.Late
                || result instanceof Result.Fenced
                || (result instanceof Result.GroupWritten written
                        && !written.kind().isStored())
                || (result instanceof Result.Edited edited
                        && edited.outcomes().stream().noneMatch(WriteOutcome::stored));
        long keptAs = refused ? attempt : key;
        if (keptAs != Command.NO_KEY) {
            byte[] encoded = ResultCodec.encodeKept(withoutDefinitions(result));
            appliedByKey.put(keptAs, new Applied(keptAs, timeline.ledgerMillis(), encoded));
        }
        return result;
    }

    /** Old keys are removed only by the next edit, which may be long in coming. */
    boolean knows(long key) {
        Applied applied = appliedByKey.get(key);
        return applied != null && timeline.ledgerMillis() - applied.ledgerMillis <= MEMORY_MILLIS;
    }

    void write(WireWriter out) {
        out.records(
                appliedByKey.values(),
                (item, applied) ->
                        item.number(applied.key).number(applied.ledgerMillis).bytes(applied.result));
    }

    void read(WireReader in) {
        in.records(item -> new Applied(item.number(), item.amount(), withoutGroup(item.bytes())))
                .forEach(applied -> appliedByKey.put(applied.key, applied));
    }

    /** A repeat shows the campaign or the group as it stands by then. A copy for each attempt would fill the heap. */
    private static Result withoutDefinitions(Result result) {
        return switch (result) {
            case Result.Edited edited ->
                new Result.Edited(
                        edited.outcomes().stream()
                                .map(outcome -> outcome.with(null))
                                .toList(),
                        null);
            case Result.GroupWritten written -> new Result.GroupWritten(written.kind(), null, List.of(), null);
            default -> result;
        };
    }

    /** Earlier releases kept it. Replicas must hold the same bytes, whichever snapshot they started from. */
    private static byte[] withoutGroup(byte[] encoded) {
        return ResultCodec.decode(encoded).getFirst() instanceof Result.GroupWritten written
                ? ResultCodec.encodeKept(withoutDefinitions(written))
                : encoded;
    }

    private void forgetOld() {
        while (!appliedByKey.isEmpty()
                && ((appliedByKey.size() > MOST && timeline.format() < Format.UNCOUNTED_MEMORY)
                        || timeline.ledgerMillis() - appliedByKey.firstEntry().getValue().ledgerMillis
                                > MEMORY_MILLIS)) {
            appliedByKey.pollFirstEntry();
        }
    }
}
