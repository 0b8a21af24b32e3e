package org.tamberlane.consensus.transport;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Ratis's time-outs, with the longest stretched by the {@link Strain}. That spaces out elections, and keeps a leader from
 * stepping down. The shortest must stay, as Ratis reads the two apart and fails if they cross.
 */
record StretchedTimeouts(DivisionProperties fixed, Strain strain) implements DivisionProperties {
    /** Ratis has no setting that can change while it runs. */
    static void install(RaftServer.Division division, Strain strain) throws IOException {
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, new StretchedTimeouts(division.properties(), strain));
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
        return fixed.maxRpcTimeout().add(strain.electionSlack().toMillis(), TimeUnit.MILLISECONDS);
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
