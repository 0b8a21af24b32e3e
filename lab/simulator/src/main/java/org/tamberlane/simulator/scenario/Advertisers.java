package org.tamberlane.simulator.scenario;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.simulator.world.World;

/** Makes campaigns with budgets of a few to some thousands of bids, and keeps cutting, raising and changing them. */
final class Advertisers {
    /** Zones that share a midnight on some dates, and two that never do. */
    private static final List<ZoneId> ZONES = Stream.of(
                    "America/New_York", "America/New_York", "America/Toronto", "UTC", "America/Los_Angeles")
            .map(ZoneId::of)
            .toList();

    /** Days of 24, 23 and 25 hours in New York, and the days after those. */
    private static final List<String> DATES =
            List.of("2027-01-05", "2027-03-14", "2027-03-15", "2027-11-07", "2027-11-08");

    private static final List<Creative> CREATIVES = List.of();

    private final World world;
    private final Operator operator;
    private final Dice dice;
    private final List<Campaign> campaigns = new ArrayList<>();

    private boolean chargesFees;

    Advertisers(World world, Operator operator, Dice dice) {
        this.operator = operator;
        this.world = world;
        this.dice = dice;
    }

    /** A time shortly before a midnight in New York. */
    static long startWallMillis(Dice dice) {
        return LocalDate.parse(dice.pick(DATES))
                        .atStartOfDay(ZONES.getFirst())
                        .toInstant()
                        .toEpochMilli()
                - dice.between(5_000, 80_000);
    }

    /** From now on most campaigns have fees, and many edits change those. */
    void chargeFees() {
        chargesFees = true;
    }

    /** Either, both or neither. */
    static Fees anyFees(Dice dice) {
        return new Fees(
                dice.chance(0.2) ? 0 : (int) dice.spread(1, Fees.MOST_BASIS_POINTS),
                dice.chance(0.2) ? 0 : (int) dice.spread(1, 200_000));
    }

    List<String> ids() {
        return campaigns.stream().map(Campaign::id).toList();
    }

    /** The first campaigns get most of the traffic. */
    String popularId() {
        return campaigns.get(dice.count(0, dice.count(0, campaigns.size() - 1))).id();
    }

    void create() {
        Offer offer = offer("campaign-" + campaigns.size(), dice.pick(ZONES));
        Money total = dice.chance(0.3) ? budget(offer) : null;
        var pacing = dice.chance(0.7) ? Campaign.Pacing.ASAP : Campaign.Pacing.EVEN;
        campaigns.add(new Campaign(
                offer, "advertiser", Campaign.Status.ACTIVE, budget(offer), total, pacing, Campaign.UNVERSIONED));
        operator.put(campaigns.getLast());
    }

    void edit() {
        int index = dice.count(0, campaigns.size() - 1);
        Campaign old = campaigns.get(index);
        Offer offer = old.offer();
        if (chargesFees && dice.chance(0.3)) {
            put(index, old.withOffer(offer.withFees(anyFees(dice))));
            return;
        }
        switch (dice.count(0, 9)) {
            case 0, 1 ->
                put(
                        index,
                        old.withDailyBudget(
                                new Money(dice.between(0, old.dailyBudget().nanoUsd()))));
            case 2, 3 ->
                put(
                        index,
                        old.withDailyBudget(new Money(
                                old.dailyBudget().nanoUsd() + budget(offer).nanoUsd())));
            case 4 -> put(index, old.withStatus(Campaign.Status.PAUSED));
            case 5, 6 -> put(index, old.withStatus(Campaign.Status.ACTIVE));
            case 7 -> put(index, with(old, offer, dice.chance(0.5) ? budget(offer) : null, old.pacing()));
            case 8 -> put(index, with(old, offer(old.id(), dice.pick(ZONES)), old.totalBudget(), old.pacing()));
            default -> {
                if (campaigns.size() < 8) {
                    create();
                }
            }
        }
    }

    /** Lets every campaign bid freely. */
    void fundAll() {
        for (int i = 0; i < campaigns.size(); i++) {
            Campaign old = campaigns.get(i);
            Offer offer = old.offer();
            var always = new Offer(
                            offer.id(), offer.bidCpm(), offer.zoneName(), null, null, offer.targeting(), CREATIVES)
                    .withPricing(offer.pricing());
            put(
                    i,
                    with(old, always, null, Campaign.Pacing.ASAP)
                            .withStatus(Campaign.Status.ACTIVE)
                            .withDailyBudget(Money.parse("1000000")));
        }
    }

    void pauseAll() {
        for (int i = 0; i < campaigns.size(); i++) {
            put(i, campaigns.get(i).withStatus(Campaign.Status.PAUSED));
        }
    }

    private void put(int index, Campaign campaign) {
        campaigns.set(index, campaign);
        operator.put(campaign);
    }

    private Offer offer(String id, ZoneId zone) {
        Instant start = dice.chance(0.1) ? Instant.ofEpochMilli(world.wallMillis() + dice.between(0, 10_000)) : null;
        Instant end = dice.chance(0.1) ? Instant.ofEpochMilli(world.wallMillis() + dice.between(10_001, 50_000)) : null;
        return new Offer(
                        id,
                        new Money(1_000 * dice.spread(500_000, 20_000_000)),
                        zone,
                        start,
                        end,
                        Targeting.EVERYTHING,
                        CREATIVES)
                .withFees(chargesFees ? anyFees(dice) : Fees.NONE);
    }

    private Money budget(Offer offer) {
        return new Money(offer.bidGrossNanoUsd() * dice.spread(3, 3_000) + dice.between(0, 999));
    }

    private static Campaign with(Campaign old, Offer offer, @Nullable Money total, Campaign.Pacing pacing) {
        return new Campaign(offer, old.advertiser(), old.status(), old.dailyBudget(), total, pacing, old.version());
    }
}
