package org.tamberlane.books.shares;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tamberlane.books.command.GroupBalance;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.GroupTable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;

/**
 * Compares one node's replicas of the shards, and finds the copies of groups that one lacks and the rounds that are
 * due. The replicas may lag, which can only make it ask for what changes nothing.
 *
 * <p>Rounds of one group end each other, so one node is on duty. The others step in only where nothing has moved for a while.
 */
public final class ShareSurvey {
    /** How often to take one. */
    public static final long EVERY_MILLIS = 250;

    /** A group that no shard calls short has a look in one survey of so many, as has one whose last round never ended. */
    private static final int SWEEP = 8;

    /** So many groups are read in one hold of a shard's books. */
    private static final int PAGE = 200;

    /** A node that is off duty waits for so many surveys, or by chance up to twice as many. */
    private static final int PATIENCE = 3;

    /** The same while another node's round is open, as its commits may be slow. */
    private static final int PATIENCE_WITH_A_ROUND = 12;

    /** A group whose round is due, and the survey from which this node runs it unless its rounds move. */
    private record Awaited(List<GroupBalance.Rounds> rounds, int fromSurvey) {}

    /** A node's replicas. */
    public interface Replicas {
        <T> T read(int shard, Function<GroupTable, T> query);
    }

    private final int shards;
    private final Replicas replicas;
    private final RandomGenerator random;
    private final BooleanSupplier isOnDuty;
    private Map<GroupId, Awaited> awaited = new TreeMap<>();
    private int surveys;
    private int surveysWithOtherCopies;

    public ShareSurvey(int shards, Replicas replicas, BooleanSupplier isOnDuty, RandomGenerator random) {
        this.isOnDuty = isOnDuty;
        this.shards = shards;
        this.replicas = replicas;
        this.random = random;
    }

    /** Whether some shard has a group, or a version of one, that another lacks. */
    public boolean copiesDiffer() {
        return ofEach(GroupTable::digest).stream().distinct().count() > 1;
    }

    /** Whether they have at the last few calls. An edit makes its own copies, unless its node is lost. */
    public boolean needsCopies() {
        surveysWithOtherCopies = copiesDiffer() ? surveysWithOtherCopies + 1 : 0;
        return surveysWithOtherCopies > 1 && (isOnDuty.getAsBoolean() || surveysWithOtherCopies % (2 * PATIENCE) == 0);
    }

    /** For each shard, the commands that give it the newest version of every group. */
    public List<List<GroupCommand.Copy>> copies() {
        record Held(Group group, Zone zone) {}
        List<List<Held>> byShard = IntStream.range(0, shards)
                .mapToObj(shard -> scan(shard, book -> Stream.of(new Held(book.group(), book.zone()))))
                .toList();
        SortedMap<GroupId, Held> newest = new TreeMap<>();
        byShard.stream()
                .flatMap(List::stream)
                .forEach(held -> newest.merge(
                        held.group.id(),
                        held,
                        (one, other) -> one.group.version() >= other.group.version() ? one : other));
        return byShard.stream()
                .map(own ->
                        own.stream().collect(Collectors.toMap(held -> held.group.id(), held -> held.group.version())))
                .map(versions -> newest.values().stream()
                        .filter(held -> versions.getOrDefault(held.group.id(), 0L) < held.group.version())
                        .gather(Gatherers.windowFixed(ShareRound.MOST_GROUPS))
                        .map(some -> new GroupCommand.Copy(
                                some.stream().map(Held::group).toList(),
                                some.stream().map(Held::zone).distinct().toList()))
                        .toList())
                .toList();
    }

    /** The rounds to run now, which may run side by side. One thread at a time may call it. */
    public List<ShareRound> dueRounds() {
        int turn = surveys++;
        Predicate<GroupId> isSwept = id -> Math.floorMod(id.name().hashCode() + turn, SWEEP) == 0;
        boolean onDuty = isOnDuty.getAsBoolean();
        Map<GroupId, Awaited> earlier = awaited;
        awaited = new TreeMap<>();
        SortedSet<GroupId> ids = new TreeSet<>(earlier.keySet());
        for (int shard = 0; shard < shards; shard++) {
            ids.addAll(scan(
                    shard,
                    book -> book.hasBudget() && (isSwept.test(book.group().id()) || book.mayBeShort())
                            ? Stream.of(book.group().id())
                            : Stream.of()));
        }
        List<ShareRound> rounds = new ArrayList<>();
        for (Map<GroupId, Set<Integer>> spansByGroup : deferring()) {
            ids.removeAll(spansByGroup.keySet());
            List<List<GroupBalance>> groups = balances(spansByGroup.keySet(), spansByGroup);
            // Each group's wait must be noted.
            if (!groups.stream()
                    .filter(group -> onDuty || isOverdue(group, earlier))
                    .toList()
                    .isEmpty()) {
                rounds.add(newRound(groups));
            }
        }
        ids.stream()
                .gather(Gatherers.windowFixed(PAGE))
                .flatMap(page -> balances(page, Map.of()).stream())
                .filter(ShareRound::isDue)
                .filter(group -> onDuty
                        ? isSwept.test(group.getFirst().group()) || !hasOpenRound(group)
                        : isOverdue(group, earlier))
                .gather(Gatherers.windowFixed(ShareRound.MOST_GROUPS))
                .forEach(groups -> rounds.add(newRound(groups)));
        return rounds;
    }

    /** For each round, some groups that have deferred wins, and their spans. An order is in the same as its advertiser. */
    private List<Map<GroupId, Set<Integer>>> deferring() {
        record Deferring(Group group, Set<Integer> spans) {}
        Map<String, Map<GroupId, Set<Integer>>> byAdvertiser = new TreeMap<>();
        for (int turn = 0; turn < shards; turn++) {
            List<Deferring> found = replicas.read(
                    Math.floorMod(surveys + turn, shards),
                    groups -> groups.deferred().groups().stream()
                            .map(book -> new Deferring(book.group(), book.deferredSpans()))
                            .toList());
            for (Deferring each : found) {
                var together = byAdvertiser.computeIfAbsent(each.group.advertiser(), _ -> new TreeMap<>());
                if (together.size() < ShareRound.MOST_GROUPS || together.containsKey(each.group.id())) {
                    together.computeIfAbsent(each.group.id(), _ -> new TreeSet<>())
                            .addAll(each.spans);
                }
            }
        }
        List<Map<GroupId, Set<Integer>>> rounds = new ArrayList<>();
        for (Map<GroupId, Set<Integer>> together : byAdvertiser.values()) {
            if (rounds.isEmpty() || rounds.getLast().size() + together.size() > ShareRound.MOST_GROUPS) {
                rounds.add(new TreeMap<>());
            }
            rounds.getLast().putAll(together);
        }
        return rounds;
    }

    private List<List<GroupBalance>> balances(Collection<GroupId> ids, Map<GroupId, Set<Integer>> moreSpans) {
        return ShareRound.byGroup(ofEach(groups -> ids.stream()
                .map(groups::get)
                .filter(Objects::nonNull)
                .map(book -> book.balance(moreSpans.getOrDefault(book.group().id(), Set.of())))
                .toList()));
    }

    private ShareRound newRound(List<List<GroupBalance>> groups) {
        return new ShareRound(groups, random.nextLong(1, Long.MAX_VALUE));
    }

    private boolean isOverdue(List<GroupBalance> group, Map<GroupId, Awaited> earlier) {
        GroupId id = group.getFirst().group();
        List<GroupBalance.Rounds> rounds =
                group.stream().map(GroupBalance::rounds).toList();
        Awaited wait = earlier.get(id);
        if (wait == null || !wait.rounds.equals(rounds)) {
            int patience = hasOpenRound(group) ? PATIENCE_WITH_A_ROUND : PATIENCE;
            wait = new Awaited(rounds, surveys + patience + random.nextInt(patience + 1));
        }
        awaited.put(id, wait);
        return surveys - wait.fromSurvey >= 0;
    }

    private static boolean hasOpenRound(List<GroupBalance> group) {
        return group.stream().anyMatch(balance -> balance.rounds().isOpen());
    }

    private <T> List<T> ofEach(Function<GroupTable, T> query) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> replicas.read(shard, query))
                .toList();
    }

    private <T> List<T> scan(int shard, Function<GroupBook, Stream<T>> query) {
        List<T> found = new ArrayList<>();
        int count = replicas.read(shard, groups -> groups.all().size());
        for (int from = 0; from < count; from += PAGE) {
            int first = from;
            found.addAll(replicas.read(shard, groups -> {
                int end = Math.min(first + PAGE, groups.all().size());
                return groups.all().subList(Math.min(first, end), end).stream()
                        .flatMap(query)
                        .toList();
            }));
        }
        return found;
    }
}
