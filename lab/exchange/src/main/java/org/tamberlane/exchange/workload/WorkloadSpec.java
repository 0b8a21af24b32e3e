package org.tamberlane.exchange.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.exchange.Json;

/**
 * A workload file: everything from which campaigns, requests and auction outcomes are generated.
 *
 * @param bidOnEverything adds untargeted campaigns and lowers floors, so that every request gets a bid
 * @param winShare of on-time bids; in the {@code field} workload, of those at $2.50 CPM that have a rival
 * @param finalLossesShare of requests, which come from the exchange that sends final loss notices
 * @param maxNoticeDelaySeconds where the tail of notice delays is cut off
 * @param repeatedShare of wins, whose notice is sent twice
 * @param otherRegionShare of wins, whose notice goes to another region
 * @param neverRetriedShare of wins, whose notice is not sent again after a failure
 * @param overdueShare of wins, whose notice waits {@code overdueSeconds}: set that beyond the win window
 * @param withoutDiscounts raises any clearing price to its floor, for bidders of 0.2.0-beta.2, which charge the bid for a lower one
 * @param longWindowShare of requests, whose imps state {@code longWindowSeconds} as their {@code exp}, and whose wins come at any time within that
 * @param groupBudgetShare puts every campaign under an order and an advertiser, each with this share of its campaigns' daily budgets
 * @param users how many people the requests are for, or 0 for a new one each time
 * @param uuidUsers those people's ids are UUIDs
 * @param busyUserShare of requests, which are for just four of those people
 * @param frequencyCap the impressions a day that each campaign allows a user, or 0 for any number
 * @param clickShare of wins, which are clicked and may convert. Above 0, each ad is loaded with a click address
 * @param feeShare of campaigns, which are loaded with a {@code fee_percent} and a {@code fee_cpm} of their own
 * @param field present in the {@code field} workload
 */
public record WorkloadSpec(
        int version,
        long seed,
        int campaigns,
        boolean bidOnEverything,
        double winShare,
        double finalLossesShare,
        int maxNoticeDelaySeconds,
        double repeatedShare,
        double otherRegionShare,
        double neverRetriedShare,
        double overdueShare,
        int overdueSeconds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withoutDiscounts,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double longWindowShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int longWindowSeconds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double groupBudgetShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int users,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uuidUsers,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double busyUserShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int frequencyCap,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double clickShare,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double feeShare,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FieldSpec field) {
    public static final int VERSION = 1;
    public static final int MAX_CAMPAIGNS = 1_000_000;

    public WorkloadSpec {
        require(version == VERSION, "version must be " + VERSION + ", not " + version);
        require(campaigns >= 1 && campaigns <= MAX_CAMPAIGNS, "campaigns must be from 1 to " + MAX_CAMPAIGNS);
        require(maxNoticeDelaySeconds >= 0, "max_notice_delay_seconds must not be negative");
        require(users >= 0 && users <= 1_000_000_000, "users must be from 0 to a billion");
        require(busyUserShare >= 0 && busyUserShare <= 1, "busy_user_share must be from 0 to 1");
        require(frequencyCap >= 0 && frequencyCap <= 1_000, "frequency_cap must be from 0 to 1000");
        require(overdueSeconds >= 0, "overdue_seconds must not be negative");
        require(longWindowSeconds >= 0 && longWindowSeconds <= 86_400, "long_window_seconds must be from 0 to 86400");
        Map.of(
                        "win_share",
                        winShare,
                        "final_losses_share",
                        finalLossesShare,
                        "repeated_share",
                        repeatedShare,
                        "other_region_share",
                        otherRegionShare,
                        "never_retried_share",
                        neverRetriedShare,
                        "long_window_share",
                        longWindowShare,
                        "group_budget_share",
                        groupBudgetShare,
                        "click_share",
                        clickShare,
                        "fee_share",
                        feeShare,
                        "overdue_share",
                        overdueShare)
                .forEach((name, share) -> require(share >= 0 && share <= 1, name + " must be from 0 to 1"));
    }

    /** The default workload. Benchmarks of different versions are compared on it, so it must not change. */
    public static WorkloadSpec standard(long seed) {
        return new WorkloadSpec(
                VERSION, seed, 40_000, false, 0.055, 0.25, 8, 0.02, 0.1, 0.15, 0, 0, false, 0, 0, 0, 0, false, 0, 0, 0,
                0, null);
    }

    /** Traffic as it comes to a real bidder: sessions, pages, crowds and rivals. */
    public static WorkloadSpec field(long seed) {
        return standard(seed).with("campaigns", 2_000).with("field", FieldSpec.USUAL);
    }

    /** Reads a file whose fields replace those of the default workload, or of {@link #field(long)} if it has a "field" object. */
    public static WorkloadSpec read(Path file) throws IOException {
        if (Json.MAPPER.readTree(file.toFile()) instanceof ObjectNode fields) {
            return (fields.has("field") ? field(1) : standard(1)).with(fields);
        }
        throw new IllegalArgumentException(file + " must hold a JSON object");
    }

    /** A copy with one field changed, named as in the file: {@code with("field.crowd_share", 0.1)}. */
    public WorkloadSpec with(String name, Object value) {
        JsonNode change = Json.MAPPER.valueToTree(value);
        for (String key : List.of(name.split("\\.", -1)).reversed()) {
            change = Json.MAPPER.createObjectNode().set(key, change);
        }
        return with(change);
    }

    private WorkloadSpec with(JsonNode changes) {
        require(!changes.has("field") || changes.get("field").isObject(), "field must be an object, such as {}");
        try {
            JsonNode merged = Json.MAPPER.updateValue(Json.MAPPER.<JsonNode>valueToTree(this), changes);
            return Json.MAPPER.treeToValue(merged, WorkloadSpec.class);
        } catch (JsonProcessingException e) {
            throw e.getCause() instanceof IllegalArgumentException invalid
                    ? invalid
                    : new IllegalArgumentException("workload: " + e.getOriginalMessage(), e);
        }
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException("workload: " + problem);
        }
    }
}
