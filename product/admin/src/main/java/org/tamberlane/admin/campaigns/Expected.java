package org.tamberlane.admin.campaigns;

import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ExpectedAmounts;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;

/** A patch's conditions on single fields. Unlike a version, they don't mind writes to the others. */
record Expected(Campaign.@Nullable Status status, ExpectedAmounts amounts) {
    static Expected of(Call call) {
        return new Expected(
                call.query().choice("if_status", Campaign.Status.values()).orElse(null),
                ExpectedAmounts.of(call.query()));
    }

    /** Throws if the change was planned against something else. The books check the result again. */
    Change require(Change change) {
        PackedCampaign before = change.before();
        if (before == null || (status == null && amounts.byPart().isEmpty())) {
            return change;
        }
        if (change.kind() == Change.Kind.NONE) {
            return change.onlyIfIdle();
        }
        Campaign stored = before.outline();
        Set<Part> pinned = EnumSet.noneOf(Part.class);
        if (status != null) {
            if (status != stored.status()) {
                throw Edit.withCurrent(ExpectedAmounts.mismatch(Part.STATUS), before);
            }
            pinned.add(Part.STATUS);
        }
        amounts.refusalOf(
                        stored.dailyBudget(),
                        stored.totalBudget(),
                        stored.offer().bidCpm())
                .ifPresent(refusal -> {
                    throw Edit.withCurrent(refusal, before);
                });
        pinned.addAll(amounts.byPart().keySet());
        return change.relyingOn(change.basis().pinning(pinned));
    }
}
