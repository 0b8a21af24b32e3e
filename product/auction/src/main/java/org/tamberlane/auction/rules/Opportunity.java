package org.tamberlane.auction.rules;

import java.time.Instant;
import java.time.zone.ZoneRules;
import java.util.IdentityHashMap;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Marketplace;

/** One imp with all that bears on it: its request, the exchange and the time. Reused by one thread. */
public final class Opportunity {
    static final int HOURS_PER_WEEK = 168;

    private static final long SECONDS_PER_HOUR = 3600;
    private static final int EPOCH_HOUR_OF_WEEK = 72; // 1970 began on a Thursday

    public final BidRequest request;
    public Imp imp = new Imp();
    public Marketplace marketplace = new Marketplace();
    public long seat;
    public long wallMillis;
    public long latestShowingMillis;

    private final Text setting = new Text();
    private String exchangeName = "";
    private final IdentityHashMap<ZoneRules, Integer> hourOfWeekByZone = new IdentityHashMap<>();
    private long hoursKnownForMinute;

    public Opportunity(BidRequest request) {
        this.request = request;
    }

    /** Starts on the request last read. */
    public void open(ExchangeSettings exchange, long nowMillis) {
        exchangeName = exchange.name();
        String seatName = exchange.seat();
        seat = seatName == null ? Kind.NO_KEY : Kind.SEAT.key(setting.copy(seatName));
        wallMillis = nowMillis;
        request.context.applyPrivacy(exchange.privacy());
    }

    public void select(Imp next) {
        imp = next;
        latestShowingMillis = next.latestShowingMillis(wallMillis);
        marketplace = request.marketplace(next);
    }

    /** Whether bids outside any deal are taken. */
    public boolean hasOpenAuction() {
        return !marketplace.dealsOnly && imp.floor.inDollars;
    }

    public boolean hasOpenDeal() {
        for (int i = 0; i < marketplace.deals.size(); i++) {
            if (marketplace.deals.get(i).isOpenTo(seat)) {
                return true;
            }
        }
        return false;
    }

    /** A price below which no bid is taken. */
    public long lowestFloorCpmNanoUsd() {
        boolean onlyImpFloor = marketplace.deals.size() == 0
                && !(imp.video.offered && imp.video.floor.dependsOnDuration())
                && !(imp.audio.offered && imp.audio.floor.dependsOnDuration());
        return onlyImpFloor ? Math.max(0, imp.floor.flatCpmNanoUsd) : 0;
    }

    long exchange() {
        return Kind.EXCHANGE.key(setting.copy(exchangeName));
    }

    /** From 0, for the first hour of Monday. */
    int hourOfWeek(ZoneRules zone) {
        long minute = Math.floorDiv(wallMillis, 60_000);
        if (minute != hoursKnownForMinute) {
            hourOfWeekByZone.clear();
            hoursKnownForMinute = minute;
        }
        int hour = hourOfWeekByZone.getOrDefault(zone, -1);
        if (hour < 0) {
            hour = hourOfWeek(zone, wallMillis);
            hourOfWeekByZone.put(zone, hour);
        }
        return hour;
    }

    static int hourOfWeek(ZoneRules zone, long epochMillis) {
        Instant time = Instant.ofEpochMilli(epochMillis);
        long localSeconds = time.getEpochSecond() + zone.getOffset(time).getTotalSeconds();
        return Math.floorMod(Math.floorDiv(localSeconds, SECONDS_PER_HOUR) + EPOCH_HOUR_OF_WEEK, HOURS_PER_WEEK);
    }
}
