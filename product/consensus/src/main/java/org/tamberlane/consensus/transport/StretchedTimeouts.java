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

    /** A slower vote would lapse anyway. */
    private static final long MOST_VOTE_MILLIS = 1_000;

    private final DivisionProperties fixed;
    private final DivisionInfo info;
    private final Strain strain;
    private final BooleanSupplier isCutOff;
    private final Supplier<Duration> lastSync;

    /** Ratis asks for the time-out in each round, and about once a second while there is a leader. */
    private final FailedTerms failedTerms;

    StretchedTimeouts(
            DivisionProperties fixed,
            DivisionInfo info,
            Strain strain,
            BooleanSupplier isCutOff,
            Supplier<Duration> lastSync) {
        this.fixed = fixed;
        this.info = info;
        this.strain = strain;
        this.isCutOff = isCutOff;
        this.lastSync = lastSync;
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

    /** It never passes the unstretched longest, as Ratis reads the two apart and fails if they cross. */
    @Override
    public TimeDuration minRpcTimeout() {
        long millis = Math.min(fixed.minRpcTimeoutMs() + voteMillis(), fixed.maxRpcTimeoutMs());
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long term = info.getCurrentTerm();
        long failed = info.getLeaderId() != null || isCutOff.getAsBoolean()
                ? failedTerms.clear(term)
                : failedTerms.countUpTo(term);
        long slackMillis = Math.max(strain.electionSlack(failed).toMillis(), voteMillis());
        return fixed.maxRpcTimeout().add(slackMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return fixed.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return fixed.rpcSlownessTimeout();
    }

    private long voteMillis() {
        return info.getLeaderId() == null
                ? Math.min(SYNCS_FOR_A_VOTE * lastSync.get().toMillis(), MOST_VOTE_MILLIS)
                : 0;
    }
}
