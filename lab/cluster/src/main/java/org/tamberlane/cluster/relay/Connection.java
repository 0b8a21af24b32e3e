package org.tamberlane.cluster.relay;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One relayed connection: the client's socket, a socket to the target, and a delay each way. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes a channel, and that is watched.
final class Connection {
    private final Channel client;
    private final Route route;
    private final BooleanSupplier isCutEitherWay;
    private final Consumer<Connection> onEnd;
    private final Delay outward;
    private final Delay homeward;
    private boolean dialled;

    Connection(Channel client, Route route, Predicate<Cut> inForce, LongAdder bytes, Consumer<Connection> onEnd) {
        this.client = client;
        this.route = route;
        Cut there = new Cut(route.from(), route.to());
        Cut back = new Cut(route.to(), route.from());
        BooleanSupplier isCutOutward = () -> inForce.test(there);
        BooleanSupplier isCutHomeward = () -> inForce.test(back);
        this.isCutEitherWay = () -> isCutOutward.getAsBoolean() || isCutHomeward.getAsBoolean();
        this.onEnd = onEnd;
        long oneWayNanos = TimeUnit.MILLISECONDS.toNanos(route.roundTripMillis()) / 2;
        outward = new Delay(client.eventLoop(), oneWayNanos, isCutOutward, isCutHomeward, bytes);
        homeward = new Delay(client.eventLoop(), oneWayNanos, isCutHomeward, isCutOutward, bytes);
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

    /** Moves on whatever a cut held up. Connecting takes a packet each way. */
    void wake() {
        if (!dialled && !isCutEitherWay.getAsBoolean()) {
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
