package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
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

    /** The last term that was seen to have a leader. Ratis asks about once a second while there is one. */
    private volatile long ledTerm;

    private StretchedTimeouts(RaftServer.Division division, Strain strain) {
        this.fixed = division.properties();
        this.info = division.getInfo();
        this.strain = strain;
        this.ledTerm = info.getCurrentTerm();
    }

    /** Ratis has no setting that can change while it runs. */
    static void install(RaftServer.Division division, Strain strain) throws IOException {
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, new StretchedTimeouts(division, strain));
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
        if (info.getLeaderId() != null) {
            ledTerm = term;
        }
        return fixed.maxRpcTimeout().add(strain.electionSlack(term - ledTerm).toMillis(), TimeUnit.MILLISECONDS);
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
