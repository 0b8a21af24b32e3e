package org.tamberlane.simulator.scenario;

import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EditPosition;
import org.tamberlane.books.command.FileRows;
import org.tamberlane.books.command.Guard;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.simulator.check.FenceChecks;
import org.tamberlane.simulator.check.Stall;
import org.tamberlane.simulator.check.Tally.Figure;
import org.tamberlane.simulator.world.Geography;
import org.tamberlane.simulator.world.Layout;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.ShardStore;

/**
 * Admins read, and their edits arrive up to 20 s later with that reading as their fence, often at several nodes. Meanwhile
 * ledger nodes freeze and crash, snapshots are taken, and a backup is restored.
 */
final class LateEditsScript extends Script {
    private static final List<String> IDS = List.of("a", "b");
    private static final Instant FAR_END = Instant.parse("2090-01-01T00:00:00Z");

    private final FenceChecks checks = new FenceChecks(tally);
    private final ShardLog shard = world.shards().getFirst();
    private long lastKey = 1_000;
    private int restores;
    private boolean guardsWrites;

    LateEditsScript(Setup setup) {
        super(setup, layout(setup));
        world.observe(checks);
    }

    private static Layout layout(Setup setup) {
        Dice dice = setup.dice();
        var geography = Geography.random(dice.count(2, 4), 1, setup.biddersOr(1), dice.seed());
        return new Layout(
                geography, 1, 50, 50, NOON_MILLIS, new BooksSettings(Duration.ofSeconds(5), Duration.ofHours(1)));
    }

    @Override
    void play() {
        IDS.forEach(id -> operator.put(campaign(id, "2", "100")));
        awaitBids(IDS, 25_000);
        editFor(dice.between(5_000, 15_000));
        ShardStore.Backup backup = shard.store().backup();
        editFor(dice.between(5_000, 15_000));
        restore(backup);
        editFor(30_000);
        guardsWrites = true;
        editFor(20_000);
        shard.store().rebuild();
    }

    private void editFor(long millis) {
        for (long endMillis = scheduler.millis() + millis; scheduler.millis() < endMillis; ) {
            scheduler.runFor(dice.spread(5, 2_000));
            checks.compare(shard.books());
            if (dice.chance(0.1)) {
                upset(dice.pick(world.ledgers()));
            }
            FenceChecks.Reading reading = checks.read(shard.books());
            Command command = anyCommand(reading.position());
            checks.sent(command, reading);
            sendLate(command);
        }
    }

    /** A restore forgets keys, so a command has copies only on one side of it. */
    private void sendLate(Command command) {
        scheduler.after(dice.spread(1, 20_000), () -> {
            int restoresAtFirst = restores;
            for (int copies = dice.count(1, 3); copies > 0; copies--) {
                LedgerNode node = dice.pick(world.ledgers());
                scheduler.after(dice.spread(1, 5_000), () -> {
                    if (node.isRunning() && restores == restoresAtFirst) {
                        node.submit(0, command, _ -> {});
                    }
                });
            }
        });
    }

    private Command anyCommand(EditPosition read) {
        if (dice.chance(0.2)) {
            return new EditCommand.Switch(EditCommand.Switch.Scope.EVERYTHING, "", dice.chance(0.4), ++lastKey)
                    .withFence(read);
        }
        Set<Part> parts = EnumSet.of(anyPart(), anyPart());
        if (dice.chance(0.15)) {
            return new EditCommand.Reaffirm(read, parts, List.of(0, 1), FileRows.NONE);
        }
        Campaign seen = shard.books().reports().campaign(dice.pick(IDS)).orElseThrow();
        var wanted = new Campaign(
                        seen.offer()
                                .withBidCpm(dollars(dice.count(1, 3)))
                                .withEndTime(dice.chance(0.3) ? null : FAR_END.plusSeconds(dice.count(1, 3))),
                        seen.advertiser(),
                        dice.pick(List.of(Campaign.Status.values())),
                        dollars(100 * dice.count(1, 3)),
                        dollars(1_000 * dice.count(1, 3)),
                        dice.pick(List.of(Campaign.Pacing.ASAP, Campaign.Pacing.EVEN)),
                        Campaign.UNVERSIONED)
                .withNaming(new Naming("name " + dice.count(1, 3), List.of("label " + dice.count(1, 3))));
        CampaignWrite write = dice.chance(0.2)
                ? new CampaignWrite(wanted, CampaignWrite.ANY_VERSION)
                : Merge.write(parts, PackedCampaign.of(seen), PackedCampaign.of(wanted));
        return new EditCommand.Edit("simulator", List.of(guardsWrites ? guarded(write, seen) : write))
                .withKey(++lastKey)
                .withFence(read);
    }

    /** It relies on the pacing that it carries, or on nothing having set its parts. */
    private CampaignWrite guarded(CampaignWrite write, Campaign seen) {
        boolean refusesOvertaken = dice.chance(0.5);
        NamedFields kept = refusesOvertaken ? NamedFields.NONE : NamedFields.of("pacing");
        return write.with(new Guard(
                Limits.of(PackedCampaign.of(seen)), write.named(), Set.of(), false, false, kept, refusesOvertaken));
    }

    /** A patch of the rest would be stale as often as fenced, so only whole campaigns set that. */
    private Part anyPart() {
        return dice.pick(
                Stream.of(Part.values()).filter(part -> part != Part.REST).toList());
    }

    private static Money dollars(int amount) {
        return Money.parse(Integer.toString(amount));
    }

    private void upset(LedgerNode node) {
        tally.add(Figure.FAULTS, 1);
        shard.store().capture();
        if (dice.chance(0.5)) {
            trace(node + " freezes");
            node.freeze();
            scheduler.after(dice.spread(100, 8_000), node::thaw);
        } else {
            trace(node + " crashes");
            node.crash();
            scheduler.after(dice.spread(100, 3_000), node::start);
        }
    }

    private void restore(ShardStore.Backup backup) {
        trace("everything stops, and the backup is restored");
        tally.add(Figure.RESTORES, 1);
        restores++;
        world.nodes().forEach(Node::crash);
        shard.restore(backup);
        checks.restored(shard.books());
        long lostEpoch = checks.read(shard.books()).position().epoch();
        world.nodes().forEach(Node::start);
        if (!scheduler.runUntil(() -> checks.read(shard.books()).position().epoch() != lostEpoch, 25_000)) {
            throw new Stall("the restore did not commit");
        }
    }
}
