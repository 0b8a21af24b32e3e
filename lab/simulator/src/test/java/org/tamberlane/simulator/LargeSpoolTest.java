package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.report.Totals;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.Network.Filter;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/** One bidder has spooled more timely wins than it keeps in memory. The window is 20 s, and the horizon a minute. */
class LargeSpoolTest {
    private static final String ID = "sale";
    private static final long DOLLAR = 1_000_000_000;
    private static final int WINS = 300_000;
    private static final Filter NOTICES = (_, _, message) -> message instanceof NoticeMessage.Notices;

    private final World world = new World(
            new Layout(
                    Geography.random(4, 2, 4, 1),
                    1,
                    10,
                    10,
                    Instant.parse("2027-01-04T12:00:00Z").toEpochMilli(),
                    new BooksSettings(Duration.ofSeconds(20), Duration.ofMinutes(1))),
            1);
    private final ShardLog shard = world.shards().getFirst();
    private final BidderNode bidder = world.bidders().getFirst();

    @Test
    void itDrainsNearTheHorizonWithoutAStall() {
        spool();
        world.scheduler().runFor(8_000);

        assertThat(totals().wins()).isEqualTo(WINS);
    }

    @Test
    void itsWinsAreChargedThoughItsBidderIsKilledTwiceAsItDrains() {
        shard.commitNoticesAt(20_000);
        spool();
        for (int kill = 0; kill < 2; kill++) {
            world.scheduler().runFor(4_000);
            assertThat(totals().wins()).isBetween(1L, WINS - 100_000L);
            bidder.crash();
            world.scheduler().runFor(30_000);
            bidder.start();
        }
        world.scheduler().runUntil(bidder.disks().getFirst()::isEmpty, 60_000);

        assertThat(totals()).isEqualTo(new Totals(WINS * DOLLAR / 1_000, 0, 0, 0, WINS, 0));
    }

    private void spool() {
        bidder.disks().getFirst().setSegmentWins(8_000);
        world.awaitLedger();
        var offer = new Offer(ID, new Money(DOLLAR), ZoneId.of("UTC"), null, null, Targeting.EVERYTHING, List.of());
        shard.submit(World.put(new Campaign(
                offer,
                "acme",
                Campaign.Status.ACTIVE,
                new Money(1_000_000 * DOLLAR),
                null,
                Campaign.Pacing.ASAP,
                Campaign.UNVERSIONED)));
        world.scheduler().runFor(5_000);
        world.network().addFilter(NOTICES);
        for (int bids = 0; bids < WINS; world.scheduler().runFor(5)) {
            for (int tries = 0; tries < 100 && bids < WINS; tries++) {
                Bid bid = bidder.bid(ID);
                if (bid != null) {
                    bids++;
                    var win = new Notice(Notice.Kind.WIN, bid, bid.reservedNanoUsd(), 0);
                    world.scheduler().after(19_000, () -> bidder.take(win, _ -> {}));
                }
            }
        }
        world.scheduler().runFor(25_000);
        world.network().removeFilter(NOTICES);
    }

    private Totals totals() {
        return shard.books().reports().spend(ID, null).orElseThrow().totals();
    }
}
