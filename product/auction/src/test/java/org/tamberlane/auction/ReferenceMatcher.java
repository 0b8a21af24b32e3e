package org.tamberlane.auction;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;

/** Matching written the plain way, on strings and one campaign at a time. It shares no code with the index. */
final class ReferenceMatcher {
    private ReferenceMatcher() {}

    /** The facts of a request with one imp, which is a banner unless it has no sizes, and then a video. */
    record Facts(
            String country,
            String region,
            String city,
            int deviceType,
            String system,
            String domain,
            List<String> categories,
            List<String> segments,
            boolean optedOut,
            List<String> deals,
            boolean privateAuction,
            List<String> sizes,
            BigDecimal floor,
            Instant time) {

        String json() {
            String slot = sizes.isEmpty()
                    ? "'video':{'mimes':['video/mp4']}"
                    : "'banner':{'format':" + list(sizes, size -> "{'w':" + size.replace("x", ",'h':") + "}") + "}";
            return Market.request(
                    "%s,'bidfloor':%s,'pmp':{'private_auction':%b,'deals':%s}"
                            .formatted(slot, floor, privateAuction, ids(deals)),
                    ("'site':{'domain':'%s','cat':%s},'user':{'data':[{'segment':%s}]},"
                                    + "'device':{'dnt':%b,'devicetype':%d,'os':'%s','geo':{'country':'%s','region':'%s','city':'%s'}}")
                            .formatted(
                                    domain,
                                    list(categories, name -> "'" + name + "'"),
                                    ids(segments),
                                    optedOut,
                                    deviceType,
                                    system,
                                    country,
                                    region,
                                    city));
        }

        private static String ids(List<String> ids) {
            return list(ids, id -> "{'id':'" + id + "'}");
        }

        private static String list(List<String> items, UnaryOperator<String> spelling) {
            return items.stream().map(spelling).collect(Collectors.joining(",", "[", "]"));
        }
    }

    static boolean matches(Offer offer, Facts facts) {
        Targeting wants = offer.targeting();
        return isTargeted(wants, offer, facts)
                && (wants.deals().isEmpty() ? !facts.privateAuction : !Collections.disjoint(wants.deals(), facts.deals))
                && BigDecimal.valueOf(offer.bidCpm().nanoUsd(), 9).compareTo(facts.floor) >= 0
                && offer.creatives().stream().anyMatch(creative -> fits(creative, facts.sizes));
    }

    /** By all lists but that of deals, in the offer's time zone. */
    static boolean isTargeted(Targeting wants, Offer offer, Facts facts) {
        boolean hidden = facts.optedOut || facts.country.equals("FRA");
        List<String> segments = hidden ? List.of() : facts.segments;
        String site = plain(facts.domain);
        ZonedDateTime local = facts.time.atZone(offer.zoneRules().getOffset(facts.time));
        return allows(wants.countries(), facts.country::equals)
                && !wants.blockedCountries().contains(facts.country)
                && allows(wants.regions(), facts.region::equalsIgnoreCase)
                && allows(wants.cities(), facts.city::equalsIgnoreCase)
                && allows(wants.deviceTypes(), type -> type.code() == facts.deviceType)
                && allows(wants.operatingSystems(), facts.system::equalsIgnoreCase)
                && allows(wants.properties(), property -> plain(property).equals(site))
                && wants.blockedProperties().stream().noneMatch(blocked -> ("." + site).endsWith("." + plain(blocked)))
                && allows(wants.categories(), category -> covers(category, facts.categories))
                && wants.blockedCategories().stream().noneMatch(category -> covers(category, facts.categories))
                && allows(wants.segments(), segments::contains)
                && (wants.blockedSegments().isEmpty()
                        || (!hidden && Collections.disjoint(wants.blockedSegments(), segments)))
                && allows(wants.exchanges(), "default"::equals)
                && allows(
                        wants.hoursOfWeek(),
                        hour -> hour == local.getDayOfWeek().ordinal() * 24 + local.getHour());
    }

    private static boolean fits(Creative creative, List<String> sizes) {
        return creative.format() instanceof Creative.Banner banner
                ? banner.sizes().stream().anyMatch(size -> sizes.contains(size.toString()))
                : sizes.isEmpty();
    }

    private static <T> boolean allows(List<T> list, Predicate<T> offered) {
        return list.isEmpty() || list.stream().anyMatch(offered);
    }

    private static boolean covers(String category, List<String> offered) {
        return offered.stream().anyMatch(one -> one.equals(category) || one.startsWith(category + "-"));
    }

    private static String plain(String domain) {
        String lower = domain.toLowerCase(Locale.ROOT);
        return lower.startsWith("www.") ? lower.substring(4) : lower;
    }
}
