package org.tamberlane.books.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Settings;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.codec.GroupCodec;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The settings of a campaign that the books act on. The rest, which is most of its size, stays encoded in its offer.
 *
 * @param totalNanoUsd {@link #UNLIMITED} if it has no total budget
 * @param endMillis the first moment after its flight
 * @param bidNanoUsd what a bid at the highest price reserves, with its fees. Money is placed in multiples of this
 * @param leastBidNanoUsd the lowest price that the pacer may list, which for a {@code fixed} campaign is its only one
 */
public record CampaignTerms(
        String id,
        String advertiser,
        long version,
        Campaign.Status status,
        Campaign.Pacing pacing,
        long dailyNanoUsd,
        long totalNanoUsd,
        long bidNanoUsd,
        String zoneName,
        long startMillis,
        long endMillis,
        long leastBidNanoUsd,
        @Nullable String order,
        Naming naming,
        Fees fees) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final Tag<Fees> FEES =
            new Tag<>(1, Fees.NONE, (out, fees) -> out.number(fees.packed()), in -> Fees.of(in.amount()));

    public CampaignTerms {
        leastBidNanoUsd = leastBidNanoUsd == 0 ? priceWithin(bidNanoUsd, fees) : leastBidNanoUsd;
    }

    static CampaignTerms of(Campaign campaign, long version) {
        Offer offer = campaign.offer();
        return new CampaignTerms(
                offer.id(),
                campaign.advertiser(),
                version,
                campaign.status(),
                campaign.pacing(),
                campaign.dailyBudget().nanoUsd(),
                campaign.totalBudget() == null
                        ? UNLIMITED
                        : campaign.totalBudget().nanoUsd(),
                offer.bidGrossNanoUsd(),
                offer.zoneName(),
                offer.startTime() == null ? 0 : offer.startTime().toEpochMilli(),
                offer.endTime() == null ? Long.MAX_VALUE : offer.endTime().toEpochMilli(),
                offer.pricing().strategy() == Pricing.Strategy.FIXED
                        ? offer.bidCostNanoUsd()
                        : Math.min(Math.max(1, offer.pricing().minCpm().nanoUsd() / 1_000), offer.bidCostNanoUsd()),
                campaign.order(),
                campaign.naming(),
                offer.pricing().fees());
    }

    /** The highest price for one impression, which has no fees. */
    public long priceNanoUsd() {
        return priceWithin(bidNanoUsd, fees);
    }

    long bidFeesNanoUsd() {
        return bidNanoUsd - priceNanoUsd();
    }

    private static long priceWithin(long grossNanoUsd, Fees fees) {
        return Fees.mediaWithinNanoUsd(fees.packed(), grossNanoUsd, Fees.ONE_IMPRESSION);
    }

    /** Whether the pacer may lower its price. */
    public boolean isPriceSteered() {
        return leastBidNanoUsd < priceNanoUsd();
    }

    Campaign toCampaign(Offer offer) {
        Money total = totalNanoUsd == UNLIMITED ? null : new Money(totalNanoUsd);
        return new Campaign(offer, advertiser, status, new Money(dailyNanoUsd), total, pacing, version, order, naming);
    }

    Budgets budgets() {
        return new Budgets(dailyNanoUsd, totalNanoUsd == UNLIMITED ? null : totalNanoUsd);
    }

    /** All else that an edit can change, for the history. */
    Settings settings(byte[] offer) {
        return new Settings(status, pacing, offer, true, order, naming);
    }

    /** Whether the plan that users see should start again. A budget must change by over 1% for that. */
    boolean needsAnotherPlanThan(CampaignTerms before) {
        return pacing != before.pacing
                || endMillis != before.endMillis
                || Math.abs(dailyNanoUsd - before.dailyNanoUsd) > before.dailyNanoUsd / 100
                || Math.abs(totalNanoUsd - before.totalNanoUsd) > before.totalNanoUsd / 100;
    }

    /** No campaign is open before the wall time is known. */
    boolean isOpenAt(long wallMillis, List<GroupBook> groups) {
        return status == Campaign.Status.ACTIVE
                && wallMillis > 0
                && wallMillis >= startMillis
                && wallMillis < endMillis
                && groups.stream().allMatch(group -> group.isOpenFor(this, wallMillis));
    }

    long nextFlightChangeAfter(long wallMillis) {
        return nextChangeAfter(wallMillis, startMillis, endMillis);
    }

    /** When a flight next starts or ends. */
    static long nextChangeAfter(long wallMillis, long startMillis, long endMillis) {
        if (wallMillis < startMillis) {
            return startMillis;
        }
        return wallMillis < endMillis ? endMillis : Long.MAX_VALUE;
    }

    void write(WireWriter out) {
        out.text(id).text(advertiser).number(version).choice(status).choice(pacing);
        out.number(dailyNanoUsd).number(totalNanoUsd).number(bidNanoUsd);
        out.text(zoneName).number(startMillis).number(endMillis);
        out.number(isPriceSteered() ? leastBidNanoUsd : 0);
        out.optional(order, WireWriter::text).bytes(GroupCodec.encode(naming));
        out.tagged(FEES, fees);
    }

    static CampaignTerms read(WireReader in) {
        return new CampaignTerms(
                in.text(),
                in.text(),
                in.amount(),
                in.choice(Campaign.Status.values()),
                in.choice(Campaign.Pacing.values()),
                in.amount(),
                in.amount(),
                in.amount(),
                in.text(),
                in.number(),
                in.number(),
                in.more() ? in.amount() : 0,
                in.more() ? in.optional(WireReader::text) : null,
                in.more() ? GroupCodec.decodeNaming(in.bytes()) : Naming.NONE,
                in.tagged(FEES));
    }
}
