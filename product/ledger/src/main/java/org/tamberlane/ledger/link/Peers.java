package org.tamberlane.ledger.link;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.consensus.gate.Origin;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.link.Dialer;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/** Calls to the other ledger nodes, over a link to each. Safe for any thread. */
public final class Peers {
    private final Map<String, Link> linksByName = new ConcurrentHashMap<>();
    private final Map<Long, Waiting> waitingById = new ConcurrentHashMap<>();
    private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();
    private volatile BiConsumer<String, Message> onMessage = (_, _) -> {};
    private final Node<LedgerConfig> node;
    private final Map<String, List<Dialer>> dialersByName = new HashMap<>();
    private final AtomicLong lastId = new AtomicLong();
    private final Supplier<Origin> origin;
    private volatile List<String> listed = List.of();

    private record Waiting(Link link, CompletableFuture<byte[]> answer) {}

    public Peers(Node<LedgerConfig> node, Supplier<Origin> origin) {
        this.origin = origin;
        this.node = node;
        follow(node.fleet(), _ -> false, false);
    }

    /**
     * Takes up a fleet file's ledger nodes, on one thread at a time. A member that it no longer lists keeps its link.
     *
     * @param isCurrent the nodes that were listed so far have shown that this one's disk is no old copy
     */
    public void follow(FleetConfig fleet, Predicate<String> isMember, boolean isCurrent) {
        listed = Stream.concat(
                        isCurrent ? listed.stream() : Stream.empty(),
                        fleet.ledgers().stream().map(LedgerConfig::name))
                .distinct()
                .toList();
        Set<String> gone = new HashSet<>(dialersByName.keySet());
        gone.removeIf(isMember);
        for (LedgerConfig peer : fleet.ledgers()) {
            gone.remove(peer.name());
            Address address = fleet.route(node.self(), peer.linkAddress());
            if (!peer.name().equals(node.self().name())) {
                dialersByName
                        .computeIfAbsent(peer.name(), name -> node.links().dialPair(address, name, new Answers(name)))
                        .forEach(dialer -> dialer.expectAt(address));
            }
        }
        gone.forEach(name -> Objects.requireNonNull(dialersByName.remove(name)).forEach(Dialer::close));
    }

    /** The fleet file's ledger nodes, with this one, and those that it has dropped while this replica was current. */
    public List<String> listed() {
        return listed;
    }

    /** Hears the name of each peer whose link breaks, on the links' thread. */
    public void onDisconnect(Consumer<String> listener) {
        disconnectListeners.add(listener);
    }

    /** Hears the answers to what {@link #send} sends, on the links' thread. */
    public void onMessage(BiConsumer<String, Message> listener) {
        onMessage = listener;
    }

    public boolean isConnected(String peer) {
        return linksByName.containsKey(peer);
    }

    /** Drops the message if there is no link. */
    public void send(String peer, Message message) {
        Link link = linksByName.get(peer);
        if (link != null) {
            link.send(Wire.encode(message), message);
        }
    }

    public List<String> connected() {
        return List.copyOf(linksByName.keySet());
    }

    /** Returns the answer's body. After an exception, the call may still have been carried out. */
    public byte[] call(String peer, PeerCall.Kind kind, int shard, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        CompletableFuture<byte[]> answer = ask(peer, kind, shard, body);
        try {
            return await(peer, answer, timeout);
        } finally {
            answer.cancel(false);
        }
    }

    /** If the time runs out, the exception's cause is a {@link TimeoutException}, and the answer may still come. */
    static byte[] await(String peer, CompletableFuture<byte[]> answer, Duration timeout)
            throws IOException, InterruptedException {
        try {
            return answer.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw new IOException(
                    e.getCause() == null
                            ? peer + " did not answer"
                            : e.getCause().getMessage(),
                    e);
        } catch (TimeoutException e) {
            throw new IOException(peer + " did not answer", e);
        }
    }

    /** As {@link #call}, without waiting. The answer comes on the links' thread. Cancel it to give up. */
    public CompletableFuture<byte[]> ask(String peer, PeerCall.Kind kind, int shard, byte[] body) {
        Link link = linksByName.get(peer);
        if (link == null) {
            return CompletableFuture.failedFuture(new IOException("no link to " + peer));
        }
        long id = lastId.incrementAndGet();
        var answer = new CompletableFuture<byte[]>();
        waitingById.put(id, new Waiting(link, answer));
        var _ = answer.whenComplete((_, _) -> waitingById.remove(id));
        if (!new PeerCall(id, kind, shard, body, origin.get()).sendOn(link)) {
            answer.completeExceptionally(new IOException("the link to " + peer + " is closed or full"));
        }
        return answer;
    }

    /** Makes a call and ignores any answer. Returns false if the link is closed or full. */
    public boolean tell(String peer, PeerCall.Kind kind, int shard, byte[] body) {
        Link link = linksByName.get(peer);
        return link != null && new PeerCall(lastId.incrementAndGet(), kind, shard, body, origin.get()).sendOn(link);
    }

    private final class Answers implements LinkListener {
        private final String peer;

        Answers(String peer) {
            this.peer = peer;
        }

        @Override
        public void opened(Link link) {
            linksByName.put(peer, link);
        }

        @Override
        public void received(Link link, byte[] frame) {

            if (PeerCall.isOne(frame)) {
                PeerCall answer = PeerCall.decode(frame);
                Waiting waiting = waitingById.get(answer.id());
                if (waiting != null) {
                    complete(waiting.answer(), answer);
                }
            } else {
                onMessage.accept(peer, Wire.decode(frame));
            }
        }

        private void complete(CompletableFuture<byte[]> result, PeerCall answer) {
            if (answer.kind() != PeerCall.Kind.DONE) {
                result.completeExceptionally(
                        new IOException(peer + ": " + new String(answer.body(), StandardCharsets.UTF_8)));
                return;
            }
            try {
                // A build without origins answers anybody.
                answer.requireKinOf(origin.get());
                result.complete(answer.body());
            } catch (IOException e) {
                result.completeExceptionally(e);
            }
        }

        @Override
        public void closed(Link link) {
            linksByName.remove(peer, link);
            disconnectListeners.forEach(listener -> listener.accept(peer));
            waitingById.values().stream()
                    .filter(waiting -> waiting.link().equals(link))
                    .forEach(waiting -> waiting.answer()
                            .completeExceptionally(new IOException("the link to " + peer + " has closed")));
        }
    }
}
