package org.tamberlane.node.link;

import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has a thread with many links serve them once every few milliseconds. It would otherwise wake for each packet, and a
 * wake-up costs more than what most packets bring. Only that thread uses it.
 */
final class Turns implements SelectStrategy {
    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** With fewer, most turns would find nothing. */
    private static final int MANY_LINKS = 150;

    private final SelectStrategy usual = DefaultSelectStrategyFactory.INSTANCE.newSelectStrategy();
    private int links;
    private long turnNanos = System.nanoTime();

    void count(Channel link) {
        links++;
        var _ = link.closeFuture().addListener(_ -> links--);
    }

    @Override
    public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        if (!hasTasks && links >= MANY_LINKS) {
            LockSupport.parkNanos(turnNanos + TURN_NANOS - System.nanoTime());
            turnNanos = System.nanoTime();
        }
        return usual.calculateStrategy(selectNow, hasTasks);
    }
}
