package org.tamberlane.campaign;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An advertiser or an order, as its manager defines it. Its budgets bind the sum of its campaigns, which are its members.
 *
 * @param advertiser an advertiser's is its own name
 * @param startTime the first moment of an order's flight
 * @param endTime the first moment after it
 * @param version as a campaign's
 * @param caps these count the wins of all its members together
 */
public record Group(
        GroupId id,
        String advertiser,
        Campaign.Status status,
        @Nullable Money dailyBudget,
        @Nullable Money totalBudget,
        String zoneName,
        @Nullable Instant startTime,
        @Nullable Instant endTime,
        Naming naming,
        long version,
        List<FrequencyCap> caps) {

    /** One that limits nothing. */
    public static Group unlimited(GroupId id, String advertiser) {
        return new Group(
                id,
                advertiser,
                Campaign.Status.ACTIVE,
                null,
                null,
                "UTC",
                null,
                null,
                Naming.NONE,
                Campaign.UNVERSIONED,
                List.of());
    }

    public Group withLimits(Campaign.Status newStatus, @Nullable Money daily, @Nullable Money total) {
        return new Group(id, advertiser, newStatus, daily, total, zoneName, startTime, endTime, naming, version, caps);
    }

    public Group withTimes(String zone, @Nullable Instant start, @Nullable Instant end) {
        return new Group(id, advertiser, status, dailyBudget, totalBudget, zone, start, end, naming, version, caps);
    }

    public Group withNaming(Naming newNaming) {
        return new Group(
                id,
                advertiser,
                status,
                dailyBudget,
                totalBudget,
                zoneName,
                startTime,
                endTime,
                newNaming,
                version,
                caps);
    }

    public Group withVersion(long newVersion) {
        return new Group(
                id,
                advertiser,
                status,
                dailyBudget,
                totalBudget,
                zoneName,
                startTime,
                endTime,
                naming,
                newVersion,
                caps);
    }

    /** Whether the two differ in nothing but their versions. */
    public boolean sameSettings(Group other) {
        return equals(other.withVersion(version));
    }

    /** A daily budget needs all members' days to begin together. */
    public boolean admitsZone(String membersZone) {
        return dailyBudget == null || zoneName.equals(membersZone);
    }

    /** Whether the two add the same to their members' offers. */
    public boolean sameForBidders(Group other) {
        return Objects.equals(startTime, other.startTime)
                && Objects.equals(endTime, other.endTime)
                && caps.equals(other.caps);
    }

    /** Whether it adds anything to them. */
    public boolean concernsBidders() {
        return !sameForBidders(unlimited(id, advertiser));
    }
}
