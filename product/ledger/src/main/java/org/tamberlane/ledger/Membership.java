package org.tamberlane.ledger;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.consensus.ReplicatedLog;
import org.tamberlane.ledger.shard.HostedShard;

/**
 * Adds, removes and replaces the ledger's members, shard by shard. Each is safe to repeat, which finishes it.
 *
 * @param beforeLeaving runs if this node is about to take itself out, after which it can commit nothing
 */
record Membership(String self, List<HostedShard> shards, Runnable beforeLeaving) {
    /** A change that a new leader cuts short is made again, this often. */
    private static final int MOST_LEADERS = 5;

    private static final Duration ELECTION = Duration.ofSeconds(2);
    private static final Duration CHECK = Duration.ofMillis(50);

    private interface Noted {
        boolean by(ReplicatedLog<?> log) throws IOException;
    }

    private interface Step {
        void run() throws IOException, InterruptedException;
    }

    void add(String joining) {
        change(Set.of(), Set.of(joining));
    }

    void remove(String leaving) throws IOException {
        requireMemberOrRepeat("node", leaving, "it leave", log -> log.hasRemoved(leaving));
        if (!keepsAMemberOfEveryShard(leaving)
                && shards.getFirst().log().members().size() > 1) {
            throw new Problem(Problem.Status.CONFLICT, "no other member is in every shard. Repeat `ledger add` first");
        }
        change(Set.of(leaving), Set.of());
    }

    void replace(String leaving, String joining) throws IOException {
        if (leaving.equals(joining)) {
            throw Problem.invalid("new", "a member can't replace itself");
        }
        requireMemberOrRepeat("old", leaving, joining + " replace it", log -> log.hasReplaced(leaving, joining));
        boolean wasBegun = false;
        for (HostedShard shard : shards) {
            wasBegun |= shard.log().hasReplaced(leaving, joining);
        }
        // An interrupted run can leave both as members.
        if (!wasBegun
                && shards.stream().anyMatch(shard -> shard.log().members().containsAll(List.of(leaving, joining)))) {
            throw Problem.invalid(
                    "new", "%s is a member already. To take %s out, run `ledger remove`".formatted(joining, leaving));
        }
        if (shards.size() > 1 && !keepsAMemberOfEveryShard(leaving)) {
            shards.getFirst().log().announce(leaving, joining);
            change(Set.of(), Set.of(joining));
            for (HostedShard shard : shards) {
                shard.log().announce(leaving, joining);
            }
        }
        change(Set.of(leaving), Set.of(joining));
    }

    /** Only such a node can finish a change that was interrupted. */
    private boolean keepsAMemberOfEveryShard(String leaving) {
        Set<String> staying = new TreeSet<>(shards.getFirst().log().members());
        shards.forEach(shard -> staying.retainAll(shard.log().members()));
        staying.remove(leaving);
        return !staying.isEmpty();
    }

    /** One that has left is no member, as after a slip. Only a note of that change tells its repeat. */
    private void requireMemberOrRepeat(String field, String leaving, String change, Noted noted) throws IOException {
        shards.forEach(HostedShard::catchUp);
        for (HostedShard shard : shards) {
            if (shard.log().members().contains(leaving) || noted.by(shard.log())) {
                return;
            }
        }
        throw Problem.invalid(
                field,
                "%s is not a member, and this node has not seen %s; the members are %s"
                        .formatted(leaving, change, shards.getFirst().log().members()));
    }

    private void change(Set<String> leaving, Set<String> joining) {
        // No shard changes if a later one is sure to refuse.
        for (HostedShard shard : shards.subList(1, shards.size())) {
            inShard(shard, "", () -> {
                shard.catchUp();
                Set<String> after = membersAfter(Set.copyOf(shard.log().members()), leaving, joining);
                shard.log().requireMajorityOf(after);
            });
        }
        if (leaving.contains(self)) {
            beforeLeaving.run();
        }
        for (HostedShard shard : shards) {
            String done = shard.books().shard() == 0
                    ? ""
                    : ". The shards before it have changed, so repeat this command to finish";
            inShard(shard, done, () -> change(shard, leaving, joining));
            if (!leaving.contains(self)) {
                shard.catchUp();
            }
        }
    }

    private static void inShard(HostedShard shard, String afterRefusal, Step step) {
        try {
            step.run();
        } catch (IOException e) {
            throw new Problem(
                    Problem.Status.STALE, "shard " + shard.books().shard() + ": " + e.getMessage() + afterRefusal);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private static Set<String> membersAfter(Set<String> before, Set<String> leaving, Set<String> joining)
            throws IOException {
        Set<String> after = new TreeSet<>(before);
        after.removeAll(leaving);
        after.addAll(joining);
        if (after.isEmpty()) {
            throw new IOException("the last member can't be removed");
        }
        return after;
    }

    private static void change(HostedShard shard, Set<String> leaving, Set<String> joining)
            throws IOException, InterruptedException {
        for (int leaders = 1; ; leaders++) {
            shard.catchUp();
            long term = shard.log().term();
            Set<String> before = Set.copyOf(shard.log().members());
            Set<String> after = membersAfter(before, leaving, joining);
            try {
                shard.changeMembers(before, after);
                return;
            } catch (IOException e) {
                for (long left = ELECTION.dividedBy(CHECK);
                        left > 0 && shard.log().term() == term;
                        left--) {
                    Thread.sleep(CHECK);
                }
                if (shard.log().term() == term || leaders == MOST_LEADERS) {
                    throw e;
                }
            }
        }
    }
}
