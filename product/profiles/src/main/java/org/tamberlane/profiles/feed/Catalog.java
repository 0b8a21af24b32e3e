package org.tamberlane.profiles.feed;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.books.users.Audience;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Which list each audience has, which caps lack wins, and how long the members of live lists stay. */
public record Catalog(List<Item> items, PartialCaps partial, List<Live> live) {
    public static final Catalog EMPTY = new Catalog(List.of());

    private static final Tag<PartialCaps> PARTIAL = new Tag<>(
            1,
            PartialCaps.NONE,
            (out, partial) -> out.list(partial.growths(), WireWriter::number).list(partial.keys(), WireWriter::number),
            in -> new PartialCaps(in.list(WireReader::amount), in.list(WireReader::number)));

    private static final Tag<List<Live>> LIVE = Tag.ofList(
            2,
            (out, live) -> out.number(live.list)
                    .number(live.ttlMillis)
                    .number(live.floorMillis)
                    .flag(live.mayLackMembers),
            in -> new Live(in.number(), in.amount(), in.amount(), in.flag()));

    /** Of each live list, unless none is told. */
    private static final Tag<List<Integer>> OWNERS =
            Tag.ofList(3, (out, owner) -> out.number(owner), WireReader::index);

    public Catalog(List<Item> items, PartialCaps partial) {
        this(items, partial, List.of());
    }

    public Catalog(List<Item> items) {
        this(items, PartialCaps.NONE);
    }

    /**
     * @param audience the key of its id
     * @param endsWallMillis zero if the list never ends, and before format 8
     */
    public record Item(long audience, long list, long serial, long endsWallMillis) {
        public Item(long audience, long list, long serial) {
            this(audience, list, serial, 0);
        }

        /** An expired list has nothing to load. */
        private boolean isLoadedBefore(long nextSerial) {
            return serial < nextSerial || list == Audience.EXPIRED;
        }
    }

    /**
     * @param floorMillis no addition up to this date counts
     * @param mayLackMembers then it blocks everybody
     * @param owner the same for one advertiser's lists within a catalog, or {@link #NO_OWNER} before {@link Format#LIST_OWNERS}
     */
    public record Live(long list, long ttlMillis, long floorMillis, boolean mayLackMembers, int owner) {
        public static final int NO_OWNER = 0;

        public Live(long list, long ttlMillis, long floorMillis, boolean mayLackMembers) {
            this(list, ttlMillis, floorMillis, mayLackMembers, NO_OWNER);
        }

        private Live ownedBy(int advertiser) {
            return new Live(list, ttlMillis, floorMillis, mayLackMembers, advertiser);
        }

        /** @param wallMillis the books', or zero while they await the time */
        public boolean hasExpired(long addedMillis, long wallMillis) {
            return addedMillis <= Math.max(floorMillis, wallMillis - ttlMillis);
        }
    }

    public Long2ObjectMap<Live> liveByList() {
        var byList = new Long2ObjectOpenHashMap<Live>();
        live.forEach(each -> byList.put(each.list, each));
        return byList;
    }

    public long digest() {
        return ByteBuffer.wrap(encode()).getLong();
    }

    /**
     * This one's lists as far as they are loaded, and for the other audiences the upload that the older one had. A live list has
     * nothing to load, as its members come with the wins.
     */
    public Catalog loadedBefore(long serial, Catalog older) {
        Long2ObjectMap<Live> liveNow = liveByList();
        Long2ObjectMap<Live> liveBefore = older.liveByList();
        Map<Long, Item> olderItems = older.items.stream()
                .filter(item -> !liveBefore.containsKey(item.list))
                .collect(Collectors.toMap(Item::audience, item -> item));
        Predicate<Item> isLoaded = item -> item.isLoadedBefore(serial) || liveNow.containsKey(item.list);
        return new Catalog(
                items.stream()
                        .map(item -> isLoaded.test(item) ? item : olderItems.getOrDefault(item.audience, item))
                        .filter(isLoaded)
                        .toList(),
                partial,
                live);
    }

    /**
     * Without the lists that have ended, which the ledger no longer tells once they are replaced. Their audiences are then unknown.
     * To call them empty would lift their blocks.
     */
    public Catalog at(long wallMillis) {
        return new Catalog(
                items.stream()
                        .filter(item -> item.endsWallMillis == 0
                                || item.endsWallMillis > wallMillis
                                || item.list == Audience.EXPIRED)
                        .toList(),
                partial,
                live);
    }

    public Catalog lackingMembersOf(LongPredicate lists) {
        return new Catalog(
                items,
                partial,
                live.stream()
                        .map(each -> new Live(
                                each.list,
                                each.ttlMillis,
                                each.floorMillis,
                                each.mayLackMembers || lists.test(each.list),
                                each.owner))
                        .toList());
    }

    public Catalog sharedWith(Catalog other) {
        return new Catalog(
                items.stream().filter(Set.copyOf(other.items)::contains).toList(), partial, live);
    }

    /** It starts with the digest of the rest. */
    public byte[] encode() {
        WireWriter fields = new WireWriter()
                .list(
                        items,
                        (out, item) ->
                                out.number(item.audience).number(item.list).number(item.serial));
        // Without them the digest is the one that stores have had since format 7.
        if (items.stream().anyMatch(item -> item.endsWallMillis != 0)) {
            items.forEach(item -> fields.number(item.endsWallMillis));
        }
        boolean hasOwners = live.stream().anyMatch(each -> each.owner != Live.NO_OWNER);
        byte[] rest = fields.tagged(PARTIAL, partial)
                .tagged(LIVE, live)
                .tagged(OWNERS, hasOwners ? live.stream().map(Live::owner).toList() : List.of())
                .toBytes();
        return ByteBuffer.allocate(Long.BYTES + rest.length)
                .putLong(UUID.nameUUIDFromBytes(rest).getLeastSignificantBits())
                .put(rest)
                .array();
    }

    public static Catalog decode(byte[] bytes) {
        var fields = new WireReader(bytes, Long.BYTES, bytes.length).inFormat(Format.NEWEST);
        List<Item> items = fields.list(in -> new Item(in.number(), in.number(), in.amount()));
        return new Catalog(
                !fields.more()
                        ? items
                        : items.stream()
                                .map(item -> new Item(item.audience, item.list, item.serial, fields.amount()))
                                .toList(),
                fields.tagged(PARTIAL),
                withOwners(fields.tagged(LIVE), fields.tagged(OWNERS)));
    }

    private static List<Live> withOwners(List<Live> live, List<Integer> owners) {
        return owners.isEmpty()
                ? live
                : IntStream.range(0, live.size())
                        .mapToObj(i -> live.get(i).ownedBy(owners.get(i)))
                        .toList();
    }
}
