package org.tamberlane.admin.users;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Secret;

/** The first shard, which keeps audiences and erasures, as the calls that write them need it. */
record UserShard(Shard shard, Supplier<FleetConfig> fleet) {
    /** Replicas vote each second. */
    private static final Duration VOTING = Duration.ofSeconds(3);

    private static final Duration POLL = Duration.ofMillis(25);

    <T> T read(Function<ShardState, T> query) {
        return shard.read(books -> query.apply(books.state()));
    }

    /** Catches up, or fails quickly if another node would do better. */
    void beginWrite(Call call) {
        new Shards(List.of(shard)).catchUpOrRefuse(call.seen());
    }

    /** Throws unless this node's key is the fleet's, since a hash under any other names nobody. */
    UserHasher hasher() {
        Secret key = fleet.get().userKey();
        if (key == null) {
            throw new Problem(
                    Problem.Status.CONFLICT,
                    "the fleet keeps no users: its file lists no profiles node and no user_key_file");
        }
        var hasher = new UserHasher(key.text());
        OptionalLong own = OptionalLong.of(hasher.fingerprint());
        if (!comesWithin(VOTING, state -> state.users().keyVotes().agreed().equals(own))) {
            throw new UnavailableException(
                    "this node's user key is not the one that most ledger nodes have; copy user_key_file to all of them");
        }
        return hasher;
    }

    /** The time by a majority's clocks. */
    long nowMillis() {
        if (!comesWithin(VOTING, state -> state.timeline().wallClock().isSet())) {
            throw new UnavailableException("the ledger nodes' clocks have not agreed on the time yet");
        }
        return read(state -> state.timeline().wallClock().nowMillis());
    }

    /** It comes after every erasure so far, and before all that are made from now on. */
    long dateOfNewList() {
        return Math.max(nowMillis(), read(state -> state.users().erasures().latestMillis()) + 1);
    }

    /**
     * Those who have not been erased since the fence that the call names, if it names one. The books leave out the users who
     * are erased from now on.
     */
    long[] withoutErased(long[] page, Call call) {
        EditPosition fence = call.write().fenceAt(shard);
        if (!call.write().namesFence() || fence.equals(EditPosition.UNKNOWN)) {
            return page;
        }
        return read(state -> LongStream.of(page)
                .filter(user -> !state.userEdits().isErasedAfter(user, fence))
                .toArray());
    }

    /** Throws unless the call's audience has a version that the call allows. */
    void requireVersion(Call call) {

        long version = read(state -> state.users().versionOf(call.id()));
        if (!call.write().version().allows(version)) {
            throw VersionCondition.stale("the audience", version);
        }
    }

    /** Commits a command under a call's fence. Returns false if it was stale. */
    boolean commit(Call call, long version, long key, Function<Conditions, UserCommand> command) {
        return call.write().commit(() -> {
            Result result = submit(
                    command.apply(new Conditions(version, key, call.write().fenceAt(shard))));
            if (result instanceof Result.Fenced(EditPosition position)) {
                call.seen().note(shard, position);
                return Attempt.fenced("members");
            }
            Shards.catchUp(shard, call.seen());
            return Attempt.made(result.equals(Result.DONE));
        });
    }

    Result submit(UserCommand command) {
        Result result = shard.submit(command);
        if (result instanceof Result.Failed || result instanceof Result.Refused) {
            throw new IllegalStateException("the books answered " + result);
        }
        return result;
    }

    /** Waits for the books to pass a test, and returns whether they did. */
    boolean comesWithin(Duration limit, Predicate<ShardState> test) {
        for (long startNanos = System.nanoTime(); !read(test::test); sleep(POLL)) {
            if (System.nanoTime() - startNanos > limit.toNanos()) {
                return false;
            }
        }
        return true;
    }

    static void sleep(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }
}
