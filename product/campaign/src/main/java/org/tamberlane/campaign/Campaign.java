package org.tamberlane.campaign;

import org.jspecify.annotations.Nullable;

/**
 * A campaign as its manager defines it.
 *
 * @param offer what it bids and on what; the only part that bidders see
 * @param totalBudget a limit over all its days, if it has one
 * @param order the id of an order of its advertiser, which can be set once
 * @param version counts its stored changes from 1; {@link #UNVERSIONED} until the ledger gives it one
 */
public record Campaign(
        Offer offer,
        String advertiser,
        Status status,
        Money dailyBudget,
        @Nullable Money totalBudget,
        Pacing pacing,
        long version,
        @Nullable String order,
        Naming naming) {
    public static final long UNVERSIONED = 0;

    /** One that has no order and no name. */
    public Campaign(
            Offer offer,
            String advertiser,
            Status status,
            Money dailyBudget,
            @Nullable Money totalBudget,
            Pacing pacing,
            long version) {
        this(offer, advertiser, status, dailyBudget, totalBudget, pacing, version, null, Naming.NONE);
    }

    /** Only an active campaign bids. */
    public enum Status {
        ACTIVE,
        PAUSED,
        ARCHIVED
    }

    /** Whether each day's budget is spread over the day or spent at once, or the total is spread over the flight. */
    public enum Pacing {
        EVEN,
        ASAP,
        FLIGHT
    }

    public String id() {
        return offer.id();
    }

    public Campaign withOffer(Offer newOffer) {
        return new Campaign(newOffer, advertiser, status, dailyBudget, totalBudget, pacing, version, order, naming);
    }

    public Campaign withVersion(long newVersion) {
        return new Campaign(offer, advertiser, status, dailyBudget, totalBudget, pacing, newVersion, order, naming);
    }

    public Campaign withStatus(Status newStatus) {
        return new Campaign(offer, advertiser, newStatus, dailyBudget, totalBudget, pacing, version, order, naming);
    }

    public Campaign withTotalBudget(@Nullable Money newBudget) {
        return new Campaign(offer, advertiser, status, dailyBudget, newBudget, pacing, version, order, naming);
    }

    public Campaign withDailyBudget(Money newBudget) {
        return new Campaign(offer, advertiser, status, newBudget, totalBudget, pacing, version, order, naming);
    }

    public Campaign withOrder(@Nullable String newOrder) {
        return new Campaign(offer, advertiser, status, dailyBudget, totalBudget, pacing, version, newOrder, naming);
    }

    public Campaign withNaming(Naming newNaming) {
        return new Campaign(offer, advertiser, status, dailyBudget, totalBudget, pacing, version, order, newNaming);
    }

    /** Whether the two differ in nothing but their versions. */
    public boolean sameSettings(Campaign other) {
        return equals(other.withVersion(version));
    }
}
