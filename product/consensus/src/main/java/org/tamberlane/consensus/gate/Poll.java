package org.tamberlane.consensus.gate;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Finds a starting replica's {@link Floor}: the most that any peer has testified to. If it is still asked long after
 * that, and hears no leader, it starts afresh, as the floor may be an uncommitted entry whose last copy has since been lost.
 *
 * <p>If every listed node answers, whoever holds a forgotten promise has answered too. Otherwise a silent peer might still
 * add a forgotten promise to new ones, and the {@link Round}s shut that out. Each needs a majority of the voters, without
 * this replica: three of the other four.
 *
 * <p>The longest log says who the voters are, as the fleet file may list more nodes, and this replica's own log may be old.
 * The ledger may have gone on to a list that differs by one name with no entry on any majority of these voters, because a
 * leader that Ratis elects during a change skips the joint step. But a majority of them meets every majority of such a
 * list, so a witness has its entry, and names it. Half would not: of A, B, C and D, the witnesses C and D miss what A and B
 * commit once D is removed.
 *
 * <p>One of two voters can hear no majority, so it needs every listed node. The poll of the only voter never ends: see
 * {@link Bystanders}.
 */
public final class Poll {
    public enum Round {
        /** Waits until any vote cast before the start is too old to be used. */
        WAIT,
        /** Finds the highest term that can have a leader. */
        SURVEY,
        /** Has witnesses refuse every leader so far, except one that has answered. */
        FENCE,
        /** Asks again, as a witness may have lost its disk, and its fence, before the others had theirs. */
        CONFIRM,
        DONE
    }

    /** @param fenceTerm what the witness must set its fence to before it answers */
    public record Question(int attempt, Round round, long fenceTerm) {
        public static final Question NO_FENCE = new Question(-1, Round.WAIT, 0);
    }

    private static final long WAIT_NANOS =
            Candidacy.VOTE_LIFETIME_NANOS + Duration.ofMillis(500).toNanos();

    private static final long RETRY_NANOS = Duration.ofSeconds(10).toNanos();

    private final String self;
    private final Supplier<List<String>> peersWithADisk;
    private List<List<String>> memberLists = List.of();
    private final Set<String> heard = new TreeSet<>();
    private final Set<String> nonWitnesses = new HashSet<>();
    private final Set<String> heardThisRound = new HashSet<>();
    private int attempt;
    private long startNanos;
    private long unfinishedNanos;
    private Round round = Round.WAIT;
    private Floor floor = Floor.NONE;
    private long answeringLeaderTerm = -1;
    private long fenceTerm;

    /** @param peersWithADisk the fleet file's other nodes, but for those that are known to belong to no ledger yet */
    public Poll(String self, Supplier<List<String>> peersWithADisk, long startNanos) {
        this.self = self;
        this.peersWithADisk = peersWithADisk;
        this.startNanos = startNanos;
        this.unfinishedNanos = startNanos;
    }

    /** What to ask a peer now. */
    public synchronized Question question(long nowNanos) {
        if (floor().isEmpty()) {
            unfinishedNanos = nowNanos;
        } else if (nowNanos - unfinishedNanos < RETRY_NANOS) {
            return Question.NO_FENCE;
        } else {
            startAfresh(nowNanos);
        }
        if (round == Round.WAIT && nowNanos - startNanos >= WAIT_NANOS) {
            round = Round.SURVEY;
        }
        return new Question(attempt, round, fenceTerm);
    }

    /** A leader's log reaches any floor, so no new poll is needed. One could fence that leader off. */
    public synchronized void heardLeaderAt(long nanos) {
        if (nanos - unfinishedNanos > 0) {
            unfinishedNanos = nanos;
        }
    }

    public synchronized void hear(String peer, Question question, Testimony testimony) {
        if (question.attempt() != attempt) {
            return;
        }
        heard.add(peer);
        if (testimony.last().reaches(floor.last())) {
            memberLists = testimony.memberLists();
        }
        floor = floor.raisedBy(testimony);
        if (testimony.leads()) {
            answeringLeaderTerm = Math.max(answeringLeaderTerm, testimony.term());
        }
        if (question.round() == round && round != Round.WAIT) {
            heardThisRound.add(peer);
            if (hasOfEachList(heardThisRound, Poll::majorityOf)) {
                endRound();
            }
        }
    }

    /** Takes the answer of a peer with no log of its own. It has never led on that disk, so it holds no promise. */
    public synchronized void hearNonWitness(String peer, Question question) {
        if (question.attempt() == attempt) {
            nonWitnesses.add(peer);
        }
    }

    public synchronized Optional<Floor> floor() {
        boolean hasEverybody =
                hasOfEachList(heard, this::othersIn) && silentPeers().isEmpty();
        return hasEverybody || round == Round.DONE ? Optional.of(floor) : Optional.empty();
    }

    /** Says how far the poll has come, for the operator. */
    public synchronized String progress() {
        if (memberLists.isEmpty()) {
            return "has heard from no peer with a log of its own";
        }
        if (memberLists.stream().anyMatch(members -> majorityOf(members) > othersIn(members))
                && !silentPeers().isEmpty()) {
            return "is one of two members, and needs an answer from the listed nodes " + silentPeers();
        }
        int needed = memberLists.stream()
                .mapToInt(members -> Math.min(othersIn(members), majorityOf(members)))
                .max()
                .orElseThrow();
        return "needs " + needed + " peers with a log of their own, has heard from " + heard
                + (silentPeers().isEmpty() && !heard.containsAll(nonWitnesses)
                        ? "; the others have none yet, so if no leader is left, see `ledger vouch`"
                        : "");
    }

    private List<String> silentPeers() {
        return peersWithADisk.get().stream()
                .filter(peer -> !heard.contains(peer) && !nonWitnesses.contains(peer))
                .toList();
    }

    private static int majorityOf(List<String> members) {
        return members.size() / 2 + 1;
    }

    private int othersIn(List<String> members) {
        return members.size() - (members.contains(self) ? 1 : 0);
    }

    /** Whether these peers include, of each list of voters, as many as are wanted of it. */
    private boolean hasOfEachList(Set<String> peers, ToIntFunction<List<String>> wanted) {
        if (memberLists.isEmpty() || memberLists.getFirst().equals(List.of(self))) {
            return false;
        }
        return memberLists.stream()
                .allMatch(members -> members.stream().filter(peers::contains).count() >= wanted.applyAsInt(members));
    }

    /** It waits again, so that a leader in reach answers before the survey can end without it and fence it off. */
    private void startAfresh(long nowNanos) {
        attempt++;
        startNanos = nowNanos;
        unfinishedNanos = nowNanos;
        heard.clear();
        nonWitnesses.clear();
        heardThisRound.clear();
        round = Round.WAIT;
        memberLists = List.of();
        floor = Floor.NONE;
        answeringLeaderTerm = -1;
        fenceTerm = 0;
    }

    private void endRound() {
        heardThisRound.clear();
        if (round == Round.SURVEY) {
            fenceTerm = answeringLeaderTerm == floor.term() ? floor.term() : floor.term() + 1;
        }
        round = switch (round) {
            case WAIT, SURVEY -> Round.FENCE;
            case FENCE -> Round.CONFIRM;
            case CONFIRM, DONE -> Round.DONE;
        };
    }
}
