package org.tamberlane.admin.campaigns;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.codec.PackedCampaign;

/** A patch's conditions on single fields. Unlike a version, they don't mind writes to the others. */
record Expected(Campaign.@Nullable Status status, @Nullable Money dailyBudget) {
    static Expected of(Call call) {
        return new Expected(
                call.query().choice("if_status", Campaign.Status.values()).orElse(null),
                call.query()
                        .parsed("if_daily_budget", "an amount of dollars", Money::parse)
                        .orElse(null));
    }

    /** Throws if the change was planned against something else. The books check the result again. */
    Change require(Change change) {
        PackedCampaign before = change.before();
        if (before == null || change.kind() == Change.Kind.NONE) {
            return change;
        }
        Set<Part> pinned = EnumSet.noneOf(Part.class);
        if (status != null) {
            require(status == before.outline().status(), "if_status", before);
            pinned.add(Part.STATUS);
        }
        if (dailyBudget != null) {
            require(dailyBudget.equals(before.outline().dailyBudget()), "if_daily_budget", before);
            pinned.add(Part.DAILY_BUDGET);
        }
        return change.pinning(pinned);
    }

    private static void require(boolean holds, String parameter, PackedCampaign stored) {
        if (!holds) {
            String detail = parameter + " does not match; read the campaign again and redo the edit";
            throw Edit.withCurrent(new Problem(Problem.Status.STALE, detail).about(parameter), stored);
        }
    }
}
