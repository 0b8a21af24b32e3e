package org.tamberlane.simulator;

import java.time.Instant;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.BrokerNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.World;

/** Two regions whose brokers and bidders pay for all that they read and send, under bids for many campaigns. */
final class BusyFleet implements Observer {
    private static final long DOLLAR = 1_000_000_000;
    private static final long STEP_MILLIS = 50;
    private static final int BIDS_PER_STEP = 30;

    /** What happened in some span. */
    static final class Counts {
        int offeredLeases;
        int filledLeases;
        final Set<Integer> fleetSizes = new HashSet<>();
        long reports;
        long grants;
        long steps;
        long stepsWithoutPermit;

        double percentWithoutPermit() {
            return 100.0 * stepsWithoutPermit / steps;
        }

        @Override
        public String toString() {
            return "%d leases offered, %d filled, %d reports, %d grants, fleets of %s, %.2f%% without a permit"
                    .formatted(offeredLeases, filledLeases, reports, grants, fleetSizes, percentWithoutPermit());
        }
    }

    final World world;
    private final List<String> ids;
    private final SplittableRandom random;
    private final Set<Long> filledLeases = new HashSet<>();
    private Counts counts = new Counts();

    /** No bidder is up yet. */
    BusyFleet(int bidders, int campaigns, long seed) {
        long noonMillis = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
        var geography = Geography.random(2, 2, bidders, seed);
        world = new World(new Layout(geography, 1, 25, 10, noonMillis, BooksSettings.DEFAULT), seed);
        random = new SplittableRandom(seed);
        ids = IntStream.range(0, campaigns).mapToObj(number -> "c" + number).toList();
        world.bidders().forEach(Node::crash);
        world.network().encodeEvery(1_000);
        world.awaitLedger();
        var writes = ids.stream().map(id -> campaign(id, bidders)).toList();
        world.shards().getFirst().submit(new EditCommand.Edit("simulator", writes));
        world.scheduler().runFor(10_000);
        world.observe(this);
    }

    void startBids() {
        world.scheduler().every(0, STEP_MILLIS, () -> world.bidders().forEach(this::bid));
    }

    Counts runFor(long millis) {
        counts = new Counts();
        world.scheduler().runFor(millis);
        return counts;
    }

    void kill(BrokerNode broker) {
        broker.crash();
        world.bidders().forEach(bidder -> bidder.disconnect(broker));
    }

    @Override
    public void said(Node from, Node to, Message message) {
        if (from instanceof BidderNode && message instanceof LeaseMessage.Renewal renewal) {
            counts.reports += renewal.reports().size();
            if (renewal.wantsStanding() && filledLeases.add(renewal.lease())) {
                counts.filledLeases++;
            }
        } else if (to instanceof BidderNode && message instanceof LeaseMessage.Reply reply) {
            counts.grants += reply.grants().size();
            counts.fleetSizes.add(reply.bidders());
        } else if (to instanceof BidderNode && message instanceof LeaseMessage.Opened) {
            counts.offeredLeases++;
        }
    }

    /** A few campaigns make most of the bids. */
    private void bid(BidderNode bidder) {
        counts.steps++;
        counts.stepsWithoutPermit += bidder.hasPermit(0) ? 0 : 1;
        for (int i = 0; i < BIDS_PER_STEP; i++) {
            bidder.bid(ids.get((int) (ids.size() * Math.pow(random.nextDouble(), 4))));
        }
    }

    /** Its budget pays for 2 to 20,000 bids at each bidder, and the busy ones have the most. */
    private CampaignWrite campaign(String id, int bidders) {
        double bids = 2 * Math.pow(10_000, 1 - Math.pow(Integer.parseInt(id.substring(1)) / (double) ids.size(), 0.25));
        var offer =
                new Offer(id, new Money(10 * DOLLAR), ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of());
        var budget = new Money(((long) (bidders * bids)) * DOLLAR / 100);
        return new CampaignWrite(
                new Campaign(
                        offer,
                        "acme",
                        Campaign.Status.ACTIVE,
                        budget,
                        null,
                        Campaign.Pacing.ASAP,
                        Campaign.UNVERSIONED),
                CampaignWrite.ANY_VERSION);
    }
}
