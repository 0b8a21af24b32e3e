package org.tamberlane.exchange.play;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.workload.Dice;
import org.tamberlane.exchange.workload.Market;

/** Which target, by its index, gets a request. Origins are dealt out to regions, whose bidders get uneven shares. */
final class Routes {
    private static final int[] BIDDER_WEIGHTS = {6, 5, 4, 5};

    /** For each origin, target indexes repeated by their weights. */
    private final List<List<Integer>> byOrigin = new ArrayList<>();

    Routes(List<Target> targets, Set<String> avoidedRegions) {
        List<String> regions = targets.stream()
                .filter(target -> !target.bidPaths().isEmpty())
                .map(target -> target.bidder().region())
                .distinct()
                .toList();
        if (!regions.containsAll(avoidedRegions) || avoidedRegions.containsAll(regions)) {
            throw new UserError("requests need a region with bidders; there are " + regions + ", and to be avoided "
                    + avoidedRegions);
        }
        int origins = Market.ORIGIN_SHARES.size();
        for (int origin = 0; origin < origins; origin++) {
            int home = origin % regions.size();
            List<String> serving = IntStream.range(0, regions.size())
                    .filter(region -> region % origins == home)
                    .mapToObj(regions::get)
                    .filter(region -> !avoidedRegions.contains(region))
                    .toList();
            List<String> others = regions.stream()
                    .filter(region -> !avoidedRegions.contains(region))
                    .toList();
            byOrigin.add(weighted(targets, serving.isEmpty() ? others : serving));
        }
    }

    int target(int origin, Dice dice) {
        return dice.oneOf(byOrigin.get(origin));
    }

    private static List<Integer> weighted(List<Target> targets, List<String> regions) {
        var indexes = new ArrayList<Integer>();
        int position = 0;
        for (int index = 0; index < targets.size(); index++) {
            Target target = targets.get(index);
            if (regions.contains(target.bidder().region()) && !target.bidPaths().isEmpty()) {
                indexes.addAll(Collections.nCopies(BIDDER_WEIGHTS[position++ % BIDDER_WEIGHTS.length], index));
            }
        }
        return indexes;
    }
}
