package org.tamberlane.simulator.scenario;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.simulator.world.World;

/** Words an edit as a patch of an old reading, so that the parts which it does not name are often out of date. */
final class Patches {
    private final World world;
    private final Dice dice;
    private final Map<String, Campaign> readings = new HashMap<>();

    Patches(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    /** Empty if the campaign is new or unchanged, or if more changes than its status, budgets and price. */
    Optional<EditCommand.Edit> toMake(Campaign wanted) {
        Campaign stored = world.reports(wanted.id()).campaign(wanted.id()).orElse(null);
        if (stored == null) {
            return Optional.empty();
        }
        Campaign read = readings.merge(wanted.id(), stored, (old, fresh) -> dice.chance(0.2) ? fresh : old);
        var parts = EnumSet.noneOf(Merge.Part.class);
        Campaign patched = read;
        if (wanted.status() != stored.status()) {
            parts.add(Merge.Part.STATUS);
            patched = patched.withStatus(wanted.status());
        }
        if (!wanted.dailyBudget().equals(stored.dailyBudget())) {
            parts.add(Merge.Part.DAILY_BUDGET);
            patched = patched.withDailyBudget(wanted.dailyBudget());
        }
        if (!Objects.equals(wanted.totalBudget(), stored.totalBudget())) {
            parts.add(Merge.Part.TOTAL_BUDGET);
            patched = patched.withTotalBudget(wanted.totalBudget());
        }
        if (!wanted.offer().bidCpm().equals(stored.offer().bidCpm())) {
            parts.add(Merge.Part.BID_CPM);
            patched =
                    patched.withOffer(patched.offer().withBidCpm(wanted.offer().bidCpm()));
        }
        boolean sameRest = wanted.pacing() == stored.pacing()
                && wanted.offer()
                        .equals(stored.offer().withBidCpm(wanted.offer().bidCpm()));
        if (parts.isEmpty() || !sameRest) {
            return Optional.empty();
        }
        CampaignWrite write = Merge.write(parts, PackedCampaign.of(read), PackedCampaign.of(patched));
        // One that can't be merged would be refused for its old version.
        return write.merge() == null
                ? Optional.empty()
                : Optional.of(new EditCommand.Edit("simulator", List.of(write)));
    }
}
