package org.tamberlane.cluster.relay;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One relayed connection: the client's socket, a socket to the target, and a delay each way. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes a channel, and that is watched.
final class Connection {
    private final Channel client;
    private final Route route;
    private final BooleanSupplier isCut;
    private final Consumer<Connection> onEnd;
    private final Delay outward;
    private final Delay homeward;
    private boolean dialled;

    Connection(Channel client, Route route, BooleanSupplier isCut, Consumer<Connection> onEnd) {
        this.client = client;
        this.route = route;
        this.isCut = isCut;
        this.onEnd = onEnd;
        long oneWayNanos = TimeUnit.MILLISECONDS.toNanos(route.roundTripMillis()) / 2;
        outward = new Delay(client.eventLoop(), oneWayNanos, isCut);
        homeward = new Delay(client.eventLoop(), oneWayNanos, isCut);
        client.pipeline().addLast(outward);
        homeward.deliverTo(client);
        client.closeFuture().addListener(_ -> {
            // A client that gave up during a cut was never heard by the target.
            if (!dialled) {
                outward.discard();
                onEnd.accept(this);
            }
        });
        wake();
    }

    /** Moves on whatever a cut held up. */
    void wake() {
        if (!dialled && !isCut.getAsBoolean()) {
            dialled = true;
            dial();
        }
        outward.deliver();
        homeward.deliver();
    }

    private void dial() {
        var connecting = new Bootstrap()
                .group(client.eventLoop())
                .channel(NioSocketChannel.class)
                .handler(homeward)
                .connect(InetAddress.getLoopbackAddress(), route.targetPort());
        Channel target = connecting.channel();
        connecting.addListener(_ -> outward.deliverTo(target));
        target.closeFuture()
                .addListener(_ -> client.closeFuture().addListener(_ -> {
                    outward.discard();
                    homeward.discard();
                    onEnd.accept(this);
                }));
    }
}
