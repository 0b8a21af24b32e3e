package org.tamberlane.system.faults;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.tamberlane.audit.witness.Witness;

/**
 * Campaigns that share all slots of two sizes at a price that no other pays, so that every bidder holds their money.
 * Each is cut once, which lets the audit time the cut and the return of what was held.
 */
final class Probes {
    private static final int COUNT = 20;
    private static final long ONE_CENT = 10_000_000;

    private final Witness witness;
    private final List<FutureTask<Void>> cuts = new ArrayList<>();

    Probes(Witness witness) {
        this.witness = witness;
    }

    static String jsonLines() {
        return IntStream.range(0, COUNT)
                .mapToObj(number -> """
                        {"id": "%s", "advertiser": "probes", "daily_budget": "100000", "bid_cpm": "20", "pacing": "asap", \
                        "creatives": [{"id": "c", "type": "banner", "sizes": ["728x90", "320x50"], "markup": "<p>probe</p>", \
                        "domain": "probes.example"}]}
                        """.formatted(id(number)))
                .collect(joining());
    }

    /** Pauses the next probe, or cuts its budget to less than one bid, without waiting for an answer. */
    void cutOne() {
        int number = cuts.size();
        if (number == COUNT - 1) {
            throw new IllegalStateException("the last probe must keep bidding");
        }
        FutureTask<Void> cut = new FutureTask<>(() -> {
            if (number % 2 == 0) {
                witness.pause(id(number));
            } else {
                witness.setBudget(id(number), ONE_CENT);
            }
            return null;
        });
        cuts.add(cut);
        Thread.startVirtualThread(cut);
    }

    /** The limit only ends the wait: whether the money came back in time is for the audit to say. */
    void awaitMoneyBack(Duration limit) throws Exception {
        for (FutureTask<Void> cut : cuts) {
            cut.get();
        }
        long deadline = System.nanoTime() + limit.toNanos();
        while (System.nanoTime() - deadline < 0
                && !IntStream.range(0, cuts.size()).allMatch(this::holdsNothing)) {
            Thread.sleep(200);
        }
    }

    private boolean holdsNothing(int number) {
        return witness.latest(id(number)).filter(spend -> spend.held() == 0).isPresent();
    }

    private static String id(int number) {
        return "probe-" + number;
    }
}
