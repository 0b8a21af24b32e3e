package org.tamberlane.books.users;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What is known of users and can't be worked out from the win log: audiences, uploaded lists, and erasures. */
public final class UserBook {
    public static final int MOST_AUDIENCES = 10_000;

    /** Of all lists together, those still being uploaded included. Each takes 8 bytes of heap, and of every snapshot. */
    public static final long MOST_MEMBERS = 60_000_000;

    /** Far longer than a node waits for one commit. */
    private static final long IDLE_UPLOAD_MILLIS = 60_000;

    /** Far more often than the time of one epoch is ever taken back. */
    private static final int MOST_TURNS = 1_024;

    private static final Tag<List<ProvisionalEnds.Item>> PROVISIONAL_ENDS =
            Tag.ofList(1, ProvisionalEnds.Item::write, ProvisionalEnds.Item::read);
    private static final Tag<Long> ERASURES_BEFORE_RESTORE = Tag.ofLong(2);
    private static final Tag<Long> SERIAL_BEFORE_RESTORE = Tag.ofLong(3);
    private static final Tag<Long> LOST_EPOCH = Tag.ofLong(4);

    private final NavigableMap<String, Audience> audiences = new TreeMap<>();
    private final Map<Long, NavigableMap<Integer, Part>> pagesByList = new TreeMap<>();

    /** The lists that no audience has yet, with the ledger time of their last page. */
    private final Map<Long, Long> uploads = new TreeMap<>();

    private final Erasures erasures = new Erasures();
    private final LiveLists live = new LiveLists();
    private final ErasureCopies copies = new ErasureCopies();
    private final UserKeyVotes keyVotes = new UserKeyVotes();
    private final ProvisionalEnds provisionalEnds = new ProvisionalEnds();
    private long timesTakenBack;
    private long turnLedgerMillis;
    private long serial;
    private long members;

    /** No list of the restored backup has a later serial. */
    private long serialBeforeRestore;

    /** Of the books whose last erasures a restore lost. */
    private long lostEpoch;

    /** No audience expires before this. */
    private long nextExpiryMillis;

    private static final class Part extends Page {
        Members members;

        Part(Members members) {
            this.members = members;
        }

        @Override
        protected void write(WireWriter out) {
            Members.write(out, members);
        }
    }

    /** What does not fit is left undone, and its writer sees that by reading. */
    public Result apply(UserCommand command, long ledgerMillis) {
        switch (command) {
            case UserCommand.AddMembers(Members page) -> upload(page, ledgerMillis);
            case UserCommand.SetAudience set -> set(set, ledgerMillis);
            case UserCommand.RemoveAudience(String id, long list, var _) -> {
                Audience audience = audiences.get(id);
                if (audience != null && audience.list() == list) {
                    audiences.remove(id);
                    drop(list);
                }
            }
            case UserCommand.Erase erase -> {
                for (Erasure erasure : erase.erasures()) {
                    if (erasures.isNews(erasure)) {
                        erase(erasure, Erasures.Reach.byDateOf(erasure), 0);
                    }
                }
            }
            case UserCommand.ErasuresCopied copied -> copies.note(copied);
            case UserCommand.SetLiveAudience _, UserCommand.AddToAudience _ ->
                throw new IllegalArgumentException(command.type() + " needs the wall time");
        }
        return Result.DONE;
    }

    /**
     * From format 9. A user's erasures have rising dates, so one that is handed in is known unless its date is the latest.
     *
     * @param latestMillis no erasure that is handed in can have been meant for a later bid, though it may have a false date
     * @param mark as in {@link Erasures#markOf}
     */
    public void erase(UserCommand.Erase erase, long latestMillis, long mark) {
        for (Erasure erasure : erase.erasures()) {
            if (erase.bidsUntilMillis() != 0) {
                erase(erasure, new Erasures.Reach(erase.bidsUntilMillis(), true), mark);
            } else if (!erasures.covers(erasure.user(), erasure.wallMillis())) {
                erase(erasure, new Erasures.Reach(Math.min(erasure.wallMillis(), latestMillis), false), mark);
            }
        }
    }

    /** Returns false if the id is an uploaded list's or another advertiser's, or there is no room. */
    public boolean setLive(UserCommand.SetLiveAudience set, long wallMillis) {
        Audience stored = audiences.get(set.id());
        LiveList list = stored == null ? null : live.ofList(stored.list());
        if (stored == null
                ? audiences.size() >= MOST_AUDIENCES
                : list == null || !list.advertiser().equals(set.advertiser())) {
            return false;
        }
        if (stored != null && list != null && stored.fingerprint() == set.fingerprint()) {
            raiseVersion(set.id());
        } else {
            put(new Audience(set.id(), set.list(), ++serial, wallMillis, Audience.NEVER, set.fingerprint()));
            list = live.put(new LiveList(set.list(), set.advertiser(), LiveList.pixelOf(set.advertiser(), set.id())));
        }
        list.setTtl(set.ttlMillis(), wallMillis);
        return true;
    }

    /** Returns the addition's date, which follows the user's erasures. A later erasure is dated no earlier. */
    public long add(LiveList list, long user, long wallMillis) {
        long millis = Math.max(wallMillis, erasures.dateOf(user) + 1);
        live.add(list, user, millis);
        return millis;
    }

    public LiveLists live() {
        return live;
    }

    /** Empty if there is no such audience, or its list was uploaded. */
    public Optional<LiveList> liveListOf(String id) {
        return audience(id).map(audience -> live.ofList(audience.list()));
    }

    /** Lets go of expired lists, and of uploads that were given up. */
    public void expire(long ledgerMillis) {
        new TreeMap<>(uploads).forEach((list, lastMillis) -> {
            if (ledgerMillis - lastMillis > IDLE_UPLOAD_MILLIS) {
                drop(list);
            }
        });
        if (ledgerMillis < nextExpiryMillis) {
            return;
        }
        nextExpiryMillis = Audience.NEVER;
        for (Audience each : List.copyOf(audiences.values())) {
            if (each.expiresMillis() > ledgerMillis) {
                nextExpiryMillis = Math.min(nextExpiryMillis, each.expiresMillis());
            } else if (each.list() != Audience.EXPIRED) {
                put(new Audience(
                        each.id(),
                        Audience.EXPIRED,
                        ++serial,
                        each.uploadedWallMillis(),
                        each.expiresMillis(),
                        each.fingerprint()));
            }
        }
    }

    /**
     * Takes lists out of force by wall time, or has stores load them again if that has gone back.
     *
     * @param leadMillis of wall time over ledger time
     */
    public void followWallTime(long wallMillis, long leadMillis) {
        audiences.replaceAll((_, each) -> {
            if (each.expiresMillis() == Audience.NEVER || each.list() == Audience.EXPIRED || wallMillis == 0) {
                return each;
            }
            long endsMillis = each.endsWallMillis() != 0 && !provisionalEnds.has(each.list())
                    ? each.endsWallMillis()
                    : each.expiresMillis() + leadMillis;
            boolean hasEnded = wallMillis >= endsMillis;
            return endsMillis == each.endsWallMillis() && hasEnded == each.hasEnded()
                    ? each
                    : each.ending(endsMillis, hasEnded, each.hasEnded() ? ++serial : each.serial());
        });
    }

    /** A store's progress holds only within one epoch of the books and under one key, since lists of another key leave it. */
    public long storeEpoch(long booksEpoch, long fingerprint) {
        return (booksEpoch ^ fingerprint) + timesTakenBack;
    }

    /**
     * Whether a profiles node's report may end the wait for its region. A folder that was made after the restore lacks the lost
     * erasures, which matters for as long as a list of the backup is left.
     *
     * @param storeEpochs all that its folder has followed
     */
    public boolean believesCopy(List<Long> storeEpochs, long fingerprint) {
        return storeEpochs.stream()
                        .map(epoch -> epoch - (lostEpoch ^ fingerprint))
                        .anyMatch(turns -> turns >= 0 && turns < MOST_TURNS)
                || !hasRestoredList();
    }

    private boolean hasRestoredList() {
        return audiences.values().stream()
                .anyMatch(each -> each.serial() <= serialBeforeRestore && each.list() != Audience.EXPIRED);
    }

    /** Stores may have swept live counts on the false date, so each must be fed from the start. */
    public void afterTimeWentBack(long ledgerMillis) {
        timesTakenBack++;
        turnLedgerMillis = ledgerMillis;
        erasures.turnAfter(erasures.count());
    }

    /** When this shard's wall time was last taken back, or zero. */
    public long turnLedgerMillis() {
        return turnLedgerMillis;
    }

    /** What formats 8 and 9 add. */
    public void writeAdded(WireWriter out) {
        copies.write(out);
        keyVotes.write(out);
        out.number(timesTakenBack).number(turnLedgerMillis).number(erasures.countBeforeTurn());
        out.tagged(PROVISIONAL_ENDS, provisionalEnds.items())
                .tagged(ERASURES_BEFORE_RESTORE, erasures.countBeforeRestore())
                .tagged(SERIAL_BEFORE_RESTORE, serialBeforeRestore)
                .tagged(LOST_EPOCH, lostEpoch);
    }

    public void readAdded(WireReader in) {
        copies.read(in);
        keyVotes.read(in);
        timesTakenBack = in.amount();
        turnLedgerMillis = in.amount();
        erasures.turnAfter(in.amount());
        provisionalEnds.set(in.tagged(PROVISIONAL_ENDS));
        erasures.restoreAfter(in.tagged(ERASURES_BEFORE_RESTORE));
        serialBeforeRestore = in.tagged(SERIAL_BEFORE_RESTORE);
        lostEpoch = in.tagged(LOST_EPOCH);
    }

    /** By id. */
    public List<Audience> audiences() {
        return List.copyOf(audiences.values());
    }

    public Optional<Audience> audience(String id) {
        return Optional.ofNullable(audiences.get(id));
    }

    /** Or {@link CampaignWrite#ABSENT}. */
    public long versionOf(String id) {
        return audience(id).map(Audience::version).orElse(CampaignWrite.ABSENT);
    }

    /** Its serial stays, so no store loads it again. */
    public void raiseVersion(String id) {
        audiences.computeIfPresent(id, (_, audience) -> audience.withVersion(++serial));
    }

    /** The uploaded ones that have any of these users. Live ones have no pages, and cost it nothing. */
    public List<Audience> audiencesListing(List<Long> users) {
        Set<Long> lists = new HashSet<>();
        pagesByList.forEach((list, parts) -> {
            for (Part part : parts.values()) {
                for (long user : users) {
                    if (has(part.members.users(), user)) {
                        lists.add(list);
                    }
                }
            }
        });
        return lists.isEmpty()
                ? List.of()
                : audiences.values().stream()
                        .filter(audience -> lists.contains(audience.list()))
                        .toList();
    }

    /** Whether all its pages have come, and there is room for its audience, which is not a live one. */
    public boolean canTake(UserCommand.SetAudience set) {
        return uploads.containsKey(set.list())
                && liveListOf(set.id()).isEmpty()
                && partsOf(set.list()).size() == set.pages()
                && (audiences.size() < MOST_AUDIENCES || audiences.containsKey(set.id()));
    }

    /** Whether the audience has these very members already, and neither list ends. */
    public boolean changesNothing(UserCommand.SetAudience set) {
        Audience stored = audiences.get(set.id());
        if (stored == null
                || stored.expiresMillis() != Audience.NEVER
                || set.ttlMillis() != 0
                || stored.fingerprint() != set.fingerprint()) {
            return false;
        }
        List<Members> before = pagesOf(stored.list());
        List<Members> after = pagesOf(set.list());
        return before.size() == after.size()
                && IntStream.range(0, after.size())
                        .allMatch(i -> Arrays.equals(
                                before.get(i).users(), after.get(i).users()));
    }

    /** Drops a list, unless an audience has it. */
    public void abandon(long list) {
        if (uploads.containsKey(list)) {
            drop(list);
        }
    }

    /** @param leastVersion past all that the lost books may have given */
    public void afterRestore(long leastVersion) {
        serial = Math.max(serial, leastVersion);
        copies.afterRestore();
    }

    /** What a restore does first from format 9. */
    public void loseBooksOf(long booksEpoch) {
        // A backup that still awaited copies lacks the erasures of the books before it.
        if (!copies.areAwaited() || !hasRestoredList()) {
            lostEpoch = booksEpoch;
        }
        serialBeforeRestore = serial;
        erasures.restoreAfter(erasures.count());
        provisionalEnds.set(List.of());
    }

    public ProvisionalEnds provisionalEnds() {
        return provisionalEnds;
    }

    public ErasureCopies copies() {
        return copies;
    }

    public UserKeyVotes keyVotes() {
        return keyVotes;
    }

    public long members() {
        return members;
    }

    public List<Members> pagesOf(long list) {
        return partsOf(list).stream().map(part -> part.members).toList();
    }

    public long membersOf(long list) {
        return partsOf(list).stream()
                .mapToLong(part -> part.members.users().length)
                .sum();
    }

    public Erasures erasures() {
        return erasures;
    }

    public void write(WireWriter header, List<Page> pages) {
        header.number(serial).records(audiences.values(), (out, audience) -> audience.write(out));
        header.list(
                uploads.entrySet(), (out, upload) -> out.number(upload.getKey()).number(upload.getValue()));
        int before = pages.size();
        pagesByList.values().forEach(list -> pages.addAll(list.values()));
        header.number(pages.size() - before).number(erasures.addPagesTo(pages));
    }

    public void read(WireReader header, SnapshotReader snapshot, boolean keepPages) throws IOException {
        serial = header.amount();
        header.records(Audience::read).forEach(audience -> audiences.put(audience.id(), audience));
        for (int left = header.index(); left > 0; left--) {
            uploads.put(header.number(), header.amount());
        }
        for (int left = header.index(); left > 0; left--) {
            Members page = Members.read(snapshot.next());
            if (keepPages) {
                add(page);
            }
        }
        for (int left = header.index(); left > 0; left--) {
            erasures.readPage(snapshot.next());
        }
    }

    private void upload(Members page, long ledgerMillis) {
        boolean isSet = pagesByList.containsKey(page.list()) && !uploads.containsKey(page.list());
        if (!isSet && members + page.users().length <= MOST_MEMBERS) {
            uploads.put(page.list(), ledgerMillis);
            add(page.keeping(user -> !erasures.covers(user, page.wallMillis())));
        }
    }

    private void add(Members page) {
        if (pagesByList.computeIfAbsent(page.list(), _ -> new TreeMap<>()).putIfAbsent(page.page(), new Part(page))
                == null) {
            members += page.users().length;
        }
    }

    private void set(UserCommand.SetAudience set, long ledgerMillis) {
        if (!canTake(set)) {
            abandon(set.list());
            return;
        }
        uploads.remove(set.list());
        List<Members> pages = pagesOf(set.list());
        long expiresMillis = set.ttlMillis() == 0 ? Audience.NEVER : ledgerMillis + set.ttlMillis();
        nextExpiryMillis = Math.min(nextExpiryMillis, expiresMillis);
        put(new Audience(
                set.id(), set.list(), ++serial, pages.getFirst().wallMillis(), expiresMillis, set.fingerprint()));
    }

    private void put(Audience audience) {
        Audience replaced = audiences.put(audience.id(), audience);
        if (replaced != null) {
            drop(replaced.list());
        }
    }

    private void drop(long list) {
        members -= membersOf(list);
        pagesByList.remove(list);
        live.drop(list);
        uploads.remove(list);
    }

    private void erase(Erasure erasure, Erasures.Reach reach, long mark) {
        long user = erasure.user();
        erasures.add(erasure, reach, mark);
        live.erase(user, erasure.wallMillis());
        for (Map<Integer, Part> list : pagesByList.values()) {
            for (Part part : list.values()) {
                if (part.members.wallMillis() <= erasure.wallMillis() && has(part.members.users(), user)) {
                    part.beforeChange();
                    part.members = part.members.keeping(other -> other != user);
                    members--;
                }
            }
        }
    }

    /** The ends rule out all but one page of a list, in two cache misses. */
    private static boolean has(long[] sorted, long user) {
        return sorted.length > 0
                && sorted[0] <= user
                && user <= sorted[sorted.length - 1]
                && Arrays.binarySearch(sorted, user) >= 0;
    }

    private Collection<Part> partsOf(long list) {
        return pagesByList.getOrDefault(list, Collections.emptyNavigableMap()).values();
    }
}
