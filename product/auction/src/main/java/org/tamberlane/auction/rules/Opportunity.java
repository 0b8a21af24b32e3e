package org.tamberlane.auction.rules;

import java.time.zone.ZoneRules;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.tamberlane.auction.ExchangeSettings;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.request.Marketplace;

/** One imp with all that bears on it: its request, the exchange and the time. Reused by one thread. */
public final class Opportunity {

    private static final int MAX_KEPT_SETTINGS = 1000;

    private record Names(long exchange, long seat) {}

    public final BidRequest request;
    public Imp imp = new Imp();
    public Marketplace marketplace = new Marketplace();
    public long exchange;
    public long seat;
    public long wallMillis;
    public long latestShowingMillis;

    /** How many deals, formats and the like each creative may be compared with. */
    public int listed;

    private final IdentityHashMap<ExchangeSettings, Names> namesBySettings = new IdentityHashMap<>();

    private final IdentityHashMap<ZoneRules, Integer> hourOfWeekByZone = new IdentityHashMap<>();
    private long hoursKnownForMinute;

    public Opportunity(BidRequest request) {
        this.request = request;
    }

    /** Starts on the request last read. */
    public void open(ExchangeSettings settings, long nowMillis) {
        Names names = namesBySettings.get(settings);
        if (names == null) {
            if (namesBySettings.size() == MAX_KEPT_SETTINGS) {
                namesBySettings.clear();
            }
            names = new Names(
                    Kind.EXCHANGE.key(settings.name()), Kind.SEAT.key(Objects.requireNonNullElse(settings.seat(), "")));
            namesBySettings.put(settings, names);
        }
        exchange = names.exchange();
        seat = names.seat();
        wallMillis = nowMillis;
        request.setOwnCodes(settings.ownCodes());
        request.context.applyPrivacy(settings.privacy());
    }

    public void select(Imp next) {
        imp = next;
        listed = marketplace.deals.size() + next.listedObjects();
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

    /** From 0, for the first hour of Monday. */
    int hourOfWeek(ZoneRules zone) {
        long minute = Math.floorDiv(wallMillis, 60_000);
        if (minute != hoursKnownForMinute) {
            hourOfWeekByZone.clear();
            hoursKnownForMinute = minute;
        }
        int hour = hourOfWeekByZone.getOrDefault(zone, -1);
        if (hour < 0) {
            hour = Schedule.hourOfWeek(zone, wallMillis);
            hourOfWeekByZone.put(zone, hour);
        }
        return hour;
    }
}
