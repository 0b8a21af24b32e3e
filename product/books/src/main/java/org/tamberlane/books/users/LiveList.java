package org.tamberlane.books.users;

import java.util.function.LongConsumer;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What the books keep of a live audience. Its members are rows of the win log. */
public final class LiveList extends Page {
    private final long list;
    private final String advertiser;
    private final long pixel;
    private final MemberSample sample = new MemberSample();
    private long ttlMillis;

    /** Additions up to this date have expired under an earlier, shorter time, and stores may have dropped them. */
    private long floorMillis;

    /** When the books last refused a pixel, or heard that a bidder had lost one, or zero. */
    private long refusedMillis;

    /** The wall time to which the books were last taken back, or zero. */
    private long turnMillis;

    private long additions;
    private long pixelDay;
    private long pixelsOfDay;

    LiveList(long list, String advertiser, long pixel) {
        this.list = list;
        this.advertiser = advertiser;
        this.pixel = pixel;
    }

    /** It outlasts the audience, so that one which is made again needs no new pixel, and it never serves another advertiser. */
    static long pixelOf(String advertiser, String id) {
        return Profile.keyOf(advertiser + "/" + id);
    }

    public long list() {
        return list;
    }

    public String advertiser() {
        return advertiser;
    }

    public long pixel() {
        return pixel;
    }

    public long ttlMillis() {
        return ttlMillis;
    }

    public long floorMillis() {
        return floorMillis;
    }

    /** Since it was made, with renewals. */
    public long additions() {
        return additions;
    }

    /** Exact up to {@link MemberSample#MOST}, and an estimate beyond. */
    public long members(long wallMillis) {
        return sample.estimate(expiredUntil(wallMillis));
    }

    /** Whether a user whose pixel was refused or lost would still be a member. */
    public boolean mayLackMembers(long wallMillis) {
        return refusedMillis > expiredUntil(wallMillis);
    }

    /** The date that counts for a row from before the time was taken back, whose own may be false. */
    public long dateBeforeTurn(long millis) {
        return turnMillis == 0 ? millis : Math.min(millis, turnMillis);
    }

    /** Also accepts the loss of the pixels that were refused. */
    void setTtl(long newMillis, long wallMillis) {
        beforeChange();
        floorMillis = ttlMillis == 0 ? 0 : expiredUntil(wallMillis);
        ttlMillis = newMillis;
        refusedMillis = 0;
    }

    /** Returns whether its sample took the user. */
    boolean add(long user, long millis) {
        beforeChange();
        additions++;
        boolean isSampled = sample.takes(user);
        if (isSampled) {
            sample.add(user, millis);
        }
        return isSampled;
    }

    void forEachSampled(LongConsumer visitor) {
        sample.forEachUser(visitor);
    }

    long pixelsOn(long day) {
        return day == pixelDay ? pixelsOfDay : 0;
    }

    void countPixel(long day) {
        beforeChange();
        pixelsOfDay = pixelsOn(day) + 1;
        pixelDay = day;
    }

    public void noteRefusal(long wallMillis) {
        beforeChange();
        refusedMillis = wallMillis;
    }

    void erase(long user, long untilMillis) {
        if (sample.has(user)) {
            beforeChange();
            sample.erase(user, untilMillis);
        }
    }

    void expire(long reachedMillis, long wallMillis) {
        if (sample.isDue(expiredUntil(reachedMillis))) {
            beforeChange();
            sample.expire(expiredUntil(reachedMillis), wallMillis);
        }
    }

    void afterTimeWentBack(long wallMillis) {
        beforeChange();
        turnMillis = wallMillis;
        floorMillis = Math.clamp(wallMillis - ttlMillis, 0, floorMillis);
        refusedMillis = Math.min(refusedMillis, wallMillis);
        sample.dateNoLaterThan(wallMillis);
    }

    private long expiredUntil(long wallMillis) {
        return Math.max(floorMillis, wallMillis - ttlMillis);
    }

    @Override
    protected void write(WireWriter out) {
        out.number(list).text(advertiser).number(pixel).number(ttlMillis).number(floorMillis);
        out.number(refusedMillis)
                .number(turnMillis)
                .number(additions)
                .number(pixelDay)
                .number(pixelsOfDay);
        sample.write(out);
    }

    static LiveList read(WireReader in) {
        var live = new LiveList(in.number(), in.text(), in.number());
        live.ttlMillis = in.amount();
        live.floorMillis = in.amount();
        live.refusedMillis = in.amount();
        live.turnMillis = in.amount();
        live.additions = in.amount();
        live.pixelDay = in.amount();
        live.pixelsOfDay = in.amount();
        live.sample.read(in);
        return live;
    }
}
