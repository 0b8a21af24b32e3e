package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.tamberlane.campaign.Segment;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.Targeting.DeviceType;
import org.tamberlane.campaign.UserRules;

/** A campaign's {@code targeting}. Empty lists are left out when writing. */
public final class TargetingJson {
    private static final int MAX_ENTRIES = 100_000;
    private static final int MAX_AUDIENCES = 100;
    private static final int LAST_HOUR_OF_WEEK = 7 * 24 - 1;
    private static final Map<String, String> ALPHA_3_BY_CODE = countryCodes();

    private TargetingJson() {}

    /** Only a campaign's own targeting may name audiences. */
    static Targeting readWithAudiences(Fields fields) {
        return read(fields)
                .withUsers(new UserRules(
                        fields.list("audiences", MAX_AUDIENCES, Value::id),
                        fields.list("blocked_audiences", MAX_AUDIENCES, Value::id),
                        List.of(),
                        UserRules.Unknown.SKIP));
    }

    static Targeting read(Fields fields) {
        return new Targeting(
                fields.list("countries", MAX_ENTRIES, TargetingJson::country),
                fields.list("blocked_countries", MAX_ENTRIES, TargetingJson::country),
                fields.list("regions", MAX_ENTRIES, Value::line),
                fields.list("cities", MAX_ENTRIES, Value::line),
                fields.list("device_types", MAX_ENTRIES, value -> value.oneOf(DeviceType.values())),
                fields.list("operating_systems", MAX_ENTRIES, Value::line),
                fields.list("properties", MAX_ENTRIES, Value::line),
                fields.list("blocked_properties", MAX_ENTRIES, Value::line),
                fields.list("categories", MAX_ENTRIES, Value::line),
                fields.list("blocked_categories", MAX_ENTRIES, Value::line),
                fields.list("segments", MAX_ENTRIES, TargetingJson::segment),
                fields.list("blocked_segments", MAX_ENTRIES, TargetingJson::segment),
                fields.list("exchanges", MAX_ENTRIES, Value::line),
                fields.list("deals", MAX_ENTRIES, Value::line),
                fields.list("hours_of_week", MAX_ENTRIES, value -> value.integer(0, LAST_HOUR_OF_WEEK)),
                UserRules.NONE);
    }

    static void write(Targeting targeting, ObjectNode json) {
        putList(json, "countries", targeting.countries());
        putList(json, "blocked_countries", targeting.blockedCountries());
        putList(json, "regions", targeting.regions());
        putList(json, "cities", targeting.cities());
        putList(
                json,
                "device_types",
                targeting.deviceTypes().stream().map(Json::name).toList());
        putList(json, "operating_systems", targeting.operatingSystems());
        putList(json, "properties", targeting.properties());
        putList(json, "blocked_properties", targeting.blockedProperties());
        putList(json, "categories", targeting.categories());
        putList(json, "blocked_categories", targeting.blockedCategories());
        putSegments(json, "segments", targeting.segments());
        putSegments(json, "blocked_segments", targeting.blockedSegments());
        putList(json, "exchanges", targeting.exchanges());
        putList(json, "deals", targeting.deals());
        putList(json, "hours_of_week", targeting.hoursOfWeek());
        putList(json, "audiences", targeting.users().audiences());
        putList(json, "blocked_audiences", targeting.users().blockedAudiences());
    }

    /** Writes integers as numbers and all else as text, unless the list is empty. */
    static void putList(ObjectNode json, String name, List<?> values) {
        if (values.isEmpty()) {
            return;
        }
        var array = json.putArray(name);
        for (Object value : values) {
            if (value instanceof Integer number) {
                array.add(number);
            } else {
                array.add(value.toString());
            }
        }
    }

    private static void putSegments(ObjectNode json, String name, List<String> entries) {
        for (String entry : entries) {
            var array = json.withArrayProperty(name);
            Segment segment = Segment.of(entry);
            if (segment.provider() == null) {
                array.add(entry);
            } else {
                array.addObject().put("provider", segment.provider()).put("id", segment.id());
            }
        }
    }

    private static String segment(Value value) {
        return value.node().isObject()
                ? value.object(fields -> new Segment(
                                fields.required("provider").line(),
                                fields.required("id").line()))
                        .entry()
                : value.line();
    }

    /** Its three-letter code. */
    public static String country(Value value) {
        String alpha3 = ALPHA_3_BY_CODE.get(value.line().toUpperCase(Locale.ROOT));
        if (alpha3 == null) {
            throw value.mustBe("an ISO 3166-1 country code such as USA");
        }
        return alpha3;
    }

    private static Map<String, String> countryCodes() {
        Map<String, String> alpha3ByCode = new HashMap<>();
        for (String alpha2 : Locale.getISOCountries()) {
            String alpha3 = Locale.of("", alpha2).getISO3Country();
            alpha3ByCode.put(alpha2, alpha3);
            alpha3ByCode.put(alpha3, alpha3);
        }
        // Kosovo has no code in the standard, and location data gives it these.
        alpha3ByCode.put("XK", "XKX");
        alpha3ByCode.put("XKX", "XKX");
        return alpha3ByCode;
    }
}
