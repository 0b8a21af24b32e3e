package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Profile;

/** Who a request is for, and what the region's store has on them. Nothing is worked out until a campaign asks. */
public final class User {
    /** Every campaign with audiences is filed under this too, so that a request can tell whether it needs a profile. */
    public static final long ANY_AUDIENCE = 0x6A09E667F3BCC908L;

    /** In order of preference. */
    public enum IdKind {
        DEVICE,
        BUYER,
        EXTENDED
    }

    /** Reads the request's ids. */
    public interface Ids {
        /** Empty if it has none. Valid until the next call. */
        Text read(IdKind kind, List<String> eidSources);
    }

    /** The region's store, as far as it can be asked without waiting. */
    @FunctionalInterface
    public interface Profiles {
        /** Calls {@link #identify}, unless the id names nobody. */
        void find(Text id, boolean ofDevice, User user);
    }

    /** The audiences that are in force. */
    public interface Audiences {
        boolean has(long audience);

        /** Zero if the list is not in force. */
        long audienceOf(long list);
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
    private static final byte[] NO_ENTRIES = {};

    public Profiles profiles = (_, _, user) -> user.identify(0, Status.UNAVAILABLE);

    private final Context context;
    private final KeySet memberships = new KeySet();

    /** A key for each cap that each of this response's earlier bids would count against. */
    private final LongArrayList ofThisResponse = new LongArrayList();

    private @Nullable Ids ids;
    private boolean resolved;
    private Status status = Status.NO_ID;
    private long hash;
    private long profileMillis;
    private byte[] profile = NO_ENTRIES;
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

    /**
     * @param inForce null if they can't be told
     * @param booksMillis the ledger's time as the store has it, or zero
     */
    public void setProfile(byte[] entries, @Nullable Audiences inForce, long booksMillis) {
        profileMillis = booksMillis;
        profile = entries;
        audiences = inForce;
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

    /** The keys of the audiences that have this user, or {@link #ANY_AUDIENCE} while the store has not been asked. */
    public KeySet memberships() {
        var _ = status();
        return memberships;
    }

    /** Whether an audience's absence from the {@link #memberships} can be relied on. */
    public boolean shows(long audience) {
        return showsAudiences() && Objects.requireNonNull(audiences).has(audience);
    }

    public boolean showsAudiences() {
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

    /** The wins under a cap's key after a time, and this response's bids. */
    public int impressions(long key, long afterMillis) {
        int count = 0;
        for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
            if (Profile.key(Profile.headAt(profile, at)) == key
                    && Profile.wallMillis(Profile.tailAt(profile, at)) > afterMillis) {
                count++;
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
        return resolved ? profile.length / Profile.ENTRY_BYTES : 0;
    }

    void forget() {
        resolved = false;
    }

    private void resolve() {
        status = Status.NO_ID;
        setProfile(NO_ENTRIES, null, 0);
        memberships.clear();
        ofThisResponse.clear();
        for (int kind = 0; ids != null && kind < ID_KINDS.length && status == Status.NO_ID; kind++) {
            Text id = ids.read(ID_KINDS[kind], context.terms.eidSources());
            if (!id.isEmpty() && context.allowsPersonalData()) {
                profiles.find(id, ID_KINDS[kind] == IdKind.DEVICE, this);
            }
        }
        if (entries() >= Profile.MOST_ENTRIES) {
            status = Status.UNAVAILABLE;
        } else if (status == Status.NOT_ASKED) {
            memberships.add(ANY_AUDIENCE);
        }
        for (int at = 0;
                status == Status.KNOWN && audiences != null && at < profile.length;
                at += Profile.ENTRY_BYTES) {
            memberships.add(audiences.audienceOf(Profile.headAt(profile, at)));
        }
    }
}
