package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;

/** Who a request is for, and what the region's store has on them. Nothing is worked out until a campaign asks. */
public final class User {
    /** Every campaign with audiences is filed under this too, so that a request can tell whether it needs a profile. */
    public static final long ANY_AUDIENCE = 0x6A09E667F3BCC908L;

    /** In order of preference. */
    public enum IdKind {
        DEVICE,
        BUYER,
        /** All those of the first source that the request has. */
        EXTENDED,
        /** Those of the source after the one last read. */
        NEXT_EXTENDED,
        /** {@code user.id}, which means nothing at another exchange. */
        EXCHANGES_OWN
    }

    /** Reads the request's ids. */
    public interface Ids {
        /** Empty if it has none. Valid until the next call. */
        List<Text> read(IdKind kind, List<String> eidSources);

        /** Whether a read has passed over any that the request may have. */
        default boolean missedSome() {
            return false;
        }
    }

    /** The region's store, as far as it can be asked without waiting. */
    @FunctionalInterface
    public interface Profiles {
        /** Calls {@link #identify}, unless the ids name nobody. It may take the {@link #nextIds} too, for their audiences. */
        void find(List<Text> ids, boolean ofDevice, User user);
    }

    /** The store's catalog: the audiences that are in force, and the caps that lack wins. */
    public interface Audiences {
        /** False too for one that may lack members. */
        boolean has(long audience);

        /** Zero if the list is not in force. */
        long audienceOf(long list);

        /** Only an addition to a live list can have. */
        default boolean hasExpired(long list, long addedMillis, long booksMillis) {
            return false;
        }

        boolean isPartial(long capKey);

        /** See {@link PartialCaps#knowsOf}. */
        boolean knowsOf(long growth);
    }

    public enum Status {
        NO_ID,
        /** The request would have to wait for the profile. */
        NOT_ASKED,
        /** No profile can be had, or believed. */
        UNAVAILABLE,
        KNOWN
    }

    private static final IdKind[] ID_KINDS = IdKind.values();

    /** An erasure is dated up to 3 s ahead of the books, and a seal's time is up to 2 s old. */
    private static final long MOST_ERASURE_LEAD_MILLIS = 5_000;

    public Profiles profiles = (_, _, user) -> user.identify(0, Status.UNAVAILABLE);

    private final Context context;
    private final KeySet memberships = new KeySet();

    /** A key for each cap that each of this response's earlier bids would count against. */
    private final LongArrayList ofThisResponse = new LongArrayList();

    /** The profiles of the ids' spellings. */
    private final List<byte[]> found = new ArrayList<>();

    /** So many of them, from the first, have the wins that caps count. */
    private int counted;

    private final IntArrayList idOfFound = new IntArrayList();
    private final LongArrayList erasedUntilMillis = new LongArrayList();

    /** For each, the time up to which only another spelling's erasure covers it. */
    private final LongArrayList hiddenUntilMillis = new LongArrayList();

    /** The hashes of the ids after the first. */
    private final LongArrayList otherHashes = new LongArrayList();

    private final LongArrayList tails = new LongArrayList();

    /** The place in the order of preference that is read next. */
    private int choice;

    private IdKind kind = IdKind.DEVICE;
    private boolean lacksSomeIds;
    private boolean canBeCounted;
    private @Nullable Ids ids;
    private boolean resolved;
    private boolean mayBeErased;
    private boolean hasPartialCaps;
    private Status status = Status.NO_ID;
    private long hash;
    private long profileMillis;
    private int entries;
    private @Nullable Audiences audiences;

    User(Context context) {
        this.context = context;
    }

    @SuppressWarnings("ReferenceEquality")
    public void setIds(Ids ofRequest) {
        if (ids != ofRequest) { // Storing a reference costs a collector's barrier.
            ids = ofRequest;
        }
    }

    public void identify(long newHash, Status newStatus) {
        hash = newHash;
        status = newStatus;
    }

    /** Has wins filed under a further id too. No cap lets a user with more than {@code most} of them pass. */
    public void identifyAlso(long other, int most) {
        if (other != hash && !otherHashes.contains(other)) {
            otherHashes.add(other);
            canBeCounted = otherHashes.size() <= most;
        }
    }

    /**
     * @param inForce null if they can't be told
     * @param booksMillis the ledger's time as the store has it, or zero
     * @param mayLackErasures then the lists still block, but no campaign may target them
     * @param somePartial whether the catalog names any cap that lacks wins
     */
    public void setSeal(@Nullable Audiences inForce, long booksMillis, boolean mayLackErasures, boolean somePartial) {
        hasPartialCaps = somePartial;
        mayBeErased = mayLackErasures;
        profileMillis = booksMillis;
        audiences = inForce;
    }

    /** The request's ids of the next kind that it has, or none. Valid until the next call. */
    public List<Text> nextIds() {
        List<String> sources = context.terms.eidSources();
        int lastExtended = IdKind.EXTENDED.ordinal() + Math.max(0, sources.size() - 1);
        while (ids != null && choice <= lastExtended + (context.terms.userIdScope() == 0 ? 0 : 1)) {
            kind = choice > lastExtended
                    ? IdKind.EXCHANGES_OWN
                    : ID_KINDS[Math.min(choice, IdKind.NEXT_EXTENDED.ordinal())];
            choice++;
            List<Text> read = ids.read(kind, sources);
            if (!read.isEmpty()) {
                return read;
            }
        }
        return List.of();
    }

    public boolean missedIds() {
        return ids != null && ids.missedSome();
    }

    /** Whether the ids last read are a device's. */
    public boolean readDevice() {
        return kind == IdKind.DEVICE;
    }

    /** The key of the exchange to which alone the ids last read belong, or 0. */
    public long scopeOfIds() {
        return kind == IdKind.EXCHANGES_OWN ? context.terms.userIdScope() : 0;
    }

    /** Says that the store was not asked for all of the request's ids, so that the user may be in further audiences. */
    public void lackSomeIds() {
        lacksSomeIds = true;
    }

    /**
     * @param id the place of the id that it is a spelling of
     * @param isCounted whether caps count its wins, which holds for the first choice of id, whose profiles come first
     */
    public void addProfile(int id, boolean isCounted, byte[] profile) {
        if (profile.length > 0) {
            found.add(profile);
            counted += isCounted ? 1 : 0;
            idOfFound.add(id);
            erasedUntilMillis.add(erasedMillis(profile));
        }
    }

    public Status status() {
        if (!resolved) {
            resolved = true;
            resolve();
        }
        return status;
    }

    /** Zero if there is no usable id. */
    public long hash() {
        return status() == Status.NO_ID ? 0 : hash;
    }

    /** Zero past the last. */
    public long otherHash(int place) {
        return place < otherHashes.size() ? otherHashes.getLong(place) : 0;
    }

    /** The keys of the audiences that have this user, or {@link #ANY_AUDIENCE} while the store has not been asked. */
    public KeySet memberships() {
        var _ = status();
        return memberships;
    }

    /** Whether an audience's absence from the {@link #memberships} can be relied on. */
    public boolean shows(long audience) {
        return showsAudiences()
                && !lacksSomeIds
                && Objects.requireNonNull(audiences).has(audience);
    }

    public boolean mayBeTargeted() {
        return showsAudiences() && !mayBeErased;
    }

    /** Whether older wins under a cap's key may still be on their way to the store. */
    public boolean mayLackWins(long capKey) {
        return hasPartialCaps && (audiences == null || audiences.isPartial(capKey));
    }

    /** Whether {@link #mayLackWins} allows for this growth of a cap. */
    public boolean allowsFor(long growth) {
        return audiences != null && audiences.knowsOf(growth);
    }

    private boolean showsAudiences() {
        return status() == Status.KNOWN && audiences != null;
    }

    /** For the funnel, after the auctions: has the campaigns match that only a missing profile may have kept out. */
    public void supposeMember() {
        if (resolved && status != Status.NO_ID && !showsAudiences()) {
            memberships.add(ANY_AUDIENCE);
        }
    }

    /** The time by which the profile's wins have their age. It is the ledger's, so that no bidder's clock lifts a cap. */
    public long profileMillis(long ownMillis) {
        return profileMillis == 0 ? ownMillis : profileMillis;
    }

    /** The wins under a cap's key after a time, and this response's bids. If some may be missing, it is more than any cap. */
    public int impressions(long key, long afterMillis) {
        if (!canBeCounted) {
            return Profile.MOST_ENTRIES;
        }
        tails.clear();
        for (int i = 0; i < counted; i++) {
            byte[] profile = found.get(i);
            long fromMillis = Math.max(afterMillis, hiddenUntilMillis.getLong(i));
            for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
                long head = Profile.headAt(profile, at);
                if (Profile.key(head) == key && millisAt(profile, at) > fromMillis) {
                    if (Profile.followsDroppedWins(head)) {
                        return Profile.MOST_ENTRIES;
                    }
                    tails.add(Profile.tailAt(profile, at));
                }
            }
        }
        int count = tails.size();
        if (counted > 1) { // One win may be in several.
            LongArrays.quickSort(tails.elements(), 0, count);
            for (int i = 1; i < tails.size(); i++) {
                count -= tails.getLong(i) == tails.getLong(i - 1) ? 1 : 0;
            }
        }
        for (int i = 0; i < ofThisResponse.size(); i++) {
            count += ofThisResponse.getLong(i) == key ? 1 : 0;
        }
        return count;
    }

    public void countBid(long key) {
        ofThisResponse.add(key);
    }

    /** Of the profile, if one has been read. */
    public int entries() {
        return resolved ? entries : 0;
    }

    void forget() {
        resolved = false;
    }

    /** Becomes the user of an earlier request, whose profiles the source now supplies. */
    public void recall(Consumer<User> source) {
        resolved = true;
        clear();
        source.accept(this);
        readMemberships();
    }

    private void clear() {
        status = Status.NO_ID;
        setSeal(null, 0, false, false);
        found.clear();
        counted = 0;
        lacksSomeIds = false;
        idOfFound.clear();
        erasedUntilMillis.clear();
        hiddenUntilMillis.clear();
        otherHashes.clear();
        canBeCounted = true;
        entries = 0;
        memberships.clear();
        ofThisResponse.clear();
    }

    private void resolve() {
        clear();
        choice = 0;
        while (status == Status.NO_ID) {
            List<Text> read = nextIds();
            if (read.isEmpty() || !context.allowsPersonalData()) {
                break;
            }
            profiles.find(read, readDevice(), this);
        }
        readMemberships();
    }

    private void readMemberships() {
        if (status == Status.NOT_ASKED) {
            memberships.add(ANY_AUDIENCE);
        } else if (status == Status.KNOWN && !readProfiles()) {
            status = Status.UNAVAILABLE;
            memberships.clear();
        }
    }

    /** False if they can't be believed. */
    private boolean readProfiles() {
        for (int i = 0; i < found.size(); i++) {
            byte[] profile = found.get(i);
            long hiddenMillis = hiddenMillis(i);
            hiddenUntilMillis.add(hiddenMillis);
            entries += profile.length / Profile.ENTRY_BYTES;
            // An erasure from a false date would hide later wins too.
            if (profile.length >= Profile.MOST_ENTRIES * Profile.ENTRY_BYTES
                    || hiddenMillis > profileMillis + MOST_ERASURE_LEAD_MILLIS) {
                return false;
            }
            for (int at = 0; audiences != null && at < profile.length; at += Profile.ENTRY_BYTES) {
                long head = Profile.headAt(profile, at);
                if (millisAt(profile, at) > hiddenMillis
                        && !audiences.hasExpired(head, millisAt(profile, at), profileMillis)) {
                    memberships.add(audiences.audienceOf(head));
                }
            }
        }
        return true;
    }

    private long hiddenMillis(int place) {
        long latest = erasedMillisOf(idOfFound.getInt(place));
        return latest > erasedUntilMillis.getLong(place) ? latest : -1;
    }

    /** The latest of that id's spellings, or -1. */
    private long erasedMillisOf(int id) {
        long latest = -1;
        for (int i = 0; i < found.size(); i++) {
            if (idOfFound.getInt(i) == id) {
                latest = Math.max(latest, erasedUntilMillis.getLong(i));
            }
        }
        return latest;
    }

    /** Or -1. */
    private static long erasedMillis(byte[] profile) {
        long millis = -1;
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            if (Profile.headAt(profile, at) == Profile.ERASED) {
                millis = Math.max(millis, millisAt(profile, at));
            }
        }
        return millis;
    }

    private static long millisAt(byte[] profile, int at) {
        return Profile.wallMillis(Profile.tailAt(profile, at));
    }
}
