package org.tamberlane.profiles;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.node.Node;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.ProfilesConfig;
import org.tamberlane.node.link.Dialer;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;

/** A profiles node's links to all the ledger nodes. It asks the nearest one that answers. */
final class LedgerLinks implements Feeder.Source {
    /** When another node is asked too. A seal outlasts this and that node's answer. */
    private static final Duration SLOW = Duration.ofMillis(700);

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** How long it stays with a further node before it tries the nearest again. */
    private static final Duration STAY = Duration.ofSeconds(30);

    /** Those of this region come first. */
    private final List<String> names = new CopyOnWriteArrayList<>();

    private final Map<String, Dialer> dialersByName = new ConcurrentHashMap<>();
    private final Map<String, Link> linksByName = new ConcurrentHashMap<>();
    private final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
    private int chosen;
    private long chosenUntilNanos = System.nanoTime();

    @SuppressWarnings("ArrayRecordComponent")
    private record Heard(String node, byte[] frame) {}

    LedgerLinks(Node<ProfilesConfig> node) {
        List<LedgerConfig> ledgers = node.fleet().ledgers().stream()
                .sorted(Comparator.comparing(
                        ledger -> !ledger.region().equals(node.self().region())))
                .toList();
        ledgers.forEach(ledger -> follow(node, node.fleet(), ledger));
        node.onReload(fleet -> fleet.ledgers().forEach(ledger -> follow(node, fleet, ledger)));
    }

    @Override
    public Batch ask(Ask ask) throws IOException, InterruptedException {
        byte[] frame = ask.encode();
        String trouble = "no ledger node answers";
        int first = System.nanoTime() - chosenUntilNanos < 0 ? chosen : 0;
        long limitNanos = System.nanoTime() + PATIENCE.toNanos();
        int awaited = 0;
        for (int tried = 0; (tried < names.size() || awaited > 0) && System.nanoTime() - limitNanos < 0; tried++) {
            if (tried < names.size()) {
                Link link = linksByName.get(names.get((first + tried) % names.size()));
                if (link == null || !send(link, frame)) {
                    continue;
                }
                awaited++;
            }
            long untilNanos = System.nanoTime() + SLOW.toNanos();
            for (Heard answer; (answer = heard.poll(untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) != null; ) {
                Batch batch = Batch.decode(answer.frame);
                if (batch.id() == ask.id() && batch.refusal().isEmpty()) {
                    if (names.indexOf(answer.node) != first) {
                        chosen = names.indexOf(answer.node);
                        chosenUntilNanos = System.nanoTime() + STAY.toNanos();
                    }
                    return batch;
                } else if (batch.id() == ask.id()) {
                    trouble = answer.node + ": " + batch.refusal();
                    awaited--;
                    break;
                }
            }
        }
        throw new IOException(trouble);
    }

    @Override
    public void report(Ask report) {
        byte[] frame = report.encode();
        linksByName.values().forEach(link -> send(link, frame));
    }

    private static boolean send(Link link, byte[] frame) {
        return link.send(frame, Lane.CONTROL.orIfLarge(Lane.OTHER, frame.length), null);
    }

    private void follow(Node<ProfilesConfig> node, FleetConfig fleet, LedgerConfig ledger) {
        Address address = fleet.route(node.self(), ledger.linkAddress());
        dialersByName
                .computeIfAbsent(ledger.name(), _ -> dial(node, address, ledger))
                .expectAt(address);
    }

    private Dialer dial(Node<ProfilesConfig> node, Address address, LedgerConfig ledger) {
        names.add(ledger.name());
        return node.links().dial(address, ledger.name(), new LinkListener() {
            @Override
            public void opened(Link link) {
                linksByName.put(ledger.name(), link);
            }

            @Override
            public void received(Link link, byte[] frame) {
                heard.add(new Heard(ledger.name(), frame));
            }

            @Override
            public void closed(Link link) {
                linksByName.remove(ledger.name(), link);
            }
        });
    }
}
