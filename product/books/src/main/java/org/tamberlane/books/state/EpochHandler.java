package org.tamberlane.books.state;

import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.history.History;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.wire.Format;

/** Applies foundings, restores, their settling, and upgrades. */
final class EpochHandler {
    /** After a restore, ids count on from the wall time at rates that no shard reaches. */
    private static final long LEASE_IDS_PER_SECOND = 64;

    private static final long SEQUENCES_PER_MILLI = 1_000;

    /** Under a clock that is behind, a restore skips at least this many ids, which the lost books may have used. */
    private static final long LOST_LEASES = 1 << 16;

    /** Half of all lease ids. */
    private static final long SKIPPABLE_LEASES = 1L << 40;

    private final Timeline timeline;
    private final CampaignTable campaigns;
    private final Claimants claimants;
    private final Leases leases;
    private final KeptMoney kept;
    private final Outcomes outcomes;
    private final Epochs epochs;
    private final History history;
    private final Switches switches;
    private final TimeHandler time;
    private final UserBook users;
    private final UserEdits userEdits;
    private final LeaderRegion leaderRegion;

    EpochHandler(ShardState state) {
        timeline = state.timeline;
        campaigns = state.campaigns;
        claimants = state.claimants;
        leases = state.leases;
        kept = state.kept;
        outcomes = state.outcomes;
        epochs = state.epochs;
        history = state.history;
        switches = state.switches;
        time = state.time;
        users = state.users;
        userEdits = state.userEdits;
        leaderRegion = state.leaderRegion;
    }

    Result apply(EpochCommand command, WinSink winLog) {
        return switch (command) {
            case EpochCommand.Restore restore -> restore(restore);
            case EpochCommand.Found found -> {
                if (timeline.wallMillis() == 0) {
                    epochs.found(Bid.randomEpoch(found.nonce()));
                }
                yield Result.DONE;
            }
            case EpochCommand.StateBudgets budgets -> {
                outcomes.restoreWriteOffs.state(budgets);
                yield Result.DONE;
            }
            case EpochCommand.ChargeWriteOffs wins -> outcomes.restoreWriteOffs.apply(wins, winLog);
            case EpochCommand.PreferLeaders choice -> leaderRegion.apply(choice);
            case EpochCommand.Upgrade upgrade -> {
                raiseFormat(upgrade.format());
                if (epochs.upgradeMark == 0 && timeline.format() >= Format.RANDOM_EPOCHS) {
                    epochs.upgradeMark = upgrade.mark();
                }
                yield Result.DONE;
            }
        };
    }

    /** Moves to a newer format's rules. Every replica does so at the same entry, so state is migrated here. */
    void raiseFormat(int format) {
        if (format > timeline.format()) {
            boolean leavesFirstFormats = timeline.format() < Format.RECORDS && format >= Format.RECORDS;
            if (timeline.format() < Format.DAYS_SHARE_ONCE && format >= Format.DAYS_SHARE_ONCE) {
                campaigns.all().forEach(book -> book.sharedDays.releaseLostShares());
            }
            if (timeline.format() < Format.KEPT_FOR_CORRECTIONS && format >= Format.KEPT_FOR_CORRECTIONS) {
                outcomes.recent.moveCorrectableTo(outcomes.correctable, timeline.oldestStampMillis());
            }
            if (timeline.format() < Format.LASTING_WINS && format >= Format.LASTING_WINS) {
                outcomes.known.begin();
            }
            if (timeline.format() < Format.MONTHLY_TOTALS
                    && format >= Format.MONTHLY_TOTALS
                    && !campaigns.all().isEmpty()) {
                campaigns.months.startAfter(timeline.wallMillis());
            }
            if (timeline.format() < Format.FENCED_USERS && format >= Format.FENCED_USERS) {
                userEdits.markAll();
            }
            if (timeline.format() < Format.ONE_ERASURE_RULE && format >= Format.ONE_ERASURE_RULE) {
                userEdits.startMarkingAdditions();
            }
            if (timeline.format() < Format.FINAL_DAYS_PAY && format >= Format.FINAL_DAYS_PAY) {
                campaigns.groups.all().forEach(GroupBook::startKeepingOldBills);
            }
            boolean hardensGroups = timeline.format() < Format.HARD_GROUPS && format >= Format.HARD_GROUPS;
            boolean startsCapGrowths = timeline.format() < Format.CAP_GROWTHS && format >= Format.CAP_GROWTHS;
            timeline.setFormat(format);
            if (startsCapGrowths) { // Earlier formats did not note which campaigns have such wins.
                campaigns.all().stream().filter(book -> !book.caps().isEmpty()).forEach(CampaignBook::noteNamedWin);
            }
            userEdits.followWallTime();
            campaigns.all().forEach(book -> book.budget.copyToSums());
            if (hardensGroups) {
                campaigns.all().stream()
                        .filter(book -> book.leftZoneName != null)
                        .forEach(book -> campaigns.followGroups(book, false));
            }
            if (leavesFirstFormats) {
                campaigns.migrateHistory();
                campaigns.startSharingDays();
            }
        }
    }

    private Result restore(EpochCommand.Restore restore) {
        long backupMillis = timeline.wallMillis();
        long restoreMillis = Math.max(restore.wallMillis(), backupMillis);
        long leaseFloor = restoreMillis * LEASE_IDS_PER_SECOND / 1000;
        int known = campaigns.all().size();
        if (timeline.format() >= Format.WITNESSED_ERASURES) {
            users.loseBooksOf(epochs.tag());
        }
        int epoch;
        if (timeline.format() >= Format.RECORDS) {
            long foreignFrom = Math.max(leases.nextId(), backupMillis * LEASE_IDS_PER_SECOND / 1000);
            boolean clockIsBehind = leaseFloor <= foreignFrom;
            long firstLease =
                    leases.expireAll(clockIsBehind ? foreignFrom + leasesToSkip(restore, foreignFrom) : leaseFloor);
            long tag = restore.wallMillis();
            if (timeline.format() >= Format.RANDOM_EPOCHS && restore.nonce() != EpochCommand.Restore.NO_NONCE) {
                tag = Bid.randomEpoch(restore.nonce());
                outcomes.totals.writtenOff = Totals.NONE;
            }
            epoch = epochs.add(
                    new Epochs.Restore(firstLease, known, tag, restore.winLogEnd(), foreignFrom, restore.wallMillis()));
        } else {
            long firstLease = leases.expireAll(leaseFloor);
            epoch = epochs.add(new Epochs.Restore(firstLease, known, Bid.UNTAGGED, 0, firstLease, 0));
        }
        campaigns.republish(restoreMillis * SEQUENCES_PER_MILLI);
        campaigns.groups.all().forEach(GroupBook::restore);
        switches.stopEverything();
        if (timeline.format() >= Format.RESTORE_UNPINS) {
            timeline.keyVotes.clear();
        }
        timeline.wallClock.restart(backupMillis, timeline.reachedWallMillis());
        if (timeline.format() >= Format.RESTORE_WAITS) {
            timeline.restoreWait.begin(campaigns.all(), leases.nextId(), restore);
            leases.releaseAll();
            claimants.silent.clear();
            kept.releaseAll();
        } else {
            time.advance(restoreMillis - backupMillis);
        }
        if (timeline.format() >= Format.FENCED_USERS) {
            users.afterRestore(timeline.restoreWait.leastVersion());
        }
        if (timeline.format() >= Format.EPOCH_BLOCKS) {
            // Last, since what this entry adds to the history may be stored before the entry ends.
            epochs.ownBlocksFrom(history.end());
        }
        return new Result.Restored(epoch, backupMillis, restoreMillis);
    }

    /** Only chance can part two such restores. Each takes a small share of the ids that are left, so they never run out. */
    private static long leasesToSkip(EpochCommand.Restore restore, long fromLease) {
        return restore.nonce() == EpochCommand.Restore.NO_NONCE
                ? LOST_LEASES * (1 + restore.wallMillis() % 1_000)
                : LOST_LEASES + restore.nonce() % Math.max(LOST_LEASES, (SKIPPABLE_LEASES - fromLease) / 256);
    }
}
