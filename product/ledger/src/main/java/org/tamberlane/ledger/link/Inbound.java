package org.tamberlane.ledger.link;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Outbox;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/**
 * The links that brokers and other ledger nodes have opened to this one, each known by its address. Only a ledger node
 * may make a {@link PeerCall}, and a {@link Message} must come from the role that sends its kind; anything else closes the link.
 */
public final class Inbound implements LinkListener, Outbox {
    private final Map<String, Link> linksByPeer = new ConcurrentHashMap<>();
    private final Supplier<Origin> origin;
    private final BiConsumer<String, Message> onMessage;
    private final Consumer<PeerCall> onSuspicion;
    private final CallHandler onCall;

    /** Carries out another ledger node's call, on a thread of its own. */
    public interface CallHandler {
        byte[] answer(PeerCall call) throws IOException, InterruptedException;
    }

    /** {@code onMessage} and {@code onSuspicion} are called on the links' thread, so they must not block. */
    public Inbound(
            Supplier<Origin> origin,
            BiConsumer<String, Message> onMessage,
            Consumer<PeerCall> onSuspicion,
            CallHandler onCall) {
        this.origin = origin;
        this.onSuspicion = onSuspicion;
        this.onMessage = onMessage;
        this.onCall = onCall;
    }

    @Override
    public void send(String peer, Message message) {
        send(peer, Wire.encode(message), message);
    }

    void send(String peer, byte[] frame, Message message) {
        Link link = linksByPeer.get(peer);
        if (link != null) {
            link.send(frame, message);
        }
    }

    @Override
    public void opened(Link link) {
        linksByPeer.put(link.peer(), link);
    }

    @Override
    public void received(Link link, byte[] frame) {
        if (PeerCall.isOne(frame)) {
            require(link, Role.LEDGER, "a ledger call");
            PeerCall call = PeerCall.decode(frame);
            if (call.kind() != PeerCall.Kind.SUSPICION) {
                Thread.startVirtualThread(() -> answer(call).sendOn(link));
            } else if (origin.get().isKinOf(call.origin())) {
                onSuspicion.accept(call);
            }
        } else {
            Message message = Wire.decode(frame);
            if (message.isBetweenReplicas()) {
                require(link, Role.LEDGER, "a replica's message");
            } else {
                require(link, Role.BROKER, "a broker's message");
            }
            onMessage.accept(link.peer(), message);
        }
    }

    @Override
    public void closed(Link link) {
        linksByPeer.remove(link.peer(), link);
    }

    private static void require(Link link, Role role, String what) {
        if (link.role() != role) {
            throw new SecurityException("a " + link.role() + " may not send " + what);
        }
    }

    private PeerCall answer(PeerCall call) {
        try {
            call.requireKinOf(origin.get());
            return new PeerCall(call.id(), PeerCall.Kind.DONE, call.shard(), onCall.answer(call), origin.get());
        } catch (IOException | InterruptedException | RuntimeException e) {
            byte[] reason = String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8);
            return new PeerCall(call.id(), PeerCall.Kind.FAILED, call.shard(), reason, origin.get());
        }
    }
}
