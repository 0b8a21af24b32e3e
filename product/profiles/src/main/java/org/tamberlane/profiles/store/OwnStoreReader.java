package org.tamberlane.profiles.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.job.Job;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;

/** Reads an {@link OwnStore}, over a link of its own. */
public final class OwnStoreReader implements StoreReader, LinkListener {
    private final Links links;
    private final Address address;
    private final String node;
    private final Map<Long, CompletableFuture<WireReader>> awaited = new HashMap<>();
    private @Nullable Link link;
    private long questions;
    private long overdueQuestions;

    public OwnStoreReader(NodeCertificate certificate, Address address, String node) {
        this.address = address;
        this.node = node;
        links = new Links(certificate, Set.of(Role.PROFILES));
        links.dial(address, node, this);
        new Job("store-questions", thread(), PATIENCE.dividedBy(2), () -> {
                    giveUp(overdueQuestions);
                    overdueQuestions = questions;
                })
                .start();
    }

    @Override
    public ScheduledExecutorService thread() {
        return links.thread();
    }

    @Override
    public CompletableFuture<?> lookUp(long[] users, int count, Finds finds) {
        return ask(users, count).thenAccept(answer -> readProfiles(answer, finds));
    }

    static void readProfiles(WireReader answer, Finds finds) {
        Seal seal = Seal.decode(answer.bytes());
        for (int place = 0; !answer.atEnd(); place++) {
            finds.found(place, answer.bytes(), seal);
        }
    }

    @Override
    public boolean hasLines() {
        return true;
    }

    @Override
    public Line openLine() throws IOException {
        return new OwnStoreLine(address, links.engineFor(node));
    }

    @Override
    public CompletableFuture<byte[]> catalog() {
        return ask(new long[0], 0).thenApply(WireReader::bytes);
    }

    @Override
    public void opened(Link opened) {
        link = opened;
    }

    @Override
    public void received(Link from, byte[] frame) {
        var answer = new WireReader(frame);
        CompletableFuture<WireReader> asked = awaited.remove(answer.number());
        if (asked != null) {
            asked.complete(answer);
        }
    }

    @Override
    public void closed(Link closed) {
        link = null;
        giveUp(questions);
    }

    @Override
    public void close() {
        links.close();
    }

    private CompletableFuture<WireReader> ask(long[] users, int count) {
        ByteBuffer question = ByteBuffer.allocate((1 + count) * Long.BYTES);
        question.asLongBuffer().put(++questions).put(users, 0, count);
        if (link == null || !link.send(question.array(), Lane.CONTROL, null)) {
            return CompletableFuture.failedFuture(new IOException("there is no link to the profiles node"));
        }
        var answer = new CompletableFuture<WireReader>();
        awaited.put(questions, answer);
        return answer;
    }

    private void giveUp(long lastQuestion) {
        Map.copyOf(awaited).forEach((question, answer) -> {
            if (question <= lastQuestion) {
                awaited.remove(question, answer);
                answer.completeExceptionally(new IOException("the profiles node does not answer"));
            }
        });
    }
}
