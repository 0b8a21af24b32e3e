package org.tamberlane.books.command;

import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;

/** Compares the settings that hold a campaign back: its budgets, and its status from active to archived. */
public final class Restrictions {
    private Restrictions() {}

    /** Whether it stops or has a lower budget, so that money may have to be recalled. */
    public static boolean recall(PackedCampaign before, PackedCampaign after) {
        return (before.outline().status() == Campaign.Status.ACTIVE
                        && after.outline().status() != Campaign.Status.ACTIVE)
                || hasMoreBudget(before.outline(), after.outline());
    }

    public static boolean anyLoosened(PackedCampaign before, PackedCampaign after) {
        return after.outline().status().compareTo(before.outline().status()) < 0
                || hasMoreBudget(after.outline(), before.outline());
    }

    /** Whether none is loosened, and nothing else differs. */
    public static boolean onlyTightened(PackedCampaign before, PackedCampaign after) {
        Campaign wanted = after.outline();
        Campaign tightened = before.outline()
                .withStatus(wanted.status())
                .withDailyBudget(wanted.dailyBudget())
                .withTotalBudget(wanted.totalBudget());
        return !anyLoosened(before, after) && before.withOutline(tightened).sameSettings(after);
    }

    private static boolean hasMoreBudget(Campaign one, Campaign other) {
        return one.dailyBudget().compareTo(other.dailyBudget()) > 0 || totalNanoUsd(one) > totalNanoUsd(other);
    }

    private static long totalNanoUsd(Campaign campaign) {
        return campaign.totalBudget() == null
                ? Long.MAX_VALUE
                : campaign.totalBudget().nanoUsd();
    }
}
