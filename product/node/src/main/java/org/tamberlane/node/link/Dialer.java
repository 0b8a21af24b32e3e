package org.tamberlane.node.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.node.config.Address;

/** Keeps one link open to one peer. Any thread may use it. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures are watched.
public final class Dialer implements AutoCloseable {
    private static final long REDIAL_MILLIS = 200;

    private final Object addresses = new Object();

    /** Each is tried in turn. The last is the latest that was asked for. */
    private List<Address> candidates;

    private Address dialled;
    private int attempts;
    private final EventLoop loop;
    private final Bootstrap bootstrap;
    private volatile @Nullable Link link;
    private volatile boolean closed;

    Dialer(Address address, LinkListener listener, EventLoop loop, Function<LinkListener, Bootstrap> bootstrapFor) {
        this.candidates = List.of(address);
        this.dialled = address;
        this.loop = loop;
        this.bootstrap = bootstrapFor.apply(new LinkListener() {
            @Override
            public void opened(Link opened) {
                answered();
                link = opened;
                listener.opened(opened);
                if (closed) {
                    opened.close();
                }
            }

            @Override
            public void received(Link from, byte[] frame) {
                listener.received(from, frame);
            }

            @Override
            public void closed(Link lost) {
                link = null;
                listener.closed(lost);
            }
        });
    }

    public boolean isConnected() {
        return link != null;
    }

    /** As {@link Link#send}. Nothing is kept for a later connection. */
    public boolean send(byte[] frame) {
        Link current = link;
        return current != null && current.send(frame);
    }

    /** The same for a message's frame. */
    public boolean send(byte[] frame, Message message) {
        Link current = link;
        return current != null && current.send(frame, message);
    }

    /** The peer will be at another address after its next start. Its link stays, and both are tried when that is lost. */
    public void expectAt(Address next) {
        synchronized (addresses) {
            candidates = Stream.of(candidates.getFirst(), next).distinct().toList();
        }
    }

    private Address nextAddress() {
        synchronized (addresses) {
            dialled = candidates.get(Math.floorMod(attempts++, candidates.size()));
            return dialled;
        }
    }

    /** Only an open link shows that the peer is there. Another node takes the connection too. */
    private void answered() {
        synchronized (addresses) {
            candidates = Stream.of(dialled, candidates.getLast()).distinct().toList();
        }
    }

    /** Looks the name up on another thread, so that a slow name server cannot stall the links that work. */
    void connect() {
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = nextAddress().resolve();
            if (isDone()) {
                return;
            }
            if (resolved.isUnresolved()) {
                connectLater();
                return;
            }
            ChannelFuture attempt = bootstrap.connect(resolved);
            attempt.addListener(_ -> {
                if (attempt.isSuccess()) {
                    attempt.channel().closeFuture().addListener(_ -> connectLater());
                } else {
                    // There may be no channel to close, as when the process is out of files.
                    connectLater();
                }
            });
        });
    }

    private void connectLater() {
        if (!isDone()) {
            loop.schedule(this::connect, REDIAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private boolean isDone() {
        return closed || loop.isShuttingDown();
    }

    @Override
    public void close() {
        closed = true;
        Link current = link;
        if (current != null) {
            current.close();
        }
    }
}
