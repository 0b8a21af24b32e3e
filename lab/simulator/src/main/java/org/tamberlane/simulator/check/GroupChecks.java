package org.tamberlane.simulator.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.shares.ShareRound;
import org.tamberlane.books.state.Budget;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.Day;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.books.wins.BidKey;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.LedgerNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;
import org.tamberlane.simulator.world.ShardLog;
import org.tamberlane.simulator.world.World;

/**
 * Holds advertisers and orders to their settings, throwing a {@link Violation}. Each bid is judged by what the exchange
 * could bill: the win log, and the bids that can still win in time. Each commit is judged by the members' own books in all shards.
 */
public final class GroupChecks implements Observer {
    private static final long CUT_MILLIS = 2_000;

    private record OpenBid(String campaign, Bid bid, long untilMillis) {}

    private record Key(int shard, BidKey bid) {
        Key(Bid bid) {
            this(bid.shard(), BidKey.of(bid));
        }
    }

    private record Span(String owner, int span) {}

    /** @param twice what unpriced wins count for among the write-offs, as far as that may still be held for them too */
    private record Sums(long committed, long held, long writtenOff, long twice) {
        static final Sums NONE = new Sums(0, 0, 0, 0);

        Sums plus(Sums other) {
            return new Sums(
                    committed + other.committed, held + other.held, writtenOff + other.writtenOff, twice + other.twice);
        }
    }

    private record Call(LedgerNode node, GroupModel.Edit edit) {}

    private final World world;
    private final Tally tally;
    private final Map<GroupId, GroupModel> groups = new LinkedHashMap<>();
    private final Map<Key, OpenBid> openBids = new LinkedHashMap<>();
    private final Map<Span, Long> chargedNanoUsd = new HashMap<>();

    /** Each campaign's, as of its shard's last commit. */
    private final Map<Span, Sums> booked = new HashMap<>();

    private final List<Call> unanswered = new ArrayList<>();
    private final Map<String, Long> leasedNanoUsd = new HashMap<>();
    private final Set<GroupId> neverEdited = new HashSet<>();
    private final Map<Key, String> campaignByBid = new HashMap<>();
    private final Map<Key, Bid> wonBids = new HashMap<>();
    private final Set<Key> onRecord = new HashSet<>();
    private boolean wasRestored;

    public GroupChecks(World world, Tally tally) {
        this.world = world;
        this.tally = tally;
    }

    /** An edit arrives at a node that is running. The result must hear whether it was acknowledged. */
    public Consumer<Boolean> arrives(LedgerNode node, Group group) {
        var call = new Call(node, new GroupModel.Edit(group, now() + CUT_MILLIS));
        group(group.id()).edits.add(call.edit);
        unanswered.add(call);
        return acknowledged -> {
            unanswered.remove(call);
            call.edit.inForceMillis =
                    acknowledged ? Math.min(call.edit.inForceMillis, now() + CUT_MILLIS) : GroupModel.NEVER;
            tally.add(acknowledged ? Tally.Figure.GROUP_EDITS : Tally.Figure.EDITS_REFUSED, 1);
        };
    }

    /** For a group that keeps its first settings. If it has a daily budget, each of its bills must count against some day's. */
    public void expectEveryBillOnADay(GroupId id) {
        neverEdited.add(id);
    }

    public boolean isBeingEdited(GroupId id) {
        return unanswered.stream().anyMatch(call -> call.edit.group.id().equals(id));
    }

    /** Every shard holds a backup now. The wins that it lacks are beyond any check, and the bids that are still open are not. */
    public void restored() {
        wasRestored = true;
        groups.clear();
        chargedNanoUsd.clear();
        booked.clear();
        leasedNanoUsd.clear();
        onRecord.clear();
        for (ShardLog shard : world.shards()) {
            shard.store().winLog().forEach(this::charge);
            booked.putAll(moneyIn(shard.books()));
            // The oldest copy binds at once, if every shard has one.
            shard.books()
                    .state()
                    .groups()
                    .all()
                    .forEach(book -> group(book.group().id()).edits.add(new GroupModel.Edit(book.group(), 0)));
        }
        groups.values().forEach(group -> {
            group.edits.sort(Comparator.comparingLong(edit -> edit.group.version()));
            group.edits.stream()
                    .skip(group.edits.size() == world.shards().size() ? 1 : 0)
                    .forEach(edit -> edit.inForceMillis = GroupModel.NEVER);
        });
        openBids.values()
                .removeIf(open ->
                        world.reports(open.campaign).campaign(open.campaign).isEmpty()
                                || open.untilMillis
                                        > now()
                                                + world.shardOf(open.campaign)
                                                        .books()
                                                        .state()
                                                        .timeline()
                                                        .settings()
                                                        .winWindowMillis());
    }

    @Override
    public void sent(String campaign, Bid bid, long windowMillis) {
        tally.add(Tally.Figure.BIDS, 1);
        openBids.values().removeIf(open -> open.untilMillis < now());
        openBids.put(new Key(bid), new OpenBid(campaign, bid, now() + windowMillis));
        campaignByBid.put(new Key(bid), campaign);
        for (GroupModel group : groups.values()) {
            if (group.countsFromMillis.getOrDefault(campaign, GroupModel.NEVER) <= now()) {
                group.checkBid(bid, this::billableNanoUsd, now(), tally);
            }
        }
    }

    @Override
    public void took(BidderNode bidder, Notice notice) {
        if (notice.kind() == Notice.Kind.FINAL_LOSS) {
            openBids.remove(new Key(notice.bid()));
        } else {
            wonBids.put(new Key(notice.bid()), notice.bid());
        }
    }

    @Override
    public void froze(Node node) {
        unanswered.stream()
                .filter(call -> call.node.equals(node))
                .forEach(call -> call.edit.inForceMillis = GroupModel.NEVER);
    }

    @Override
    public void ended(Node node) {
        froze(node);
        unanswered.removeIf(call -> call.node.equals(node));
    }

    @Override
    public void committed(int shard, List<Command> entry, List<Result> results, List<WinRow> wins, Books books) {
        wins.forEach(this::charge);
        tally.add(Tally.Figure.WINS, wins.size());
        tally.add(Tally.Figure.SHARES_DIVIDED, entry.getFirst() instanceof GroupCommand.Divide ? 1 : 0);
        Map<Span, Sums> after = moneyIn(books);
        books.state().campaigns().forEach(this::checkGrant);
        boolean isEdit = entry.getFirst() instanceof GroupCommand
                || entry.getFirst() instanceof EditCommand
                || entry.getFirst() instanceof EpochCommand;
        if (isEdit || !booked.entrySet().containsAll(after.entrySet())) {
            int[] spans =
                    after.keySet().stream().mapToInt(Span::span).distinct().toArray();
            for (GroupBook book : books.state().groups().all()) {
                group(book.group().id()).noteStored(book.group());
                checkSums(book, after, wins, isEdit);
                checkDaysHaveAllBills(book);
                IntStream.of(spans).forEach(span -> checkRise(book, span, after, wins.isEmpty()));
            }
            booked.putAll(after);
        }
        if (isEdit) {
            books.state().campaigns().forEach(this::enrol);
            groups.values().forEach(this::noteSettled);
        }
    }

    /** Only a campaign that joins may take a shard past its share. */
    private void checkSums(GroupBook book, Map<Span, Sums> money, List<WinRow> wins, boolean isEdit) {
        List<String> members =
                book.members().stream().map(member -> member.terms().id()).toList();
        for (GroupBalance.Line line : book.balance().lines()) {
            // A day that has moved to the history is no longer among the campaign's own.
            Sums sum = sum(members, line.span(), key -> money.getOrDefault(key, Sums.NONE));
            Sums withFinal =
                    sum(members, line.span(), key -> money.getOrDefault(key, booked.getOrDefault(key, Sums.NONE)));
            // What refused wins take from a final day shows only among the lifetime's write-offs.
            long mostWrittenOff = line.span() < book.today()
                    ? sum(members, GroupBalance.LIFETIME, key -> money.getOrDefault(key, Sums.NONE)).writtenOff
                    : 0;
            long taken = line.taken() - line.deferred();
            long chargedLater = book.members().stream()
                    .mapToLong(member -> Math.max(0, member.budget().chargedLaterNanoUsd(line.span())))
                    .sum();
            withFinal = withFinal.plus(new Sums(chargedLater, 0, 0, 0));
            long unexplained = taken - withFinal.committed - withFinal.writtenOff;
            if (taken < sum.committed + sum.writtenOff
                    || taken > withFinal.committed + Math.max(withFinal.writtenOff, mostWrittenOff)
                    || (unexplained > 0 && unexplained > unbookedNanoUsd(book, line.span(), wins))) {
                throw new Violation(
                        "the %s counts %s, but its members have %s",
                        book.group().id(), line, sum);
            }
            if (!isEdit
                    && sum.committed > line.share()
                    && sum.committed
                            > sum(members, line.span(), key -> booked.getOrDefault(key, Sums.NONE)).committed) {
                throw new Violation(
                        "the %s rose to %s in one shard, over %s", book.group().id(), sum, line);
            }
            if (isEdit) {
                checkShare(book, line, sum);
            }
        }
    }

    /**
     * The most that the members' final days of this date can be billed beyond what they were last seen with: the bids whose
     * wins are not on record, or came in the entry that moved their day to the history.
     */
    private long unbookedNanoUsd(GroupBook book, int epochDay, List<WinRow> ofEntry) {
        List<String> members = book.members().stream()
                .filter(member -> isFinal(member, epochDay))
                .map(member -> member.terms().id())
                .toList();
        return Stream.concat(
                        wonBids.values().stream().filter(bid -> !onRecord.contains(new Key(bid))),
                        ofEntry.stream().map(WinRow::bid))
                .filter(bid -> bid.day() == epochDay && members.contains(campaignByBid.getOrDefault(new Key(bid), "")))
                .mapToLong(Bid::reservedNanoUsd)
                .sum();
    }

    private boolean isFinal(CampaignBook member, int epochDay) {
        long oldestStampMillis =
                world.shardOf(member.terms().id()).books().state().timeline().oldestStampMillis();
        return member.recentDays().stream()
                .allMatch(day -> day.epochDay() != epochDay || day.isFinal(oldestStampMillis));
    }

    private void checkDaysHaveAllBills(GroupBook book) {
        if (!neverEdited.contains(book.group().id()) || book.group().dailyBudget() == null) {
            return;
        }
        long ofDays = book.balance().lines().stream()
                .mapToLong(line -> line.taken() - line.deferred())
                .sum();
        long ofMembers = book.members().stream()
                .map(CampaignBook::budget)
                .mapToLong(budget -> budget.lifetimeCommittedNanoUsd() + budget.lifetimeLateWriteOffsNanoUsd())
                .sum();
        if (ofDays < ofMembers) {
            throw new Violation(
                    "the days of the %s count %d, but its members have taken %d",
                    book.group().id(), ofDays, ofMembers);
        }
    }

    /** Only a grant raises the leased money. Held money rises by corrections too. */
    private void checkGrant(CampaignBook member) {
        Long before = leasedNanoUsd.put(member.terms().id(), member.leasedNanoUsd());
        if (before == null || member.leasedNanoUsd() <= before) {
            return;
        }
        for (GroupBook book : member.groups()) {
            GroupId id = book.group().id();
            if (wasRestored && book.hasBudget() && countedIn(id).stream().anyMatch(this::awaitsLostBids)) {
                throw new Violation("the %s was granted money that the bids which a restore lost may have", id);
            }
            if (book.group().dailyBudget() != null && member.today().epochDay() != book.today()) {
                throw new Violation(
                        "%s was granted money of %s, which is not the date of the %s",
                        member.terms().id(), member.today().date(), id);
            }
        }
    }

    private List<String> countedIn(GroupId id) {
        return group(id).countsFromMillis.entrySet().stream()
                .filter(member -> member.getValue() != GroupModel.NEVER)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The shares must fit the budget, and no money may stay leased beyond one. */
    private void checkShare(GroupBook book, GroupBalance.Line line, Sums sum) {
        if (sum.committed > line.share()
                && book.members().stream()
                        .anyMatch(member -> member.leasedNanoUsd() > 0
                                && (line.span() == GroupBalance.LIFETIME
                                        || line.span() == member.today().epochDay()))) {
            throw new Violation(
                    "the %s has money leased beyond %s", book.group().id(), line);
        }
        long shares = copiesOf(book.group().id()).stream()
                .flatMap(copy -> copy.balance().line(line.span()).stream())
                .mapToLong(GroupBalance.Line::share)
                .sum();
        if (line.share() > 0 && shares > line.budget() && !wasRestored) {
            throw new Violation(
                    "the shares of the %s come to %d, with %s", book.group().id(), shares, line);
        }
    }

    /** Charged and held money may rise only within the budget, and a grant must leave room for every shard's write-offs. */
    private void checkRise(GroupBook book, int span, Map<Span, Sums> after, boolean onlyGrants) {
        // A first daily budget that comes at midnight is the old day's only in the shards that were still on it.
        List<String> counted = countedIn(book.group().id()).stream()
                .filter(member ->
                        span >= book.today() || isLimited(member, book.group().id(), span))
                .toList();
        Sums was = sum(counted, span, key -> booked.getOrDefault(key, Sums.NONE));
        Sums is = sum(counted, span, key -> after.getOrDefault(key, booked.getOrDefault(key, Sums.NONE)));
        if (is.equals(was)) {
            return;
        }
        long twiceElsewhere = is.twice - sum(counted, span, key -> after.getOrDefault(key, Sums.NONE)).twice;
        long writtenOff = onlyGrants ? is.writtenOff - twiceElsewhere : 0;

        long budget = span >= book.today() ? GroupModel.budgetNanoUsd(book.group(), span) : book.budgetNanoUsd(span);
        if (is.committed > was.committed
                && is.committed + writtenOff > budget
                && !group(book.group().id()).wasLiftedAfter(book.group(), span)) {
            throw new Violation(
                    "the %s rose to %s, over a budget of %d", book.group().id(), is, budget);
        }
    }

    /** A new campaign brings no spend, and neither does any campaign to its advertiser. */
    private void enrol(CampaignBook book) {
        String id = book.terms().id();
        boolean isNew = group(GroupId.advertiser(book.terms().advertiser()))
                        .countsFromMillis
                        .putIfAbsent(id, 0L)
                == null;
        if (book.terms().order() != null) {
            group(GroupId.order(book.terms().order()))
                    .countsFromMillis
                    .putIfAbsent(id, isNew && book.budget().lifetimeCommittedNanoUsd() == 0 ? 0 : GroupModel.NEVER);
        }
    }

    /** What every shard has committed reaches the bidders through the log, even if it was never acknowledged. */
    private void noteSettled(GroupModel group) {
        List<GroupBook> copies = copiesOf(group.id);
        if (copies.size() < world.shards().size()) {
            return;
        }
        long inForceMillis = now() + ExchangeBooks.COMMITTED_CUT_MILLIS;
        if (copies.size() == 1
                || copies.stream().noneMatch(GroupBook::hasBudget)
                || ShareRound.isSettled(copies.stream().map(GroupBook::rounds).toList())) {
            group.countsFromMillis.replaceAll((_, fromMillis) -> Math.min(fromMillis, inForceMillis));
        }
        group.edits.stream()
                .filter(edit ->
                        copies.stream().allMatch(copy -> copy.group().naming().equals(edit.group.naming())))
                .forEach(edit -> edit.inForceMillis = Math.min(edit.inForceMillis, inForceMillis));
    }

    private boolean isLimited(String member, GroupId id, int span) {
        GroupBook copy = world.shardOf(member).books().state().groups().get(id);
        return copy == null || copy.budgetNanoUsd(span) != Long.MAX_VALUE;
    }

    private List<GroupBook> copiesOf(GroupId id) {
        return world.shards().stream()
                .map(shard -> shard.books().state().groups().get(id))
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean awaitsLostBids(String campaign) {
        ShardState state = world.shardOf(campaign).books().state();
        return state.timeline()
                .awaitsRestoredBids(Objects.requireNonNull(state.campaignsById().get(campaign))
                        .number());
    }

    private void charge(WinRow win) {
        openBids.remove(new Key(win.bid()));
        onRecord.add(new Key(win.bid()));
        for (int span : new int[] {win.bid().day(), GroupBalance.LIFETIME}) {
            chargedNanoUsd.merge(new Span(win.campaign(), span), win.chargedNanoUsd(), Long::sum);
        }
    }

    private long billableNanoUsd(String campaign, int span) {
        long sum = chargedNanoUsd.getOrDefault(new Span(campaign, span), 0L);
        for (OpenBid open : openBids.values()) {
            boolean counts =
                    open.campaign.equals(campaign) && (span == GroupBalance.LIFETIME || span == open.bid.day());
            sum += counts ? open.bid.reservedNanoUsd() : 0;
        }
        return sum;
    }

    private static Map<Span, Sums> moneyIn(Books books) {
        Map<Span, Sums> money = new HashMap<>();
        for (CampaignBook book : books.state().campaigns()) {
            Budget budget = book.budget();
            long committed = budget.lifetimeCommittedNanoUsd();
            money.put(
                    new Span(book.terms().id(), GroupBalance.LIFETIME),
                    new Sums(
                            committed,
                            committed - budget.lifetimeChargedNanoUsd(),
                            budget.lifetimeLateWriteOffsNanoUsd(),
                            book.recentDays().stream()
                                    .mapToLong(GroupChecks::countedTwice)
                                    .sum()));
            for (Day day : book.recentDays()) {
                money.put(
                        new Span(book.terms().id(), day.epochDay()),
                        new Sums(
                                day.committedNanoUsd(),
                                day.heldNanoUsd(),
                                budget.lateWriteOffsNanoUsd(day),
                                countedTwice(day)));
            }
        }
        return money;
    }

    private static long countedTwice(Day day) {
        return Math.min(day.unheldDoubtedNanoUsd(), day.heldNanoUsd());
    }

    private static Sums sum(List<String> campaigns, int span, Function<Span, Sums> money) {
        Sums sum = Sums.NONE;
        for (String campaign : campaigns) {
            sum = sum.plus(money.apply(new Span(campaign, span)));
        }
        return sum;
    }

    private GroupModel group(GroupId id) {
        return groups.computeIfAbsent(id, GroupModel::new);
    }

    private long now() {
        return world.scheduler().millis();
    }
}
