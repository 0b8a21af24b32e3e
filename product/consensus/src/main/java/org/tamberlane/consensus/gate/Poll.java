package org.tamberlane.consensus.gate;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;

/**
 * Finds a starting replica's {@link Floor}: the most that any peer has testified to. If it is still asked long after
 * that, and hears no leader, it starts afresh, as the floor may be an uncommitted entry whose last copy has since been lost.
 *
 * <p>If every peer answers, whoever holds a forgotten promise has answered too. Otherwise a silent peer might still add
 * a forgotten promise to new ones, and the {@link Round}s shut that out. Each needs enough answers to meet every majority
 * that included this replica: three of the other four.
 *
 * <p>Only voters' answers count, and the longest log says who those are. The fleet file may list more nodes, and this
 * replica's own log may be old. A later change of members needed a majority of those voters, so one who answers would have it.
 * That fails if the only voter is this replica, whose poll therefore never ends: see {@link Bystanders}.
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
    private final int listed;
    private List<List<String>> memberLists = List.of();
    private final Set<String> heard = new TreeSet<>();
    private final Set<String> heardThisRound = new HashSet<>();
    private int attempt;
    private long startNanos;
    private long unfinishedNanos;
    private Round round = Round.WAIT;
    private Floor floor = Floor.NONE;
    private long answeringLeaderTerm = -1;
    private long fenceTerm;

    /** @param listed how many nodes the fleet file has, which all count as voters until a witness names those */
    public Poll(String self, int listed, long startNanos) {
        this.self = self;
        this.listed = listed;
        this.startNanos = startNanos;
        this.unfinishedNanos = startNanos;
    }

    static int peersNeeded(int members) {
        return Math.min(members - 1, meetingEveryMajority(members));
    }

    private static int meetingEveryMajority(int members) {
        return members - members / 2;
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
            if (hasVoters(heardThisRound, Poll::meetingEveryMajority)) {
                endRound();
            }
        }
    }

    public synchronized Optional<Floor> floor() {
        return hasVoters(heard, members -> members) || round == Round.DONE ? Optional.of(floor) : Optional.empty();
    }

    /** Says how far the poll has come, for the operator. */
    public synchronized String progress() {
        int needed = peersNeeded(memberLists.stream().mapToInt(List::size).max().orElse(listed));
        return "needs " + needed + " peers with a log of their own, has heard from " + heard;
    }

    /** Whether these peers include, of each list of voters, as many as its size calls for, or all but this replica. */
    private boolean hasVoters(Set<String> peers, IntUnaryOperator wanted) {
        if (memberLists.isEmpty()) {
            return peers.size() >= Math.min(listed - 1, wanted.applyAsInt(listed));
        }
        if (memberLists.getFirst().equals(List.of(self))) {
            return false;
        }
        return memberLists.stream().allMatch(members -> {
            int others = members.size() - (members.contains(self) ? 1 : 0);
            return members.stream().filter(peers::contains).count()
                    >= Math.min(others, wanted.applyAsInt(members.size()));
        });
    }

    /** It waits again, so that a leader in reach answers before the survey can end without it and fence it off. */
    private void startAfresh(long nowNanos) {
        attempt++;
        startNanos = nowNanos;
        unfinishedNanos = nowNanos;
        heard.clear();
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
