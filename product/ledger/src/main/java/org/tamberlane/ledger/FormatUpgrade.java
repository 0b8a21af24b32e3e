package org.tamberlane.ledger;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.link.PeerCall;
import org.tamberlane.ledger.link.Peers;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.status.NodeReport;

/**
 * Moves the shards to the newest format, once no node would be left behind. Every member is asked what it hears, since
 * one that has just started, or has lost a link, misses some brokers and their bidders.
 *
 * @param heard the reports of the live brokers and bidders
 * @param profiles the live profiles nodes, with their newest formats
 */
record FormatUpgrade(
        String self,
        List<HostedShard> shards,
        Peers peers,
        Supplier<List<NodeReport>> heard,
        Supplier<List<Map.Entry<String, Integer>>> profiles) {
    private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

    /** A bidder may bid at once, but its first report waits for up to a second there, and again at its broker. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(3);

    /** Safe to repeat, which finishes an upgrade that reached only some shards. */
    void run() {
        try {
            Thread.sleep(REPORT_DELAY);
            upgradeIfAllCan();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UnavailableException("this node is stopping", e);
        }
    }

    private void upgradeIfAllCan() throws InterruptedException {
        shards.forEach(HostedShard::catchUp);
        SortedMap<String, Integer> newestByNode = census();
        int newest = newestByNode.values().stream().reduce(Format.NEWEST, Math::max);
        List<String> older = newestByNode.entrySet().stream()
                .filter(node -> node.getValue() < newest)
                .map(Map.Entry::getKey)
                .toList();
        if (!older.isEmpty()) {
            throw refusal("these nodes don't know format " + newest + ", so upgrade them first", older);
        }
        for (HostedShard shard : shards) {
            if (shard.books().format() < newest) {
                var _ = shard.submit(new EpochCommand.Upgrade(newest, new SecureRandom().nextLong(1, Long.MAX_VALUE)));
                shard.catchUp();
            }
        }
    }

    /** The answer to {@link PeerCall.Kind#FORMATS}: the newest format of this node, and of each that it hears. */
    byte[] answer() {
        return new WireWriter()
                .record(self, (out, name) -> out.text(name).number(Format.NEWEST))
                .records(
                        Stream.concat(
                                        heard.get().stream().map(node -> Map.entry(node.name(), node.newestFormat())),
                                        profiles.get().stream())
                                .toList(),
                        (out, node) -> out.text(node.getKey()).number(node.getValue()))
                .toBytes();
    }

    private SortedMap<String, Integer> census() throws InterruptedException {
        SortedSet<String> members = new TreeSet<>(List.of(self));
        shards.forEach(shard -> members.addAll(shard.log().status().members()));
        SortedMap<String, Integer> newestByNode = new TreeMap<>();
        List<String> silent = new ArrayList<>();
        for (String member : members) {
            try {
                var in = new WireReader(
                        member.equals(self)
                                ? answer()
                                : peers.call(member, PeerCall.Kind.FORMATS, 0, new byte[0], ANSWER_LIMIT));
                List<Map.Entry<String, Integer>> nodes = new ArrayList<>(List.of(in.record(FormatUpgrade::readNode)));
                nodes.addAll(in.records(FormatUpgrade::readNode));
                nodes.forEach(node -> newestByNode.merge(node.getKey(), node.getValue(), Math::min));
            } catch (IOException _) {
                silent.add(member);
            }
        }
        if (!silent.isEmpty()) {
            throw refusal("these members don't say which formats they know, so start or replace them first", silent);
        }
        return newestByNode;
    }

    private static Map.Entry<String, Integer> readNode(WireReader in) {
        return Map.entry(in.text(), in.index());
    }

    private static Problem refusal(String reason, List<String> nodes) {
        return new Problem(Problem.Status.CONFLICT, reason + ": " + String.join(", ", nodes));
    }
}
