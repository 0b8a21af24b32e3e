package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.UserRules;

/** {@code frequency_caps} and {@code unknown_users}, which are left out while they have their defaults. */
final class CapsJson {
    static final String CAPS = "frequency_caps";
    static final String UNKNOWN_USERS = "unknown_users";

    private static final int MAX_CAPS = 8;
    private static final int MAX_IMPRESSIONS = 1_000;
    private static final String PER = "a time from 10s to 30d, such as 24h";

    private CapsJson() {}

    static Targeting addTo(Targeting targeting, Fields campaign) {
        return targeting.withUsers(targeting
                .users()
                .withCaps(
                        read(campaign),
                        campaign.optional(
                                UNKNOWN_USERS,
                                UserRules.Unknown.SKIP,
                                value -> value.oneOf(UserRules.Unknown.values()))));
    }

    static List<FrequencyCap> read(Fields owner) {
        return owner.list(
                CAPS,
                MAX_CAPS,
                value -> value.object(cap -> new FrequencyCap(
                        cap.required("impressions").integer(1, MAX_IMPRESSIONS), per(cap.required("per")), "")));
    }

    static void write(UserRules rules, ObjectNode campaign) {
        write(rules.caps(), campaign);
        if (rules.unknownUsers() != UserRules.Unknown.SKIP) {
            campaign.put(UNKNOWN_USERS, Json.name(rules.unknownUsers()));
        }
    }

    static void write(List<FrequencyCap> caps, ObjectNode owner) {
        caps.forEach(cap -> owner.withArrayProperty(CAPS)
                .addObject()
                .put("impressions", cap.impressions())
                .put("per", cap.per()));
    }

    private static String per(Value value) {
        String per = value.matching(FrequencyCap.DURATION, PER);
        Duration duration = new FrequencyCap(1, per, "").duration();
        if (duration.toSeconds() < 10 || duration.compareTo(FrequencyCap.LONGEST) > 0) {
            throw value.mustBe(PER);
        }
        return per;
    }
}
