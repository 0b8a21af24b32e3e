package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.report.OrderOfDays;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.escrow.wire.Format;

/** A shard's advertisers and orders, and which of its campaigns are in each. */
public final class GroupTable {
    /** Advertisers and orders together. */
    public static final int MOST_GROUPS = 200_000;

    private static final Comparator<CampaignBook> BY_NUMBER = Comparator.comparingInt(CampaignBook::number);

    private final List<GroupBook> byNumber = new ArrayList<>();
    private final NavigableMap<GroupId, GroupBook> byId = new TreeMap<>();

    /** For the advertisers that have no record yet. */
    private final Map<String, List<CampaignBook>> campaignsByAdvertiser = new HashMap<>();

    /** Of all campaigns and groups. Spellings of one name are next to each other. */
    private final NavigableSet<String> advertisers =
            new TreeSet<>(String.CASE_INSENSITIVE_ORDER.thenComparing(Comparator.naturalOrder()));

    private final Timeline timeline;
    private final Zones zones;
    private final Map<String, CampaignBook> campaignsById;
    private final DeferredWins deferred;
    private long digest;
    private long namingBytes;
    private boolean isShared;

    GroupTable(Timeline timeline, Zones zones, List<CampaignBook> campaigns, Map<String, CampaignBook> campaignsById) {
        this.deferred = new DeferredWins(campaigns::get);
        this.campaignsById = campaignsById;
        this.timeline = timeline;
        this.zones = zones;
    }

    /** In the order in which this shard got them. */
    public List<GroupBook> all() {
        return Collections.unmodifiableList(byNumber);
    }

    public NavigableMap<GroupId, GroupBook> byId() {
        return Collections.unmodifiableNavigableMap(byId);
    }

    public @Nullable GroupBook get(GroupId id) {
        return byId.get(id);
    }

    /** A group's campaigns in this shard. An advertiser needs no record to have some. */
    public List<CampaignBook> membersOf(GroupId id) {
        GroupBook book = byId.get(id);
        if (book != null) {
            return book.members();
        }
        return id.kind() == GroupId.Kind.ORDER
                ? List.of()
                : Collections.unmodifiableList(campaignsByAdvertiser.getOrDefault(id.name(), List.of()));
    }

    /** This name if a campaign or a group here has it as its advertiser's, or else one that differs only in letter case. */
    public Optional<String> spellingOf(String advertiser) {
        return Stream.of(advertisers.floor(advertiser), advertisers.ceiling(advertiser))
                .filter(advertiser::equalsIgnoreCase)
                .findFirst();
    }

    public DeferredWins deferred() {
        return deferred;
    }

    /** Whether any win may have to wait for other shards. */
    boolean defersWins() {
        return isShared && timeline.format() >= Format.HARD_GROUPS;
    }

    /** The same in two shards that have the same groups at the same versions, and seldom otherwise. */
    public long digest() {
        return digest;
    }

    /** No rule of a group refuses such a write. */
    public static boolean keepsItsPlace(Campaign before, Campaign after) {
        return Objects.equals(before.order(), after.order())
                && before.offer().zoneName().equals(after.offer().zoneName());
    }

    /** Why a campaign may not be written like this. */
    public Optional<InvalidFieldException> whyRefused(@Nullable Campaign before, Campaign wanted) {
        if (before != null && keepsItsPlace(before, wanted)) {
            return Optional.empty();
        }
        String orderBefore = before == null ? null : before.order();
        String order = wanted.order();
        if (orderBefore != null && !orderBefore.equals(order)) {
            return invalid("order", "cannot change; it is '" + orderBefore + "'");
        }
        if (order != null) {
            GroupBook book = byId.get(GroupId.order(order));
            if (book == null || !book.group().advertiser().equals(wanted.advertiser())) {
                return invalid(
                        "order",
                        "must be an order of the advertiser '" + wanted.advertiser() + "', and '" + order
                                + "' is none");
            }
        }
        String zone = wanted.offer().zoneName();

        CampaignBook stored = campaignsById.get(wanted.id());
        for (GroupBook book : of(wanted.advertiser(), order)) {
            Group group = book.group();
            if (!group.admitsZone(zone)) {
                return invalid(
                        "time_zone",
                        "must be " + group.zoneName() + ", in which the " + group.id() + " has a daily budget");
            }
            if (stored != null
                    && wanted.status() == Campaign.Status.ACTIVE
                    && wouldBeOnOtherDate(stored, group, book.zone())) {
                return otherDate(stored, group);
            }
        }
        return Optional.empty();
    }

    /** Why this shard's members don't let a group be written like this. */
    public Optional<InvalidFieldException> whyRefused(Group wanted, List<Zone> rules) {
        GroupBook book = byId.get(wanted.id());
        boolean hadThatDay = book != null
                && book.group().dailyBudget() != null
                && book.group().admitsZone(wanted.zoneName());
        return whyInOtherZone(wanted, book)
                .or(() -> rules.stream()
                        .filter(zone -> !hadThatDay && zone.name().equals(wanted.zoneName()))
                        .flatMap(zone -> membersOf(wanted.id()).stream()
                                .filter(member -> member.terms.status() == Campaign.Status.ACTIVE
                                        && wouldBeOnOtherDate(member, wanted, zone)))
                        .findFirst()
                        .flatMap(member -> otherDate(member, wanted)));
    }

    private boolean wouldBeOnOtherDate(CampaignBook member, Group group, Zone zone) {
        return timeline.format() >= Format.HARD_GROUPS
                && group.dailyBudget() != null
                && !member.hoursZone().name().equals(zone.name())
                && member.isBehindOrAheadOf(zone);
    }

    private static Optional<InvalidFieldException> otherDate(CampaignBook member, Group group) {
        return invalid(
                "time_zone",
                "does not apply yet: the campaign '" + member.id + "' stays on "
                        + member.today().date()
                        + " until " + Instant.ofEpochMilli(member.today().endMillis) + ", and the daily budget of the "
                        + group.id()
                        + " is on another date; try again then, or pause the campaign first");
    }

    private Optional<InvalidFieldException> whyInOtherZone(Group wanted, @Nullable GroupBook book) {
        return membersOf(wanted.id()).stream()
                .filter(member -> !member.isDeleted())
                .map(CampaignBook::terms)
                .filter(member -> !wanted.admitsZone(member.zoneName())
                        && (book == null || book.group().admitsZone(member.zoneName())))
                .findFirst()
                .flatMap(member -> invalid(
                        "time_zone",
                        "must be that of every campaign under a daily budget, and the campaign '" + member.id()
                                + "' has " + member.zoneName()));
    }

    long namingBytes() {
        return namingBytes;
    }

    /** Those of a campaign's groups that have records. */
    List<GroupBook> of(String advertiser, @Nullable String order) {
        if (byId.isEmpty()) {
            return List.of();
        }
        return Stream.of(
                        order == null ? null : byId.get(GroupId.order(order)), byId.get(GroupId.advertiser(advertiser)))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Takes a campaign that is new to the shard. */
    void add(CampaignBook campaign) {
        advertisers.add(campaign.terms.advertiser());
        if (!byId.containsKey(GroupId.advertiser(campaign.terms.advertiser()))) {
            campaignsByAdvertiser
                    .computeIfAbsent(campaign.terms.advertiser(), _ -> new ArrayList<>())
                    .add(campaign);
        }
        enrol(campaign);
    }

    /** Takes a campaign into the order that it has just been given, and returns the campaigns whose money may now need recalling. */
    List<CampaignBook> joinOrder(CampaignBook campaign) {
        GroupBook order =
                of(campaign.terms.advertiser(), campaign.terms.order()).getFirst();
        if (timeline.format() >= Format.HARD_GROUPS) {
            campaign.firstDayInOrder = (int) Math.max(
                    0,
                    OrderOfDays.earliestDateOnEarth(Instant.ofEpochMilli(timeline.wallMillis()))
                            .toEpochDay());
        }
        long overdrawn = order.countOverdrawn();
        boolean waited = order.awaitsLostBids();
        enrol(campaign);
        if (order.concernsOtherShards()) {
            order.outdateShares();
        }
        return order.countOverdrawn() > overdrawn || order.awaitsLostBids() != waited
                ? order.members()
                : List.of(campaign);
    }

    /** Stores a group's new settings. Its members' days must be up to date. */
    void store(Group group, boolean shared, boolean keepsDates) {
        GroupBook book = byId.get(group.id());
        if (book == null) {
            book = new GroupBook(byNumber.size(), group, shared, timeline, zones);
            add(book);
        }
        digest += digestOf(group) - digestOf(book.group());
        namingBytes += group.naming().bytes() - book.group().naming().bytes();
        int fromDay = firstDayUnder(book, group);
        if (keepsDates && !group.zoneName().equals(book.group().zoneName())) {
            book.leaveZone();
            if (group.dailyBudget() == null) { // Its members may stay in the zone that it leaves.
                fromDay = Math.min(fromDay, book.today());
            }
        }
        book.set(group, fromDay);
    }

    /** The wall time has gone back, so the daily budgets in force hold from the date that it has now. */
    void goBack() {
        byNumber.forEach(this::applyFromToday);
    }

    /** Its members' days must be up to date. */
    void applyFromToday(GroupBook book) {
        book.set(book.group(), firstDayUnder(book, book.group()));
    }

    /** Returns the number of groups, whose pages the deferred wins follow. */
    int addPagesTo(List<Page> pages) {
        pages.addAll(byNumber);
        if (timeline.format() >= Format.HARD_GROUPS) {
            pages.add(deferred);
        }
        return byNumber.size();
    }

    /** Comes after the campaigns have been loaded. */
    void read(SnapshotReader snapshot, int pageCount, boolean keepPages, List<CampaignBook> campaigns)
            throws IOException {
        for (int left = pageCount; left > 0; left--) {
            GroupBook book = GroupBook.read(snapshot.next(), byNumber.size(), timeline, zones);
            if (keepPages) {
                add(book);
            }
        }
        campaigns.forEach(this::enrol);
        if (timeline.format() >= Format.HARD_GROUPS) {
            deferred.read(snapshot.next(), keepPages);
        }
    }

    /** A member that can bid on an earlier date than the group's must be bound too. */
    private int firstDayUnder(GroupBook book, Group group) {
        long today = zones.get(group.zoneName()).dateAt(timeline.wallMillis()).toEpochDay();
        return book.members.stream()
                .filter(member -> !member.isDeleted())
                .filter(member -> timeline.format() < Format.HARD_GROUPS
                        || member.hoursZone().name().equals(group.zoneName()))
                .mapToInt(member -> member.today().epochDay())
                .reduce((int) Math.max(0, today), Math::min);
    }

    private void add(GroupBook book) {
        GroupId id = book.group().id();
        List<CampaignBook> members = membersOf(id);
        byNumber.add(book);
        byId.put(id, book);
        advertisers.add(book.group().advertiser());
        isShared |= book.isShared();
        digest += digestOf(book.group());
        namingBytes += book.group().naming().bytes();
        members.forEach(this::enrol);
        if (id.kind() == GroupId.Kind.ADVERTISER) {
            campaignsByAdvertiser.remove(id.name());
        }
    }

    private void enrol(CampaignBook campaign) {
        List<GroupBook> groups = of(campaign.terms.advertiser(), campaign.terms.order());
        if (groups.equals(campaign.groups())) {
            return;
        }
        for (GroupBook group : groups) {
            int place = Collections.binarySearch(group.members, campaign, BY_NUMBER);
            if (place < 0) {
                group.members.add(-place - 1, campaign);
            }
        }
        campaign.sums.markAsMember(campaign.row);
        campaign.membership.join(groups);
    }

    private static long digestOf(Group group) {
        return HashCommon.murmurHash3(group.version()
                + HashCommon.murmurHash3(
                        2L * group.id().name().hashCode() + group.id().kind().ordinal()));
    }

    private static Optional<InvalidFieldException> invalid(String field, String reason) {
        return Optional.of(new InvalidFieldException(field, reason));
    }
}
