package org.tamberlane.books.users;

import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * An audience and its present list.
 *
 * @param key stands for its id in stores and bidders
 * @param serial rises with each list that is set, so stores load lists in this order
 * @param expiresMillis in ledger time, or {@link #NEVER}
 * @param fingerprint of the key under which its ids were hashed
 * @param endsWallMillis when it expires by the books' wall time, which runs on through outages and restores. Zero if never
 * @param hasEnded that time has come. The list is kept until ledger time agrees, since a wall clock may destroy nothing
 * @param version its serial, or a later one if a member has been erased since
 */
public record Audience(
        String id,
        long key,
        long list,
        long serial,
        long uploadedWallMillis,
        long expiresMillis,
        long fingerprint,
        long endsWallMillis,
        boolean hasEnded,
        long version) {
    public static final long NEVER = Long.MAX_VALUE;

    /** The list of an audience that has expired. It has no members. */
    public static final long EXPIRED = 0;

    Audience(String id, long list, long serial, long uploadedWallMillis, long expiresMillis, long fingerprint) {
        this(id, Profile.keyOf(id), list, serial, uploadedWallMillis, expiresMillis, fingerprint, 0, false, serial);
    }

    public long listInForce() {
        return hasEnded ? EXPIRED : list;
    }

    Audience ending(long wallMillis, boolean ended, long newSerial) {
        return new Audience(
                id,
                key,
                list,
                newSerial,
                uploadedWallMillis,
                expiresMillis,
                fingerprint,
                wallMillis,
                ended,
                Math.max(version, newSerial));
    }

    Audience withVersion(long newVersion) {
        return new Audience(
                id,
                key,
                list,
                serial,
                uploadedWallMillis,
                expiresMillis,
                fingerprint,
                endsWallMillis,
                hasEnded,
                newVersion);
    }

    void write(WireWriter out) {
        out.text(id)
                .number(list)
                .number(serial)
                .number(uploadedWallMillis)
                .number(expiresMillis)
                .number(fingerprint);
        out.number(endsWallMillis).flag(hasEnded).number(version);
    }

    static Audience read(WireReader in) {
        var audience = new Audience(in.text(), in.number(), in.amount(), in.amount(), in.amount(), in.number());
        Audience ending = in.more() ? audience.ending(in.amount(), in.flag(), audience.serial) : audience;
        return in.more() ? ending.withVersion(in.amount()) : ending;
    }
}
