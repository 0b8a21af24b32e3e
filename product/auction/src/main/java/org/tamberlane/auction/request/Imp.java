package org.tamberlane.auction.request;

import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.Conversion;

/** One impression on offer. */
public final class Imp {
    public static final long ONE_IN_MILLIONTHS = 1_000_000;

    /** A smaller time is in seconds: as milliseconds it would lie before 1974. */
    private static final long LEAST_EPOCH_MILLIS = 100_000_000_000L;

    public final Text id = new Text();
    public final BannerSlot banner = new BannerSlot();
    public final MediaSlot video = new MediaSlot();
    public final MediaSlot audio = new MediaSlot();
    public final NativeSlot nativeSlot = new NativeSlot();
    public final Floor floor = new Floor();

    /** What its {@code ext} adds to {@link #floor}, and which no floor by duration replaces. */
    public final Floor extFloor = new Floor();

    public final BillingIds billingIds = new BillingIds();

    /** Keys of {@link Kind#CRID}, from {@code ext.excluded_creatives}. */
    public final KeySet excludedCreatives = new KeySet();

    public boolean secure;

    /** False if one of its restrictions can't be evaluated. */
    public boolean understood;

    public final Marketplace marketplace = new Marketplace();
    public final Quantity quantity = new Quantity();
    public int expirySeconds;
    private long displayWallMillis;

    public void clear() {
        id.clear();
        banner.withdraw();
        video.withdraw();
        audio.withdraw();
        nativeSlot.withdraw();
        floor.clear();
        marketplace.clear();
        extFloor.clear();
        billingIds.clear();
        excludedCreatives.clear();
        secure = false;
        expirySeconds = 0;
        displayWallMillis = 0;
        quantity.clear();
    }

    /** Takes epoch milliseconds or seconds, and keeps the latest. */
    public void addDisplayTime(long time) {
        displayWallMillis = Math.max(displayWallMillis, time < LEAST_EPOCH_MILLIS ? Math.max(0, time) * 1000 : time);
    }

    /** Brings its floors into dollars, and withdraws each format whose own floor can't be. */
    void convertFloors(Conversion conversion) {
        int currency = floor.convertWith(extFloor, conversion);
        banner.convertFloors(conversion, currency);
        video.convertFloors(conversion, currency);
        audio.convertFloors(conversion, currency);
        nativeSlot.convertFloors(conversion, currency);
        marketplace.convertFloors(conversion);
    }

    /** In the order in which Prebid Server's stock adapter looks, which then gives every bid that format's label. */
    void keepFirstFormat() {
        if (banner.present) {
            video.withdraw();
        }
        if (banner.present || video.present) {
            nativeSlot.withdraw();
        }
        if (banner.present || video.present || nativeSlot.present) {
            audio.withdraw();
        }
    }

    public boolean offersAnyFormat() {
        return banner.offered || video.offered || audio.offered || nativeSlot.offered;
    }

    /** How long after now the exchange expects to bill, by {@code exp} or by the time of display. */
    public int billingDelaySeconds(long wallMillis) {
        return Math.clamp(Math.ceilDiv(displayWallMillis - wallMillis, 1000), expirySeconds, Integer.MAX_VALUE);
    }

    /** How many formats, native assets and duration floors it has. */
    public int listedObjects() {
        return (banner.offered ? banner.formats.size() : 0)
                + (nativeSlot.offered ? nativeSlot.assets.size() : 0)
                + (video.offered ? video.floor.rangeCount() : 0)
                + (audio.offered ? audio.floor.rangeCount() : 0);
    }

    /** The last moment at which the ad may be shown, as far as the imp says. */
    public long latestShowingMillis(long wallMillis) {
        return Math.max(displayWallMillis, wallMillis + 1000L * expirySeconds);
    }

    /** The largest multiplier that it states for a creative of this length, or 0. */
    long statedMillionths(int durationSeconds) {
        long bySlot = durationSeconds == 0
                ? Math.max(banner.statedMillionths(0), nativeSlot.statedMillionths(0))
                : Math.max(video.statedMillionths(durationSeconds), audio.statedMillionths(durationSeconds));
        return Math.max(quantity.millionths(durationSeconds), bySlot);
    }
}
