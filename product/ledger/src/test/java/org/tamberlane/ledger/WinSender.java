package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;

/** Plays a broker that has only wins to deliver, each for one micro-dollar, to a shard's first campaign. */
final class WinSender implements LinkListener, AutoCloseable {
    static final long COST_NANO_USD = 1_000;
    private static final long KEY = 1;

    private final Links links;
    private final Set<Link> replicas = ConcurrentHashMap.newKeySet();
    private final Map<Long, List<Receipt>> receiptsByBatch = new ConcurrentHashMap<>();
    private final Map<Integer, Long> firstEpochByShard = new ConcurrentHashMap<>();
    private long lastBatch;

    WinSender(FleetConfig fleet) {
        links = new Links(new NodeCertificate(fleet.tls(), Role.BROKER, List.of()));
        fleet.ledgers().forEach(ledger -> links.dial(ledger.linkAddress(), this));
    }

    /** Repeats the wins with these bid numbers until they are acknowledged. */
    void deliver(int shard, int day, long fromNumber, long toNumber) {
        long epoch = firstEpoch(shard);
        long batch = ++lastBatch;
        List<Notice> wins = LongStream.range(fromNumber, toNumber)
                .mapToObj(number -> new Bid(
                        shard,
                        0,
                        1,
                        day,
                        1,
                        0,
                        number,
                        1_000,
                        COST_NANO_USD,
                        1_000_000,
                        0,
                        "default",
                        "c1",
                        "r".repeat(100),
                        "1",
                        epoch,
                        Bid.NO_SOURCE))
                .map(bid -> new Notice(Notice.Kind.WIN, bid, COST_NANO_USD, 0))
                .toList();
        repeat(new NoticeMessage.Notices(shard, batch, wins), () -> receiptsByBatch.containsKey(batch));
        assertThat(receiptsByBatch.get(batch)).containsOnly(Receipt.SAVED);
    }

    /** A bid carries the epoch of its lease's replies. */
    private long firstEpoch(int shard) {
        if (!firstEpochByShard.containsKey(shard)) {
            repeat(new LeaseMessage.Open(shard, KEY, "broker", "east"), () -> firstEpochByShard.containsKey(shard));
        }
        return firstEpochByShard.get(shard);
    }

    private void repeat(Message message, BooleanSupplier answered) {
        byte[] frame = Wire.encode(message);
        await().atMost(TestFleet.PATIENCE)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(100))
                .until(() -> {
                    replicas.forEach(link -> link.send(frame));
                    return answered.getAsBoolean();
                });
    }

    @Override
    public void opened(Link link) {
        replicas.add(link);
    }

    @Override
    public void received(Link link, byte[] frame) {
        switch (Wire.decode(frame)) {
            case NoticeMessage.Receipts receipts -> receiptsByBatch.put(receipts.batch(), receipts.receipts());
            case LeaseMessage.Opened opened ->
                link.send(Wire.encode(new LeaseMessage.Renewal(
                        opened.shard(),
                        opened.lease(),
                        1,
                        0,
                        0,
                        false,
                        LeaseMessage.Renewal.NO_WATERMARK,
                        List.of(),
                        KEY,
                        0)));
            case LeaseMessage.Reply reply ->
                firstEpochByShard.putIfAbsent(reply.shard(), reply.terms().epoch());
            default -> {}
        }
    }

    @Override
    public void close() {
        links.close();
    }
}
