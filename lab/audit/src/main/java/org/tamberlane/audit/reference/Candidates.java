package org.tamberlane.audit.reference;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.tamberlane.audit.admin.Terms;
import org.tamberlane.exchange.workload.Request;

/** Narrows a request down to the campaigns worth testing. Campaigns are known by their place in the list given. */
final class Candidates {
    static final int NONE = Integer.MAX_VALUE;

    private final Map<String, IntList> byProperty = new HashMap<>();
    private final Map<String, IntList> bySegment = new HashMap<>();
    private final IntList others = new IntArrayList();

    Candidates(List<Terms> campaigns) {
        for (int place = 0; place < campaigns.size(); place++) {
            Terms campaign = campaigns.get(place);
            if (!campaign.properties().isEmpty()) {
                file(place, campaign.properties(), byProperty);
            } else if (!campaign.segments().isEmpty()) {
                file(place, campaign.segments(), bySegment);
            } else {
                others.add(place);
            }
        }
    }

    /** The earliest candidate that passes the test, or {@link #NONE}. */
    int first(Request request, IntPredicate test) {
        int first = first(others, NONE, test);
        first = first(byProperty.getOrDefault(Terms.spelling(request.property()), IntList.of()), first, test);
        for (String segment : request.usableSegments()) {
            first = first(bySegment.getOrDefault(segment, IntList.of()), first, test);
        }
        return first;
    }

    private static int first(IntList places, int before, IntPredicate test) {
        for (int i = 0; i < places.size() && places.getInt(i) < before; i++) {
            if (test.test(places.getInt(i))) {
                return places.getInt(i);
            }
        }
        return before;
    }

    private static void file(int place, Iterable<String> keys, Map<String, IntList> index) {
        keys.forEach(key -> index.computeIfAbsent(key, _ -> new IntArrayList()).add(place));
    }
}
