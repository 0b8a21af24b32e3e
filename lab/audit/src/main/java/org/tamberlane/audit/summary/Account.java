package org.tamberlane.audit.summary;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.HashSet;
import java.util.Set;
import org.tamberlane.audit.admin.CampaignDay;

/** One campaign's or group's day in the exchange's books, in nano-dollars. */
public final class Account {
    public final CampaignDay campaignDay;
    public final long budgetAtStart;
    public final long totalBudget;
    public final boolean activeAtStart;

    /** Those of a group's campaigns that have bid. */
    public Set<String> members = new HashSet<>();

    public long bidMoney;
    /** That any of its bids' imps stated. */
    public long longestWindowNanos;

    public Exposure exposure = new Exposure();
    /** The wins that are not listed one by one. */
    public WinDigest unlistedWins = WinDigest.EMPTY;

    @JsonCreator
    Account(
            @JsonProperty("campaignDay") CampaignDay campaignDay,
            @JsonProperty("budgetAtStart") long budgetAtStart,
            @JsonProperty("totalBudget") long totalBudget,
            @JsonProperty("activeAtStart") boolean activeAtStart) {
        this.campaignDay = campaignDay;
        this.budgetAtStart = budgetAtStart;
        this.totalBudget = totalBudget;
        this.activeAtStart = activeAtStart;
    }

    Account addAll(Account other) {
        members.addAll(other.members);
        bidMoney += other.bidMoney;
        longestWindowNanos = Math.max(longestWindowNanos, other.longestWindowNanos);
        exposure.addAll(other.exposure);
        unlistedWins = unlistedWins.plus(other.unlistedWins);
        return this;
    }
}
