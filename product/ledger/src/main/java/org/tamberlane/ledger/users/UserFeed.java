package org.tamberlane.ledger.users;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.users.StoreBoard;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.users.Audience;
import org.tamberlane.books.users.Erasures;
import org.tamberlane.books.users.LiveList;
import org.tamberlane.books.users.UserBook;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.ledger.shard.HostedShard;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.ProfilesConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.feed.SecondFeed;

/** Answers profiles nodes from this node's replicas. It keeps no place for them, so they can turn to any other at any time. */
public final class UserFeed {
    // A store takes each batch in well under a seal's life.
    private static final int MOST_WINS = 32_768;
    private static final int MOST_MEMBERS = 32_768;

    private final Shards shards;
    private final List<CappedWins> wins;
    private final Supplier<FleetConfig> fleet;
    private final StoreBoard board;

    /** A node that asks from anywhere else has heard another replica since, which may be ahead of this one. */
    private final Map<Link, Given> givenByLink = new ConcurrentHashMap<>();

    private final Map<Link, Map.Entry<String, Integer>> formatByLink = new ConcurrentHashMap<>();

    private record Given(Progress progress, long catalogDigest) {}

    public UserFeed(List<HostedShard> shards, Supplier<FleetConfig> fleet, StoreBoard board) {
        this.shards = new Shards(List.copyOf(shards));
        this.wins = shards.stream()
                .map(shard -> new CappedWins(
                        shard, millis -> shard.books().winLog().segments().boundaryBefore(millis), shards.size()))
                .toList();
        this.fleet = fleet;
        this.board = board;
    }

    /** Of that fleet file's user key, or zero. */
    public static long fingerprintIn(FleetConfig fleet) {
        Secret key = fleet.userKey();
        return key == null ? 0 : new UserHasher(key.text()).fingerprint();
    }

    /** A listener that serves the links of profiles nodes, and leaves all others to {@code rest}. */
    public LinkListener before(LinkListener rest) {
        return new LinkListener() {
            @Override
            public void opened(Link link) {
                if (link.role() == Role.PROFILES) {
                    givenByLink.put(link, new Given(Progress.NONE, 0));
                } else {
                    rest.opened(link);
                }
            }

            @Override
            public void received(Link link, byte[] frame) {
                if (link.role() == Role.PROFILES) {
                    hear(link, Ask.decode(frame));
                } else {
                    rest.received(link, frame);
                }
            }

            @Override
            public void closed(Link link) {
                formatByLink.remove(link);
                if (givenByLink.remove(link) == null) {
                    rest.closed(link);
                }
            }
        };
    }

    /** The profiles nodes that have asked over open links, each with the newest format that it knows. */
    public List<Map.Entry<String, Integer>> formats() {
        return List.copyOf(formatByLink.values());
    }

    private void hear(Link link, Ask ask) {
        fleet.get()
                .profilesIn(ask.region())
                .ifPresent(node -> formatByLink.put(link, Map.entry(node.name(), ask.newestFormat())));
        if (ask.kind() == Ask.Kind.REPORT) {
            fleet.get()
                    .profilesIn(ask.region())
                    .ifPresent(node -> board.hear(
                            node.region(),
                            ask.progress().epoch(),
                            ask.progress().serial(),
                            ask.progress().winRows().stream().findFirst().orElse(Long.MAX_VALUE),
                            new StoreBoard.Shortage(ask.progress().dropped().keySet(), Set.copyOf(ask.fullLists()))));
            return;
        }
        Thread.startVirtualThread(() -> {
            Batch batch;
            try {
                batch = answer(ask, link);
            } catch (IOException | RuntimeException e) {
                batch = Batch.refusing(ask.id(), Objects.requireNonNullElse(e.getMessage(), e.toString()));
            }
            byte[] frame = batch.encode();
            link.send(frame, Lane.CONTROL.orIfLarge(Lane.OTHER, frame.length), null);
        });
    }

    private Batch answer(Ask ask, Link link) throws IOException {
        long fingerprint = fingerprintIn(fleet.get());
        Shard first = shards.all().getFirst();
        if (fingerprint == 0) {
            throw new IOException("its fleet file has no user_key_file");
        }
        if (!first.read(books -> books.state().timeline().wallClock().isSet())) {
            throw new IOException("the ledger nodes' clocks have not agreed on the time yet");
        }
        if (!ask.remembered().isEmpty()) {
            var _ = first.submit(new UserCommand.Erase(ask.remembered(), Conditions.NONE));
        }
        if (ask.progress().isForErasures()) {
            return erasures(ask, first, fingerprint);
        }
        if (ask.kind() == Ask.Kind.LATEST
                || !new Given(ask.progress(), ask.catalogDigest()).equals(givenByLink.get(link))) {
            shards.onEach(shard -> {
                shard.catchUp();
                return shard;
            });
        }
        long epoch = epoch(first, fingerprint);
        Progress from =
                ask.progress().epoch() == epoch && ask.progress().winRows().size() == wins.size()
                        ? ask.progress()
                        : start(epoch);
        // Erasures go first, so each that a store gets follows all the wins that it has been given.
        boolean isOnlyErasures =
                first.read(books -> books.state().users().erasures().count()) - from.erasures() > Erasures.PAGE_SIZE;
        int mostWins = ask.mostWins() == 0 ? MOST_WINS : Math.min(ask.mostWins(), MOST_WINS);
        List<CappedWins.Read> reads = new ArrayList<>();
        for (CappedWins ofShard : wins) {
            reads.add(ofShard.read(
                    from.winRows().get(reads.size()), from.secondFeed(reads.size()), isOnlyErasures ? 0 : mostWins));
        }
        // Another shard's win that is later than this replica may follow an erasure which it has yet to hear of.
        long firstMillis =
                first.read(books -> books.state().timeline().wallClock().nowMillis());
        if (reads.stream()
                .skip(1)
                .flatMap(read -> read.wins().stream())
                .anyMatch(win -> win.bidMillis() > firstMillis)) {
            first.catchUp();
        }
        Batch batch = first.read(books -> batch(ask, from, reads, books, fingerprint, isOnlyErasures));
        givenByLink.replace(
                link,
                new Given(
                        batch.next(),
                        batch.catalog() == null
                                ? ask.catalogDigest()
                                : batch.catalog().digest()));
        return batch;
    }

    private static long epoch(Shard first, long fingerprint) throws IOException {
        if (first.read(books -> books.state().users().keyVotes().agreed()).orElse(fingerprint) != fingerprint) {
            throw new IOException("its user key is not the one that most ledger nodes have");
        }
        return first.read(books -> books.state()
                .users()
                .storeEpoch(books.state().epochs().getLast().tag(), fingerprint));
    }

    /** A node that asks within this epoch has handed in what it remembered, and has all before its question on its disk. */
    private Batch erasures(Ask ask, Shard first, long fingerprint) throws IOException {
        first.catchUp();
        long epoch = epoch(first, fingerprint);
        long from = ask.progress().epoch() == epoch ? ask.progress().erasures() : 0;
        // A node of format 8 does not say which books its folder has followed.
        boolean isBelieved = ask.acceptsLoss()
                || ask.newestFormat() < Format.WITNESSED_ERASURES
                || first.read(books -> books.state().users().believesCopy(ask.epochs(), fingerprint));
        var copied = new UserCommand.ErasuresCopied(
                isBelieved ? ask.region() : UserCommand.ErasuresCopied.NO_REGION, from, regions());
        if (ask.progress().epoch() == epoch
                && first.read(books -> books.state().users().copies().isNews(copied))) {
            var _ = first.submit(copied);
        }
        return first.read(books -> {
            Erasures all = books.state().users().erasures();
            List<Erasure> page = all.after(from);
            long next = from + page.size();
            return Batch.ofErasures(ask.id(), new Progress(epoch, List.of(), next, 0, 0), next >= all.count(), page);
        });
    }

    private List<String> regions() {
        return fleet.get().profiles().stream().map(ProfilesConfig::region).toList();
    }

    private Progress start(long epoch) throws IOException {
        List<SecondFeed> feeds = wins.stream().map(CappedWins::noSecondFeed).toList();
        List<Long> rows = new ArrayList<>();
        for (CappedWins ofShard : wins) {
            rows.add(ofShard.firstRow());
        }
        return new Progress(epoch, rows, 0, 0, 0, feeds);
    }

    /** Empty if its user has been erased since, or its audience removed. */
    private static Optional<Batch.Impression> memberOf(CappedWins.Win addition, UserBook users) {
        Batch.Impression entry = addition.impression();
        LiveList live = users.live().ofList(entry.head());
        if (live == null
                || users.erasures().coversAddition(entry.user(), addition.bidMillis(), addition.isBeforeTurn())) {
            return Optional.empty();
        }
        long millis = addition.isBeforeTurn() ? live.dateBeforeTurn(addition.bidMillis()) : addition.bidMillis();
        return Optional.of(new Batch.Impression(entry.user(), entry.head(), Profile.tail(millis, 0), 1, 0));
    }

    /** In one look at the books, so that no win or member in it is older than an erasure in it. */
    static Batch batch(
            Ask ask,
            Progress from,
            List<CappedWins.Read> reads,
            Books books,
            long fingerprint,
            boolean isOnlyErasures) {
        UserBook users = books.state().users();
        List<Audience> audiences = users.audiences().stream()
                .filter(audience -> audience.fingerprint() == fingerprint)
                .toList();
        List<Members> members = new ArrayList<>();
        long serial = from.serial();
        int page = from.page();
        int room = isOnlyErasures ? 0 : MOST_MEMBERS;
        for (Audience audience : audiences.stream()
                .filter(each -> each.serial() >= from.serial())
                .sorted(Comparator.comparingLong(Audience::serial))
                .toList()) {
            List<Members> pages = users.pagesOf(audience.listInForce());
            page = audience.serial() == serial ? page : 0;
            serial = audience.serial();
            for (; page < pages.size() && room > 0; page++) {
                members.add(pages.get(page));
                room -= pages.get(page).users().length;
            }
            if (page < pages.size()) {
                break;
            }
            serial++;
            page = 0;
        }
        List<Erasure> erasures = isOnlyErasures
                ? users.erasures().after(from.erasures())
                : users.erasures().between(from.erasures(), users.erasures().count());
        var next = new Progress(
                from.epoch(),
                reads.stream().map(CappedWins.Read::nextRow).toList(),
                from.erasures() + erasures.size(),
                serial,
                page,
                reads.stream().map(CappedWins.Read::second).toList());
        var partial = new PartialCaps(
                reads.stream().map(CappedWins.Read::growths).toList(),
                reads.stream()
                        .flatMap(read -> read.partialKeys().stream())
                        .distinct()
                        .sorted()
                        .toList());
        boolean tellsOwners = books.state().timeline().format() >= Format.LIST_OWNERS;
        Map<String, Integer> owners = new HashMap<>();
        var catalog = new Catalog(
                audiences.stream()
                        .map(each ->
                                new Catalog.Item(each.key(), each.listInForce(), each.serial(), each.endsWallMillis()))
                        .toList(),
                partial,
                audiences.stream()
                        .flatMap(each -> Stream.ofNullable(users.live().ofList(each.list())))
                        .map(live -> new Catalog.Live(
                                live.list(),
                                live.ttlMillis(),
                                live.floorMillis(),
                                live.mayLackMembers(books.state().timeline().wallMillis()),
                                tellsOwners
                                        ? owners.computeIfAbsent(live.advertiser(), _ -> owners.size() + 1)
                                        : Catalog.Live.NO_OWNER))
                        .toList());
        List<Batch.Impression> impressions = new ArrayList<>();
        Set<Batch.ErasedEntry> erased = new LinkedHashSet<>();
        reads.stream().flatMap(read -> read.wins().stream()).forEach(win -> {
            Batch.Impression entry = win.impression();
            if (win.isAddition()) {
                memberOf(win, users).ifPresent(impressions::add);
            } else if (!win.isErasedBy(users.erasures())) {
                impressions.add(entry);
            } else if (win.users().size() > 1) { // A store that is fed again may have it under the other ids.
                erased.add(new Batch.ErasedEntry(entry.user(), entry.tail()));
            }
        });
        return new Batch(
                ask.id(),
                "",
                next,
                next.erasures() >= users.erasures().count() && reads.stream().allMatch(CappedWins.Read::reachedEnd),
                books.state().timeline().wallClock().awaitsTime()
                        ? 0
                        : books.state().timeline().wallMillis(),
                fingerprint,
                catalog.digest() == ask.catalogDigest() ? null : catalog,
                erasures,
                impressions,
                members,
                users.copies().areAwaited(),
                List.copyOf(erased),
                LongStream.range(from.erasures(), next.erasures())
                        .mapToObj(users.erasures()::storedWinsUntil)
                        .toList());
    }
}
