package org.tamberlane.consensus;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.thirdparty.com.google.common.collect.Sets;
import org.tamberlane.consensus.transport.Prober;
import org.tamberlane.consensus.transport.ShardGuard;

/** Changes one shard's voters, on its leader. Raft catches a new node up first, and then needs a majority of both lists. */
record MemberChange(String self, ReplicatedLog<?> log, Roster roster) {
    /** Time for a new member that has only just been started. */
    private static final Duration JOINING_TIMEOUT = Duration.ofSeconds(15);

    /** Time for a changed fleet file to be read, or for a member that is up to answer. */
    private static final Duration BRIEF_WAIT = Duration.ofSeconds(3);

    private static final Duration CHECK = Duration.ofMillis(100);

    void run(Set<String> before, Set<String> after) throws IOException, InterruptedException {
        List<RaftPeer> current = List.copyOf(log.division().getRaftConf().getCurrentPeers());
        Set<String> members = new TreeSet<>(ShardGuard.namesOf(current));
        if (!members.equals(before) && !members.equals(after)) {
            throw new IOException("the members have just changed to " + members + ". Repeat this command");
        }
        List<RaftPeer> wanted = new ArrayList<>(current);
        wanted.removeIf(peer -> !after.contains(peer.getId().toString()));
        Set<String> joining = Sets.difference(after, members);
        for (String name : joining) {
            wanted.add(awaitJoining(name));
        }
        List<String> answering = requireMajorityOf(after);
        if (!after.contains(self)) {
            // A leader that removed itself would leave the shard to an election.
            log.handOver(answering.stream()
                    .filter(members::contains)
                    .findFirst()
                    .orElseThrow(() -> new IOException("no other member could lead. Add the new node first")));
            throw new IOException(self + " has handed the shard over. Repeat this command");
        }
        try {
            log.configure(SetConfigurationRequest.Arguments.newBuilder()
                    .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                    .setServersInCurrentConf(current)
                    .setServersInNewConf(wanted)
                    .build());
        } catch (ReconfigurationTimeoutException e) {
            throw new IOException(
                    String.join(" or ", joining)
                            + " stopped answering while it caught up. Start that node, and repeat this command",
                    e);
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
        if (!answers(name, JOINING_TIMEOUT)) {
            throw new IOException(
                    "the leader, %s, can't reach %s. Start that node, and repeat this command".formatted(self, name));
        }
        return RaftPeer.newBuilder().setId(name).setAddress(address).build();
    }

    /** Returns those that answer. Without a majority, the change could neither commit nor be taken back. */
    private List<String> requireMajorityOf(Set<String> names) throws IOException, InterruptedException {
        List<String> answering = new ArrayList<>();
        for (String name : new TreeSet<>(names)) {
            if (name.equals(self) || answers(name, BRIEF_WAIT)) {
                answering.add(name);
            }
            if (answering.size() > names.size() / 2) {
                return answering;
            }
        }
        throw new IOException(
                "that would leave %s without a majority, as only %s answer".formatted(new TreeSet<>(names), answering));
    }

    private boolean answers(String name, Duration limit) throws InterruptedException {
        Prober prober = roster.prober(name).orElse(null);
        return prober != null && prober.answersWithin(limit);
    }
}
