package org.apache.ratis.server.impl;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;

/** Ratis's catching up of a newcomer, which has no public way to end but a vote or 15 s of silence. */
public final class Staging {
    private Staging() {}

    /** Fails the leader's pending change of members as if it had timed out, unless that has reached the log. */
    public static void abandon(RaftServer.Division division) {
        RaftServerImpl server = (RaftServerImpl) division;
        try {
            Field field = LeaderStateImpl.class.getDeclaredField("stagingState");
            Method fail = field.getType()
                    .getDeclaredMethod("fail", Class.forName(LeaderStateImpl.class.getName() + "$BootStrapProgress"));
            field.setAccessible(true);
            fail.setAccessible(true);
            synchronized (server) {
                LeaderStateImpl leader = server.getRole().getLeaderState().orElse(null);
                Object staging = leader == null ? null : field.get(leader);
                if (staging != null) {
                    // Its argument only goes into a message.
                    fail.invoke(staging, new Object[1]);
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of Ratis stages a newcomer in another way", e);
        }
    }
}
