package org.tamberlane.auction.rules;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.auction.key.CategoryList;
import org.tamberlane.auction.key.Countries;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.Flaws;
import org.tamberlane.campaign.meaning.PropertyNames;

/** A campaign's targeting, as {@link Clauses}. */
public final class Audience {
    /** Bit 0 stands for an unknown device type. */
    public static final int ANY_DEVICE = (1 << (Targeting.DeviceType.values().length + 1)) - 1;

    // Lists from each of which an imp must have a key, the likely narrowest first.
    public static final int DEALS = 0;
    public static final int PROPERTIES = 1;
    public static final int SEGMENTS = 2;
    public static final int AUDIENCES = 3;
    public static final int CITIES = 4;
    public static final int REGIONS = 5;
    public static final int CATEGORIES = 6;
    public static final int COUNTRIES = 7;
    public static final int OPERATING_SYSTEMS = 8;
    public static final int EXCHANGES = 9;

    private static final int DEVICES = 10;
    public static final int HOURS = 11;
    static final int BLOCKED_COUNTRIES = 12;
    static final int BLOCKED_CATEGORIES = 13;
    static final int BLOCKED_SEGMENTS = 14;
    static final int BLOCKED_PROPERTIES = 15;
    private static final int PROVIDERS_SEGMENTS = 16;
    static final int BLOCKED_PROVIDERS_SEGMENTS = 17;

    /** It blocks something that is no public category, under which any of a site's categories could lie. */
    static final int NO_CATEGORY = 18;

    /** The numbers of the categories that its {@link #BLOCKED_CATEGORIES} stand for. */
    private static final int BLOCKED_PUBLIC_CATEGORIES = 19;

    private Audience() {}

    static void write(Offer offer, Clauses out) {
        Targeting targeting = offer.targeting();
        out.keys(DEALS, Kind.DEAL, targeting.deals());
        SegmentLists.writeIds(SEGMENTS, targeting.segments(), out);
        out.keys(COUNTRIES, Kind.COUNTRY, targeting.countries());
        if (!targeting.deviceTypes().isEmpty()) {
            out.open(DEVICES, deviceBits(targeting.deviceTypes()));
        }
        Schedule.writeHours(HOURS, offer, out);
        out.keys(EXCHANGES, Kind.EXCHANGE, targeting.exchanges());
        out.keys(OPERATING_SYSTEMS, Kind.OPERATING_SYSTEM, targeting.operatingSystems());
        out.keys(CATEGORIES, Kind.CATEGORY, targeting.categories(), Entries::categories);
        out.keys(REGIONS, Kind.REGION, targeting.regions());
        out.keys(CITIES, Kind.CITY, targeting.cities());
        out.keys(PROPERTIES, Kind.PROPERTY, targeting.properties(), PropertyNames::targeted);
        out.keys(BLOCKED_COUNTRIES, Kind.COUNTRY, targeting.blockedCountries());
        out.keys(BLOCKED_CATEGORIES, Kind.CATEGORY, targeting.blockedCategories(), Entries::categories);
        writeBlockedCategories(targeting.blockedCategories(), out);
        if (SegmentLists.nameProviders(targeting.segments())) {
            SegmentLists.writeWithProviders(PROVIDERS_SEGMENTS, targeting.segments(), false, out);
        }
        if (SegmentLists.nameProviders(targeting.blockedSegments())) {
            SegmentLists.writeWithProviders(BLOCKED_PROVIDERS_SEGMENTS, targeting.blockedSegments(), true, out);
        } else {
            out.keys(BLOCKED_SEGMENTS, Kind.SEGMENT, targeting.blockedSegments());
        }
        out.keys(BLOCKED_PROPERTIES, Kind.PROPERTY, targeting.blockedProperties(), PropertyNames::blocked);
        ProfileRules.write(offer, out);
    }

    private static void writeBlockedCategories(List<String> entries, Clauses out) {
        if (entries.stream().anyMatch(Flaws::cannotBeJudged)) {
            out.open(NO_CATEGORY, 0);
        } else if (!entries.isEmpty()) {
            int clause = out.open(BLOCKED_PUBLIC_CATEGORIES, 0);
            entries.forEach(entry -> Categories.of(entry).forEach(category -> out.add(category.number)));
            out.closeSorted(clause);
        }
    }

    private static boolean blocksPage(long[] words, int from, int to, Opportunity opportunity) {
        CategoryList ofPage = opportunity.request.context.page.categories().list;
        for (int at = from; at < to && !ofPage.categories().isEmpty(); at++) {
            if (opportunity.relates(ofPage, words[at])) {
                return true;
            }
        }
        return false;
    }

    /** Adds the request's keys for the lists from {@link #PROPERTIES} to {@link #EXCHANGES} whose bits are set. */
    public static void addKeys(int sorts, Opportunity opportunity, LongArrayList to) {
        Context context = opportunity.request.context;
        for (int left = sorts & ((2 << EXCHANGES) - (1 << PROPERTIES)); left != 0; left &= left - 1) {
            switch (Integer.numberOfTrailingZeros(left)) {
                case PROPERTIES -> context.properties.addTo(to);
                case SEGMENTS -> context.segments.ids.addTo(to);
                case AUDIENCES -> context.user.memberships().addTo(to);
                case CITIES -> addKey(context.place().city, to);
                case REGIONS -> context.place().regions.addTo(to);
                case CATEGORIES -> context.page.categories().codes.addTo(to);
                case COUNTRIES -> addKey(context.place().country, to);
                case OPERATING_SYSTEMS -> addKey(context.operatingSystem, to);
                default -> addKey(opportunity.exchange, to);
            }
        }
    }

    private static void addKey(long key, LongArrayList to) {
        if (key != Kind.NO_KEY) {
            to.add(key);
        }
    }

    /** Whether the clauses in a range have a list of deals, which comes first. */
    static boolean namesDeals(long[] words, int start, int end) {
        return start < end && Clauses.code(words[start]) == DEALS;
    }

    /** Whether that list has this one. */
    static boolean namesDeal(long[] words, int start, long deal) {
        return has(words, start + 1, Clauses.end(words, start), deal);
    }

    /** Whether a campaign's clauses, in a range, all hold. */
    static boolean includes(long[] words, int start, int end, Opportunity opportunity) {
        return hold(words, start, end, opportunity, false);
    }

    /** The same for a modifier's. A value that is not stated passes no block list, and its hours are judged at the bid alone. */
    static boolean modifierApplies(long[] words, int start, int end, Opportunity opportunity) {
        return hold(words, start, end, opportunity, true);
    }

    /** Whether a clause is a block list of something that the request does not state. A user with no segments is in none. */
    private static boolean blocksUnstated(int code, Context context) {
        return switch (code) {
            case BLOCKED_COUNTRIES -> context.place().country == Kind.NO_KEY;
            case BLOCKED_CATEGORIES -> !context.page.categories().anyStated();
            case BLOCKED_PROPERTIES -> context.page.blockableProperties().isEmpty();
            default -> false;
        };
    }

    private static boolean hold(long[] words, int start, int end, Opportunity opportunity, boolean ofModifier) {
        Context context = opportunity.request.context;
        for (int clause = start, to; clause < end; clause = to) {
            int from = clause + 1;
            to = Clauses.end(words, clause);
            boolean holds = switch (Clauses.code(words[clause])) {
                case DEALS -> true; // Matched along with their terms, for each creative.
                case Seats.CODE, ProfileRules.CODE, ProfileRules.GROWTH -> true;
                case AUDIENCES -> context.user.memberships().containsAny(words, from, to);
                case PROPERTIES -> context.properties.containsAny(words, from, to);
                case SEGMENTS -> context.segments.ids.containsAny(words, from, to);
                case PROVIDERS_SEGMENTS -> context.segments.withProviders().containsAny(words, from, to);
                case CITIES -> has(words, from, to, context.place().city);
                case REGIONS -> context.place().regions.containsAny(words, from, to);
                case CATEGORIES -> context.page.categories().codes.containsAny(words, from, to);
                case COUNTRIES -> has(words, from, to, context.place().country);
                case OPERATING_SYSTEMS -> has(words, from, to, context.operatingSystem);
                case EXCHANGES -> has(words, from, to, opportunity.exchange);
                case DEVICES -> (Clauses.operand(words[clause]) & deviceBit(context.deviceType)) != 0;
                case HOURS ->
                    ofModifier
                            ? Schedule.hasHour(words, clause, opportunity.wallMillis, opportunity.zones)
                            : Schedule.hasHours(words, clause, opportunity);
                case BLOCKED_COUNTRIES ->
                    !Countries.isUnclear(context.place().country) && !has(words, from, to, context.place().country);
                case NO_CATEGORY -> !context.page.categories().anyStated();
                case BLOCKED_CATEGORIES ->
                    context.page.categories().canBeJudged()
                            && !context.page.categories().codes.containsAny(words, from, to);
                case BLOCKED_PUBLIC_CATEGORIES -> !blocksPage(words, from, to, opportunity);
                case BLOCKED_SEGMENTS ->
                    context.showsAllSegments() && !context.segments.ids.containsAny(words, from, to);
                case BLOCKED_PROVIDERS_SEGMENTS ->
                    context.showsAllSegments()
                            && !context.segments.withProviders().containsAny(words, from, to);
                case BLOCKED_PROPERTIES ->
                    !context.page.hidesSite()
                            && !context.page.blockableProperties().containsAny(words, from, to);
                default -> throw new IllegalStateException("not an audience's clause");
            };
            if (!holds || (ofModifier && blocksUnstated(Clauses.code(words[clause]), context))) {
                return false;
            }
        }
        return true;
    }

    public static int deviceBit(int deviceType) {
        return deviceType > 0 && deviceType < Integer.bitCount(ANY_DEVICE) ? 1 << deviceType : 1;
    }

    public static int deviceBits(List<Targeting.DeviceType> types) {
        int bits = types.isEmpty() ? ANY_DEVICE : 0;
        for (int i = 0; i < types.size(); i++) {
            bits |= deviceBit(types.get(i).code());
            if (types.get(i) == Targeting.DeviceType.MOBILE) { // AdCOM's general type for both
                bits |= deviceBit(Targeting.DeviceType.PHONE.code()) | deviceBit(Targeting.DeviceType.TABLET.code());
            }
        }
        return bits;
    }

    private static boolean has(long[] words, int from, int to, long key) {
        return Arrays.binarySearch(words, from, to, key) >= 0;
    }
}
