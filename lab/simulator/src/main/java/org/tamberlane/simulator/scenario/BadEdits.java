package org.tamberlane.simulator.scenario;

import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.simulator.check.Violation;
import org.tamberlane.simulator.world.ShardStore;

/** Puts edits in a log that no leader should have let in, and throws a {@link Violation} if the books suffer. */
final class BadEdits {
    private static final String ID = "badly-edited";

    private final ShardStore store;
    private final Dice dice;
    private final UnaryOperator<byte[]> damage;

    BadEdits(ShardStore store, Dice dice, UnaryOperator<byte[]> damage) {
        this.store = store;
        this.dice = dice;
        this.damage = damage;
    }

    void logOne() {
        Campaign sound = campaign("Asia/Tokyo");
        var tooMuch = new Money(dice.between(Long.MAX_VALUE / 2, Long.MAX_VALUE - 1));
        switch (dice.count(0, 7)) {
            case 0 -> requireRefusal("an absurd daily budget", entry(sound.withDailyBudget(tooMuch)));
            case 1 -> requireRefusal("an absurd total budget", entry(sound.withTotalBudget(tooMuch)));
            case 2 -> {
                var write = new CampaignWrite(campaign("Europe/Oslo"), CampaignWrite.ANY_VERSION);
                requireRefusal(
                        "a time zone without rules",
                        CommandCodec.encode(List.of(new EditCommand.Edit("simulator", List.of(write), List.of()))));
            }
            case 3 -> {
                byte[] whole = entry(sound);
                requireRefusal("its end cut off", Arrays.copyOf(whole, dice.count(1, whole.length - 1)));
            }
            default -> logDamaged(damage.apply(entry(sound)));
        }
    }

    /** Damage may leave a sound edit, which may be applied. */
    private void logDamaged(byte[] entry) {
        try {
            if (!CommandCodec.decode(entry).commands().stream().allMatch(EditCommand.Edit.class::isInstance)) {
                return;
            }
        } catch (NewerFormatException _) {
            // A replica rightly stops at an entry that is for a later version.
            return;
        } catch (MalformedException _) {
            requireRefusal("unreadable bytes", entry);
            return;
        }
        apply("damaged bytes", entry);
    }

    private void requireRefusal(String flaw, byte[] entry) {
        byte[] before = store.snapshot();
        List<Result> results = apply(flaw, entry);
        if (!results.stream().allMatch(Result.Refused.class::isInstance) || !Arrays.equals(before, store.snapshot())) {
            throw new Violation("an edit with %s was not wholly refused: %s", flaw, results);
        }
    }

    private List<Result> apply(String flaw, byte[] entry) {
        List<Result> results;
        try {
            results = store.applyLogged(entry);
        } catch (RuntimeException e) {
            throw new Violation("an edit with %s stops every replica: %s", flaw, e);
        }
        if (results.stream().anyMatch(Result.Failed.class::isInstance)) {
            throw new Violation("an edit with %s stopped all bidding: %s", flaw, results);
        }
        return results;
    }

    private static byte[] entry(Campaign campaign) {
        return CommandCodec.encode(List.of(
                new EditCommand.Edit("simulator", List.of(new CampaignWrite(campaign, CampaignWrite.ANY_VERSION)))));
    }

    private static Campaign campaign(String zone) {
        return Script.campaign(ID, "3", "100")
                .withOffer(
                        new Offer(ID, Money.parse("3"), ZoneId.of(zone), null, null, Targeting.EVERYTHING, List.of()));
    }
}
