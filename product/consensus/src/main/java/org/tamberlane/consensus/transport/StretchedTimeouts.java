package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's time-outs, with the longest stretched by the {@link Strain}. That spaces out elections, and keeps a leader from
 * stepping down. Without a leader, both also leave time for the syncs of a vote.
 */
final class StretchedTimeouts implements DivisionProperties {
    /** A voter syncs twice, and may first have to finish another. This replica's disk stands in for the voter's. */
    private static final int SYNCS_FOR_A_VOTE = 3;

    /** Slower votes are rehearsed. */
    private static final long MOST_VOTE_MILLIS = 1_000;

    /** The voter's two, one for a term that it may have learned just before, and one that it may first have to finish. */
    private static final int SYNCS_FOR_A_REHEARSED_VOTE = 4;

    private static final long MOST_REHEARSAL_MILLIS = 6_000;

    private final DivisionProperties fixed;
    private final DivisionInfo info;
    private final Strain strain;
    private final BooleanSupplier isCutOff;
    private final Supplier<Duration> lastSync;
    private final Supplier<Duration> slowSync;

    /** Ratis reads the shortest time-out and then the longest, and fails if they cross. So both get one stretch. */
    private final ThreadLocal<Long> rehearsalMillisOfShortest = ThreadLocal.withInitial(() -> 0L);

    /** Ratis asks for the time-out in each round, and about once a second while there is a leader. */
    private final FailedTerms failedTerms;

    StretchedTimeouts(
            DivisionProperties fixed,
            DivisionInfo info,
            Strain strain,
            BooleanSupplier isCutOff,
            Supplier<Duration> lastSync,
            Supplier<Duration> slowSync) {
        this.fixed = fixed;
        this.info = info;
        this.strain = strain;
        this.isCutOff = isCutOff;
        this.lastSync = lastSync;
        this.slowSync = slowSync;
        this.failedTerms = new FailedTerms(info.getCurrentTerm());
    }

    /** Ratis has no setting that can change while it runs. */
    void installIn(RaftServer.Division division) throws IOException {
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, this);
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis keeps its time-outs elsewhere", e);
        }
    }

    @Override
    public TimeDuration minRpcTimeout() {
        long millis = Math.min(fixed.minRpcTimeoutMs() + voteMillis(), fixed.maxRpcTimeoutMs());
        long rehearsalMillis = rehearsalMillis();
        rehearsalMillisOfShortest.set(rehearsalMillis);
        return TimeDuration.valueOf(millis + rehearsalMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long term = info.getCurrentTerm();
        long failed = info.getLeaderId() != null || isCutOff.getAsBoolean()
                ? failedTerms.clear(term)
                : failedTerms.countUpTo(term);
        long slackMillis = Math.max(strain.electionSlack(failed).toMillis(), voteMillis());
        long rehearsalMillis = Math.max(rehearsalMillis(), rehearsalMillisOfShortest.get());
        rehearsalMillisOfShortest.remove();
        return fixed.maxRpcTimeout().add(slackMillis + rehearsalMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return fixed.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return fixed.rpcSlownessTimeout();
    }

    private long rehearsalMillis() {
        return info.getLeaderId() == null
                ? Math.min(SYNCS_FOR_A_REHEARSED_VOTE * slowSync.get().toMillis(), MOST_REHEARSAL_MILLIS)
                : 0;
    }

    private long voteMillis() {
        return info.getLeaderId() == null
                ? Math.min(SYNCS_FOR_A_VOTE * lastSync.get().toMillis(), MOST_VOTE_MILLIS)
                : 0;
    }
}
