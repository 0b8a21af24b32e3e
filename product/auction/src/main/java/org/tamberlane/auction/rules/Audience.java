package org.tamberlane.auction.rules;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Place;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;

/** A campaign's targeting and flight, as sorted keys. Deals are matched along with their terms, in the rules around it. */
public final class Audience {
    /** Bit 0 stands for an unknown device type. */
    public static final int ANY_DEVICE = (1 << (Targeting.DeviceType.values().length + 1)) - 1;

    public final long[] properties;
    public final long[] segments;
    public final long[] cities;
    public final long[] regions;
    public final long[] categories;
    public final long[] countries;
    public final long[] operatingSystems;
    public final int deviceBits;

    private final long[] exchanges;
    private final long[] blockedProperties;
    private final long[] blockedSegments;
    private final long[] blockedCategories;
    private final long[] blockedCountries;
    private final @Nullable BitSet hoursOfWeek;
    private final ZoneId zone;
    private final long startMillis;
    private final long endMillis;

    Audience(Offer offer) {
        Targeting targeting = offer.targeting();
        properties = Kind.PROPERTY.keys(targeting.properties());
        segments = Kind.SEGMENT.keys(targeting.segments());
        cities = Kind.CITY.keys(targeting.cities());
        regions = Kind.REGION.keys(targeting.regions());
        categories = Kind.CATEGORY.keys(targeting.categories());
        countries = Kind.COUNTRY.keys(targeting.countries());
        operatingSystems = Kind.OPERATING_SYSTEM.keys(targeting.operatingSystems());
        deviceBits = deviceBits(targeting.deviceTypes());
        exchanges = Kind.EXCHANGE.keys(targeting.exchanges());
        blockedProperties = Kind.PROPERTY.keys(targeting.blockedProperties());
        blockedSegments = Kind.SEGMENT.keys(targeting.blockedSegments());
        blockedCategories = Kind.CATEGORY.keys(targeting.blockedCategories());
        blockedCountries = Kind.COUNTRY.keys(targeting.blockedCountries());
        hoursOfWeek = targeting.hoursOfWeek().isEmpty()
                ? null
                : targeting.hoursOfWeek().stream().collect(BitSet::new, BitSet::set, BitSet::or);
        zone = offer.timeZone();
        Instant start = offer.startTime();
        Instant end = offer.endTime();
        startMillis = start == null ? Long.MIN_VALUE : start.toEpochMilli();
        endMillis = end == null ? Long.MAX_VALUE : end.toEpochMilli();
    }

    public static int deviceBit(int deviceType) {
        return deviceType > 0 && deviceType < Integer.bitCount(ANY_DEVICE) ? 1 << deviceType : 1;
    }

    boolean includes(Opportunity opportunity) {
        Context context = opportunity.request.context;
        Place place = context.place();
        return wants(segments, context.segments)
                && wants(countries, place.country)
                && (deviceBits & deviceBit(context.deviceType)) != 0
                && wants(properties, context.properties)
                && wants(categories, context.categories)
                && wants(regions, place.regions)
                && wants(cities, place.city)
                && wants(operatingSystems, context.operatingSystem)
                && wants(exchanges, opportunity.exchange)
                && !context.blockableProperties.containsAny(blockedProperties)
                && !context.segments.containsAny(blockedSegments)
                && !context.categories.containsAny(blockedCategories)
                && Arrays.binarySearch(blockedCountries, place.country) < 0
                && opportunity.wallMillis >= startMillis
                && opportunity.wallMillis < endMillis
                && (hoursOfWeek == null || hoursOfWeek.get(opportunity.hourOfWeek(zone)));
    }

    private static boolean wants(long[] targeted, KeySet offered) {
        return targeted.length == 0 || offered.containsAny(targeted);
    }

    private static boolean wants(long[] targeted, long offered) {
        return targeted.length == 0 || Arrays.binarySearch(targeted, offered) >= 0;
    }

    private static int deviceBits(List<Targeting.DeviceType> types) {
        int bits = types.isEmpty() ? ANY_DEVICE : 0;
        for (Targeting.DeviceType type : types) {
            bits |= deviceBit(type.code());
            if (type == Targeting.DeviceType.MOBILE) { // AdCOM's general type for both
                bits |= deviceBit(Targeting.DeviceType.PHONE.code()) | deviceBit(Targeting.DeviceType.TABLET.code());
            }
        }
        return bits;
    }
}
