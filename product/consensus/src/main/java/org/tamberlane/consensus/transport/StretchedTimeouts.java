package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's time-outs, with the longest stretched by the {@link Strain}. That spaces out elections, and keeps a leader from
 * stepping down. The shortest must stay, as Ratis reads the two apart and fails if they cross.
 */
final class StretchedTimeouts implements DivisionProperties {
    private final DivisionProperties fixed;
    private final DivisionInfo info;
    private final Strain strain;
    private final BooleanSupplier isCutOff;

    /** Ratis asks for the time-out in each round, and about once a second while there is a leader. */
    private final FailedTerms failedTerms;

    private StretchedTimeouts(RaftServer.Division division, Strain strain, BooleanSupplier isCutOff) {
        this.fixed = division.properties();
        this.info = division.getInfo();
        this.strain = strain;
        this.isCutOff = isCutOff;
        this.failedTerms = new FailedTerms(info.getCurrentTerm());
    }

    /** Ratis has no setting that can change while it runs. */
    static void install(RaftServer.Division division, Strain strain, BooleanSupplier isCutOff) throws IOException {
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, new StretchedTimeouts(division, strain, isCutOff));
        } catch (ReflectiveOperationException e) {
            throw new IOException("This version of Ratis keeps its time-outs elsewhere", e);
        }
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return fixed.minRpcTimeout();
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        long term = info.getCurrentTerm();
        long failed = info.getLeaderId() != null || isCutOff.getAsBoolean()
                ? failedTerms.clear(term)
                : failedTerms.countUpTo(term);
        return fixed.maxRpcTimeout().add(strain.electionSlack(failed).toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return fixed.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return fixed.rpcSlownessTimeout();
    }
}
