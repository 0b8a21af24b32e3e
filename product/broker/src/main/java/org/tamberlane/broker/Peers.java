package org.tamberlane.broker;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.node.Node;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/** The open links on one side of a broker, by the names that the protocol knows their peers by. */
final class Peers implements Outbox {
    /** Takes a message from a named peer. */
    interface Inbox {
        void receive(String peer, Message message, long nowNanos);
    }

    private final Traffic.Side traffic;
    private final IntUnaryOperator formatByShard;
    private final Map<String, Link> linksByName = new HashMap<>();
    private final Map<Link, String> namesByLink = new HashMap<>();
    private long accepted;

    /** {@code formatByShard} is one that these peers are sure to read. */
    Peers(String role, Traffic traffic, IntUnaryOperator formatByShard) {
        this.formatByShard = formatByShard;
        this.traffic = traffic.side(role);
    }

    /** Netty would log an exception and carry on, with the broker's accounts half changed. */
    static void orCrash(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            Node.crash(e);
        }
    }

    /** For a peer that keeps its name from one connection to the next. */
    LinkListener named(String name, Inbox inbox) {
        return listener(_ -> name, inbox);
    }

    /** For peers that dial in. Each connection gets a name of its own. */
    LinkListener accepting(Inbox inbox) {
        return listener(link -> link.peer() + "#" + ++accepted, inbox);
    }

    @Override
    public void send(String peer, Message message) {

        Link link = linksByName.get(peer);
        if (link != null) {
            byte[] frame = Wire.encode(message, formatByShard.applyAsInt(message.shard()));
            if (link.send(frame, message)) {
                traffic.sentBytes().inc(frame.length);
                return;
            }
        }
        traffic.dropped().inc();
    }

    /** A status frame, in place of any that is still waiting. */
    void broadcast(byte[] frame) {
        for (Link link : linksByName.values()) {
            if (link.send(frame, Lane.OTHER, "status")) {
                traffic.sentBytes().inc(frame.length);
            }
        }
    }

    private LinkListener listener(Function<Link, String> naming, Inbox inbox) {
        return new LinkListener() {
            @Override
            public void opened(Link link) {
                String name = naming.apply(link);
                linksByName.put(name, link);
                namesByLink.put(link, name);
                traffic.links().set(linksByName.size());
            }

            @Override
            public void received(Link link, byte[] frame) {
                traffic.receivedBytes().inc(frame.length);
                Message message = Wire.decode(frame);
                String name = namesByLink.getOrDefault(link, "");
                orCrash(() -> inbox.receive(name, message, System.nanoTime()));
            }

            @Override
            public void closed(Link link) {
                linksByName.remove(namesByLink.remove(link), link);
                traffic.links().set(linksByName.size());
            }
        };
    }
}
