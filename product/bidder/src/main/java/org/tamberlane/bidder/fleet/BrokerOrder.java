package org.tamberlane.bidder.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.tamberlane.node.config.BrokerConfig;

/** Which brokers a bidder prefers: its own region's first. Its name shuffles the rest, which spreads bidders over brokers. */
final class BrokerOrder {
    private final String region;
    private final Random random;
    private final List<String> shuffled;
    private List<String> names;

    BrokerOrder(List<BrokerConfig> brokers, String bidder, String region) {
        this.region = region;
        random = new Random(bidder.hashCode() * 0x9E3779B97F4A7C15L);
        shuffled = new ArrayList<>(namesOf(brokers));
        Collections.shuffle(shuffled, random);
        names = nearFirst(brokers);
    }

    /** Best first. */
    List<String> names() {
        return names;
    }

    /** The known brokers keep their order, so that no bidder moves but those that a new one should have. */
    void follow(List<BrokerConfig> brokers) {
        shuffled.retainAll(namesOf(brokers));
        for (String name : namesOf(brokers)) {
            if (!shuffled.contains(name)) {
                shuffled.add(random.nextInt(shuffled.size() + 1), name);
            }
        }
        names = nearFirst(brokers);
    }

    private List<String> nearFirst(List<BrokerConfig> brokers) {
        Set<String> near = new HashSet<>(namesOf(brokers.stream()
                .filter(broker -> broker.region().equals(region))
                .toList()));
        return shuffled.stream()
                .sorted(Comparator.comparing(name -> !near.contains(name)))
                .toList();
    }

    private static List<String> namesOf(List<BrokerConfig> brokers) {
        return brokers.stream().map(BrokerConfig::name).toList();
    }
}
