package org.tamberlane.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.exceptions.LeaderNotReadyException;
import org.apache.ratis.protocol.exceptions.LeaderSteppingDownException;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.protocol.exceptions.ReconfigurationInProgressException;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.protocol.exceptions.SetConfigurationException;
import org.apache.ratis.server.impl.Staging;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.common.collect.Sets;
import org.tamberlane.consensus.transport.Prober;
import org.tamberlane.consensus.transport.ShardGuard;
import org.tamberlane.consensus.transport.Voters;

/**
 * Changes one shard's voters, on its leader, one name at a time. A leader that Ratis elects during a change goes straight
 * to the new list, which is safe only if every majority of that meets every majority of the old one.
 */
record MemberChange(String self, ReplicatedLog<?> log, ShardGuard guard, Roster roster) {
    /** Time for a new member that has only just been started. */
    private static final Duration JOINING_TIMEOUT = Duration.ofSeconds(15);

    /** Time for a changed fleet file to be read, or for a member that is up to answer. */
    private static final Duration BRIEF_WAIT = Duration.ofSeconds(3);

    private static final Duration ROUND_TRIPS = Duration.ofSeconds(1);
    private static final Duration CHECK = Duration.ofMillis(50);

    void run(Set<String> before, Set<String> after) throws IOException, InterruptedException {
        Set<String> members = Set.copyOf(Voters.namesOf(peers()));
        if (!members.equals(after)) {
            requireUnchanged(before, peers());
        }
        List<String> joining = List.copyOf(Sets.difference(after, members));
        List<String> leaving = List.copyOf(Sets.difference(members, after));
        if (joining.size() > 1 || leaving.size() > 1) {
            throw new IOException("only one node can join, and one leave, at a time");
        }
        for (String name : joining) {
            RaftPeer newcomer = awaitJoining(name);
            List<String> whole = requireMajorityOf(after, joining);
            for (String old : leaving) {
                log.announce(old, name);
            }
            if (leaving.contains(self) && !whole.isEmpty()) {
                throw handOver(whole.getFirst());
            }
            if (!leaving.isEmpty() && isDown(leaving.getFirst())) {
                // With both in the list, those that stay might be no majority, and the newcomer's death would stop
                // them.
                fill(members, newcomer);
                Set<String> staying = Sets.intersection(members, after);
                var _ = requireMajorityOf(staying, List.of());
                configure(members, List.of(), leaving);
                configure(staying, List.of(newcomer), List.of());
                return;
            }
            configure(members, List.of(newcomer), List.of());
        }
        if (joining.isEmpty() || !leaving.isEmpty()) {
            List<String> whole = requireMajorityOf(after, List.of());
            if (leaving.contains(self)) {
                throw handOver(whole.getFirst());
            }
            // With nobody leaving, this confirms that an earlier run's change has committed.
            configure(Sets.union(members, after), List.of(), leaving);
        }
    }

    private boolean isDown(String member) throws InterruptedException {
        Prober prober = roster.prober(member).orElse(null);
        return !member.equals(self) && (prober == null || !prober.answersWithin(ROUND_TRIPS));
    }

    /** Returns once a newcomer is whole, and gives it no vote. */
    private void fill(Set<String> members, RaftPeer newcomer) throws IOException {
        var whole = new CompletableFuture<Void>();
        var _ = whole.thenRun(() -> Thread.startVirtualThread(() -> Staging.abandon(log.division())));
        guard.leadership().holdBack(newcomer.getId(), whole);
        try {
            configure(members, List.of(newcomer), List.of());
        } catch (IOException e) {
            if (!whole.isDone() || !(e.getCause() instanceof ReconfigurationTimeoutException)) {
                throw e;
            }
        } finally {
            guard.leadership().release(newcomer.getId(), whole);
        }
    }

    /** A leader that removed itself would leave the shard to an election. */
    private IOException handOver(String successor) {
        try {
            log.handOver(successor);
            return new IOException(self + " has handed the shard over. Repeat this command");
        } catch (IOException e) {
            return new IOException(
                    "%s could not hand the shard to %s. Repeat this command".formatted(self, successor), e);
        }
    }

    /** Returns once the new list has committed. A newcomer is listed only when it is whole. */
    private void configure(Set<String> members, List<RaftPeer> joining, List<String> leaving) throws IOException {
        List<RaftPeer> current = peers();
        requireUnchanged(members, current);
        List<RaftPeer> wanted = new ArrayList<>(current);
        wanted.removeIf(peer -> leaving.contains(peer.getId().toString()));
        wanted.addAll(joining);
        try {
            log.configure(SetConfigurationRequest.Arguments.newBuilder()
                    .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                    .setServersInCurrentConf(current)
                    .setServersInNewConf(wanted)
                    .build());
        } catch (IOException e) {
            String why = switch (Throwables.getRootCause(e)) {
                case ReconfigurationTimeoutException _ ->
                    String.join(" or ", Voters.namesOf(joining))
                            + " stopped answering while it caught up. Start that node, and repeat this command";
                case ReconfigurationInProgressException _, SetConfigurationException _ ->
                    "a change of members is under way. Repeat this command when its new node has caught up";
                case NotLeaderException _, LeaderNotReadyException _, LeaderSteppingDownException _ ->
                    "the leader has changed. Repeat this command";
                default -> throw e;
            };
            throw new IOException(why, Throwables.getRootCause(e));
        }
    }

    private List<RaftPeer> peers() {
        return List.copyOf(log.division().getRaftConf().getCurrentPeers());
    }

    private static void requireUnchanged(Set<String> expected, List<RaftPeer> current) throws IOException {
        List<String> members = Voters.namesOf(current);
        if (!expected.equals(Set.copyOf(members))) {
            throw new IOException("the members have just changed to " + members + ". Repeat this command");
        }
    }

    /** Ratis refuses hand-overs and other changes while it waits for a new member. */
    private RaftPeer awaitJoining(String name) throws IOException, InterruptedException {
        for (long left = BRIEF_WAIT.dividedBy(CHECK);
                left > 0 && roster.address(name).isEmpty();
                left--) {
            Thread.sleep(CHECK);
        }
        String address = roster.address(name)
                .orElseThrow(() ->
                        new IOException("the fleet file of the leader, %s, does not list %s".formatted(self, name)));
        Prober prober = roster.prober(name).orElse(null);
        if (prober == null || !prober.answersWithin(JOINING_TIMEOUT)) {
            throw new IOException(
                    "the leader, %s, can't reach %s. Start that node, and repeat this command".formatted(self, name));
        }
        return RaftPeer.newBuilder().setId(name).setAddress(address).build();
    }

    /**
     * Returns members that answer and are whole. Without a majority of those, a change could neither commit nor be taken
     * back, or would leave the wins on too few disks.
     *
     * @param joining count too, as they will be whole before they vote
     */
    List<String> requireMajorityOf(Set<String> names, List<String> joining) throws IOException, InterruptedException {
        Set<String> whole = new TreeSet<>(Sets.intersection(names, guard.isWhole() ? Set.of(self) : Set.of()));
        Map<String, CompletableFuture<Boolean>> answerByName = new HashMap<>();
        for (long left = BRIEF_WAIT.multipliedBy(2).dividedBy(CHECK); left > 0; left--) {
            for (String name : names) {
                CompletableFuture<Boolean> answer = answerByName.get(name);
                if (answer != null && answer.getNow(false)) {
                    whole.add(name);
                } else if ((answer == null || answer.isDone()) && !joining.contains(name)) {
                    roster.prober(name).ifPresent(prober -> answerByName.put(name, prober.askIfWhole(guard)));
                }
            }
            if (whole.size() + joining.size() > names.size() / 2) {
                return List.copyOf(whole);
            }
            Thread.sleep(CHECK);
        }
        throw new IOException("that would leave %s without a majority, as only %s answer and have caught up"
                .formatted(new TreeSet<>(names), whole));
    }
}
