package org.tamberlane.admin.groups;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.Limits;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.json.Json;

/** An advertiser's record is the platform's limit on it, so a token that is limited to that advertiser may only tighten it. */
final class CreditLimit {
    private CreditLimit() {}

    /** Throws unless such a token may make this write. */
    static void requireKept(@Nullable Group stored, Group wanted) {
        if (stored == null) {
            throw refusal("create its advertiser's record", "id");
        }
        Limits.of(wanted).looserThan(Limits.of(stored)).stream()
                .sorted()
                .findFirst()
                .map(Json::name)
                .ifPresent(field -> {
                    throw refusal("loosen its advertiser's " + field, field);
                });
        if (!stored.caps().stream().allMatch(cap -> isImplied(cap, wanted.caps()))) {
            throw refusal("loosen its advertiser's frequency_caps", "frequency_caps");
        }
        if (!stored.admitsZone(wanted.zoneName())) {
            throw refusal("move the day of its advertiser's daily_budget", "time_zone");
        }
    }

    private static boolean isImplied(FrequencyCap cap, List<FrequencyCap> others) {
        return others.stream()
                .anyMatch(other -> other.impressions() <= cap.impressions()
                        && other.duration().compareTo(cap.duration()) >= 0);
    }

    private static Problem refusal(String action, String field) {
        return new Problem(Problem.Status.FORBIDDEN, "this token can't " + action + ", which is the platform's to set")
                .about(field);
    }
}
