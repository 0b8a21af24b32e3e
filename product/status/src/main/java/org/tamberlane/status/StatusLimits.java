package org.tamberlane.status;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;

/**
 * What a peer may say in a status frame. A broker adds up and passes on what its bidders say, so one of them could
 * otherwise overflow its sums or its frame, and with that close its links to the ledger.
 */
final class StatusLimits {
    private static final Pattern NAME = Pattern.compile(FleetConfig.NAME_FORM);
    private static final long LARGEST_COUNT = 1L << 36;
    private static final int MOST_CAMPAIGNS = 1 << 21;
    private static final int MOST_ITEMS = 200;
    private static final int LONGEST_TEXT = 300;

    private StatusLimits() {}

    /** The part of a frame that a peer in this role may send. A bidder speaks of itself, a broker of its bidders too. */
    static StatusFrame admitted(StatusFrame frame, Role sender) {
        List<NodeReport> nodes = frame.nodes().stream()
                .filter(node -> node.role() == sender || (sender == Role.BROKER && node.role() == Role.BIDDER))
                .filter(StatusLimits::isPlausible)
                .limit(sender == Role.BIDDER ? 1 : Long.MAX_VALUE)
                .toList();
        List<Matches> matches = frame.matches().stream()
                .filter(each -> each.campaign() < MOST_CAMPAIGNS && each.largest() <= LARGEST_COUNT)
                .toList();
        return new StatusFrame(nodes, matches);
    }

    /** A report with a longer text would be dropped whole. */
    static String shortened(String text) {
        return text.length() <= LONGEST_TEXT ? text : text.substring(0, LONGEST_TEXT - 3) + "...";
    }

    private static boolean isPlausible(NodeReport node) {
        Traffic traffic = node.traffic();
        return NAME.matcher(node.name()).matches()
                && NAME.matcher(node.region()).matches()
                && node.version().length() <= LONGEST_TEXT
                && areShort(node.problems())
                && areShort(traffic.noBidsByReason().keySet())
                && traffic.answersByMicros().size() <= MOST_ITEMS
                && LongStream.of(traffic.requests(), traffic.bids(), traffic.wins())
                        .allMatch(count -> count <= LARGEST_COUNT)
                && areCounts(traffic.noBidsByReason().values())
                && areCounts(traffic.answersByMicros().values());
    }

    private static boolean areShort(Collection<String> texts) {
        return texts.size() <= MOST_ITEMS && texts.stream().allMatch(text -> text.length() <= LONGEST_TEXT);
    }

    private static boolean areCounts(Collection<Long> counts) {
        return counts.stream().allMatch(count -> count <= LARGEST_COUNT);
    }
}
