package org.tamberlane.books.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.history.History;
import org.tamberlane.books.report.Usage;
import org.tamberlane.books.wins.WinSink;
import org.tamberlane.campaign.Group;
import org.tamberlane.escrow.wire.Format;

/** Applies edits of advertisers and orders, and the rounds that move their budgets between shards. */
final class GroupHandler {
    private final Timeline timeline;
    private final History history;
    private final CampaignTable campaigns;
    private final GroupTable groups;
    private final RecentEdits recentEdits;
    private final EditOrder order;
    private final Marks marks;
    private final Outcomes outcomes;
    private final NameClaims nameClaims;

    GroupHandler(ShardState state) {
        timeline = state.timeline;
        history = state.history;
        campaigns = state.campaigns;
        groups = campaigns.groups;
        recentEdits = state.recentEdits;
        order = state.editOrder;
        marks = state.groupMarks;
        outcomes = state.outcomes;
        nameClaims = state.nameClaims;
    }

    Result apply(GroupCommand command, WinSink winLog) {
        return switch (command) {
            case GroupCommand.Write write ->
                recentEdits.once(
                        write.key(),
                        write.attempt(),
                        () -> written(write, write(write)),
                        earlier ->
                                earlier instanceof Result.GroupWritten first ? written(write, first.kind()) : earlier);
            case GroupCommand.ClaimNames claim -> nameClaims.apply(claim);
            case GroupCommand.Copy copy -> copy(copy);
            case GroupCommand.Yield round -> open(round);
            case GroupCommand.Divide division -> divide(division);
            case GroupCommand.Conclude end -> conclude(end, winLog);
        };
    }

    private Result written(GroupCommand.Write write, WriteOutcome.Kind kind) {
        GroupBook book = groups.get(write.group().id());
        return new Result.GroupWritten(
                kind,
                book == null ? null : book.group(),
                book == null ? List.of() : List.of(book.zone()),
                order.position());
    }

    private WriteOutcome.Kind write(GroupCommand.Write write) {
        GroupBook book = groups.get(write.group().id());
        WriteOutcome.Kind kind = book == null ? judgeCreation(write) : judgeUpdate(write, book);
        if (!kind.isStored()) {
            return kind;
        }
        if (kind != WriteOutcome.Kind.UNCHANGED) {
            Group wanted = book == null ? write.group() : write.onto(book.group());
            if (groups.whyRefused(wanted, write.zones()).isPresent()) {
                return WriteOutcome.Kind.AGAINST_GROUP;
            }
            Group before = book == null ? null : book.group();
            if (timeline.format() >= Format.COUNTED_SIZES
                    && campaigns
                            .usage()
                            .whyNoRoomFor(Usage.growth(before, wanted))
                            .isPresent()) {
                return WriteOutcome.Kind.FULL;
            }
            long version = before == null ? 1 : before.version() + 1;
            campaigns.zones.learn(write.zones());
            store(
                    wanted.withVersion(Math.max(version, timeline.restoreWait.leastVersion())),
                    write.shared(),
                    write.keepsDates());
            Objects.requireNonNull(groups.get(wanted.id())).recordChange(history, write.actor(), before);
        }
        marks.set(
                Objects.requireNonNull(groups.get(write.group().id())).number,
                write.named(),
                kind != WriteOutcome.Kind.UNCHANGED);
        return kind;
    }

    private WriteOutcome.Kind judgeCreation(GroupCommand.Write write) {
        if (write.basedOnVersion() > CampaignWrite.ABSENT || !write.parts().equals(Merge.Part.ALL)) {
            return WriteOutcome.Kind.STALE;
        }
        return groups.all().size() < GroupTable.MOST_GROUPS ? WriteOutcome.Kind.CREATED : WriteOutcome.Kind.FULL;
    }

    private WriteOutcome.Kind judgeUpdate(GroupCommand.Write write, GroupBook book) {
        Group stored = book.group();
        Group wanted = write.onto(stored);
        if (timeline.format() >= Format.PLANNED_VERSIONS && !write.hasItsBasis(stored)) {
            return WriteOutcome.Kind.STALE;
        }
        if (wanted.sameSettings(stored) && !write.parts().isEmpty()) {
            return WriteOutcome.Kind.UNCHANGED;
        }
        if (write.parts().isEmpty() || !write.fits(stored)) {
            return WriteOutcome.Kind.STALE;
        }
        if (!wanted.advertiser().equals(stored.advertiser())) {
            return WriteOutcome.Kind.ADVERTISER_CHANGED;
        }
        boolean isFenced = write.fence() != null
                && timeline.ledgerMillis() > write.graceUntilMillis()
                && !Collections.disjoint(
                        marks.setSince(book.number, write.fence()), Merge.loosened(stored, wanted, timeline.format()));
        return isFenced ? WriteOutcome.Kind.FENCED : WriteOutcome.Kind.UPDATED;
    }

    private Result copy(GroupCommand.Copy copy) {
        campaigns.zones.learn(copy.zones());
        for (Group group : copy.groups()) {
            GroupBook book = groups.get(group.id());
            if (book == null || group.version() > book.group().version()) {
                store(group, true, copy.keepsDates());
            }
        }
        return Result.DONE;
    }

    private void store(Group group, boolean shared, boolean keepsDates) {
        GroupBook book = groups.get(group.id());
        boolean redefines = book == null ? group.concernsBidders() : !group.sameForBidders(book.group());
        List<CampaignBook> members = groups.membersOf(group.id());
        members.forEach(member -> campaigns.calendar.visitIfDue(member.number()));
        Runnable noteGrowth = campaigns.capGrowths.watch(redefines ? members : List.of());
        groups.store(group, shared, keepsDates && timeline.format() >= Format.ENDED_DATES);
        members.forEach(member -> campaigns.followGroups(member, redefines));
        noteGrowth.run();
    }

    private Result open(GroupCommand.Yield round) {
        List<GroupBalance> balances = new ArrayList<>();
        for (GroupCommand.Amounts kept : round.kept()) {
            GroupBook book = groups.get(kept.group());
            if (book != null) {
                book.openRound(round.round(), round.nonce(), kept.nanoUsdBySpan());
                balances.add(book.balance(kept.nanoUsdBySpan().keySet()));
            }
        }
        return new Result.Balances(balances);
    }

    private Result divide(GroupCommand.Divide division) {
        List<GroupBalance> balances = new ArrayList<>();
        for (GroupCommand.Amounts shares : division.shares()) {
            GroupBook book = groups.get(shares.group());
            if (book != null
                    && book.divide(
                            division.nonce(),
                            shares.nanoUsdBySpan(),
                            division.waiting().contains(shares.group()))) {
                recallIfShort(book);
                // A round is concluded only with every shard's balance.
                if (book.allowConclusion()) {
                    balances.add(book.balance(shares.nanoUsdBySpan().keySet()));
                }
            }
        }
        return new Result.Balances(balances);
    }

    private Result conclude(GroupCommand.Conclude end, WinSink winLog) {
        Set<GroupBook> concluded = new HashSet<>();
        for (GroupCommand.Ceilings ceilings : end.groups()) {
            GroupBook book = groups.get(ceilings.group());
            if (book != null && book.wasLastDividedBy(end.round())) {
                book.setCeilings(ceilings);
                concluded.add(book);
            }
        }
        try {
            groups.deferred().conclude(end.round(), notice -> {
                outcomes.record(notice, null, winLog);
                outcomes.payments.afterRound(notice, winLog);
            });
        } finally {
            concluded.forEach(book -> book.setCeilings(null));
        }
        end.groups().stream()
                .map(ceilings -> groups.get(ceilings.group()))
                .filter(Objects::nonNull)
                .forEach(this::recallIfShort);
        return Result.DONE;
    }

    private void recallIfShort(GroupBook book) {
        if (book.countOverdrawn() > 0 || book.awaitsLostBids()) {
            book.members.forEach(member -> campaigns.followGroups(member, false));
        }
    }
}
