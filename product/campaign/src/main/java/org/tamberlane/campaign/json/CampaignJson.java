package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Campaign.Pacing;
import org.tamberlane.campaign.Campaign.Status;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.TimeZones;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.meaning.Flaws;

/** Campaigns as JSON. Reading validates, and throws {@link InvalidFieldException} for the first fault. */
public final class CampaignJson {
    static final Money MAX_BUDGET = Money.parse("1000000000");
    private static final Money MAX_BID_CPM = Money.parse("100000");
    private static final int MAX_CREATIVES = 100;

    /** A patch of only these is valid on any stored campaign, whatever else is wrong with that. */
    static final Set<String> BRAKES = Set.of("id", "version", "status", "daily_budget", "total_budget");

    /** The fields that an outline lacks. */
    private static final List<String> DETAILS =
            List.of("targeting", "creatives", "seats", PricingJson.MODIFIERS, CapsJson.CAPS, CapsJson.UNKNOWN_USERS);

    private CampaignJson() {}

    public static Campaign parse(String json) {
        return read(Json.parseObject(json));
    }

    public static Campaign read(ObjectNode json) {
        return read(json, null);
    }

    /** A campaign to take the place of {@code stored}, whose flaws it may keep. */
    public static Campaign read(ObjectNode json, @Nullable PackedCampaign stored) {
        Campaign campaign = new Value(json, "").object(fields -> campaign(fields, offer(fields), stored));
        Flaws.firstRefused(campaign, () -> stored == null ? List.of() : Flaws.of(stored.unpack()))
                .ifPresent(flaw -> {
                    throw new InvalidFieldException(flaw.field(), flaw.explanation());
                });
        return campaign;
    }

    /** The campaign that results from a JSON merge patch. A patch of budgets, say, leaves the creatives unread. */
    public static PackedCampaign patch(PackedCampaign stored, ObjectNode patch) {
        if (onlyBrakes(stored, patch)) {
            return stored.withOutline(new Value(patch, "").object(fields -> withBrakes(stored.outline(), fields)));
        }
        if (!needsDetails(patch)) {
            return stored.withOutline(new Value(Json.merge(write(stored.outline()), patch), "")
                    .object(fields -> campaign(fields, outline(fields), stored)));
        }
        Campaign base = stored.unpack();
        if (patch.has("creatives")) {
            base = base.withOffer(base.offer().withDetails(base.offer().targeting(), List.of()));
        }
        return PackedCampaign.of(read(Json.merge(write(base), patch), stored));
    }

    /** Whether a patch can be applied only to the unpacked campaign. */
    public static boolean needsDetails(ObjectNode patch) {
        return DETAILS.stream().anyMatch(patch::has);
    }

    public static ObjectNode write(Campaign campaign) {
        Offer offer = campaign.offer();
        ObjectNode json = Json.MAPPER.createObjectNode().put("id", offer.id());
        if (campaign.version() != Campaign.UNVERSIONED) {
            json.put("version", campaign.version());
        }
        json.put("advertiser", campaign.advertiser());
        GroupJson.putIfSet(json, "order", campaign.order());
        GroupJson.write(campaign.naming(), json);
        json.put("status", Json.name(campaign.status()))
                .put("daily_budget", campaign.dailyBudget().toString());
        if (campaign.totalBudget() != null) {
            json.put("total_budget", campaign.totalBudget().toString());
        }
        json.put("bid_cpm", offer.bidCpm().toString())
                .put("pacing", Json.name(campaign.pacing()))
                .put("time_zone", offer.zoneName());
        if (offer.startTime() != null) {
            json.put("start_time", offer.startTime().toString());
        }
        if (offer.endTime() != null) {
            json.put("end_time", offer.endTime().toString());
        }
        PricingJson.write(offer.pricing(), json);
        offer.seats()
                .forEach((exchange, seat) -> json.withObjectProperty("seats").put(exchange, seat));
        CapsJson.write(offer.targeting().users(), json);
        TargetingJson.write(offer.targeting(), json.putObject("targeting"));
        ArrayNode creatives = json.putArray("creatives");
        offer.creatives().forEach(creative -> CreativeWriter.write(creative, creatives.addObject()));
        return json;
    }

    private static boolean onlyBrakes(PackedCampaign stored, ObjectNode patch) {
        return (!patch.has("id") || stored.id().equals(patch.get("id").textValue()))
                && patch.propertyStream()
                        .allMatch(field -> BRAKES.contains(field.getKey())
                                && !field.getValue().isNull());
    }

    private static Campaign withBrakes(Campaign stored, Fields fields) {
        fields.ignore("id");
        Money total = fields.optional("total_budget", value -> value.money(MAX_BUDGET));
        return stored.withStatus(fields.optional("status", stored.status(), value -> value.oneOf(Status.values())))
                .withDailyBudget(
                        fields.optional("daily_budget", stored.dailyBudget(), value -> value.money(MAX_BUDGET)))
                .withTotalBudget(total == null ? stored.totalBudget() : total)
                .withVersion(
                        fields.optional("version", stored.version(), value -> value.wholeNumber(0, Long.MAX_VALUE)));
    }

    private static boolean isFlightWithoutTotal(Campaign campaign) {
        return campaign.pacing() == Pacing.FLIGHT && campaign.totalBudget() == null;
    }

    private static Campaign campaign(Fields fields, Offer offer, @Nullable PackedCampaign stored) {
        fields.ignore("warnings"); // A read may add them, and what was read can be written back.
        var campaign = new Campaign(
                offer,
                fields.required("advertiser").line(),
                fields.optional("status", Status.ACTIVE, value -> value.oneOf(Status.values())),
                fields.required("daily_budget").money(MAX_BUDGET),
                fields.optional("total_budget", value -> value.money(MAX_BUDGET)),
                fields.optional("pacing", Pacing.EVEN, value -> value.oneOf(Pacing.values())),
                fields.optional("version", Campaign.UNVERSIONED, value -> value.wholeNumber(0, Long.MAX_VALUE)),
                fields.optional("order", Value::id),
                GroupJson.naming(fields));
        if (isFlightWithoutTotal(campaign) && (stored == null || !isFlightWithoutTotal(stored.outline()))) {
            throw fields.invalid("total_budget", "is required when pacing is flight");
        }
        if (campaign.pacing() == Pacing.FLIGHT && offer.endTime() == null) {
            throw fields.invalid("end_time", "is required when pacing is flight");
        }
        PricingJson.checkMinimum(fields, campaign, stored);
        return campaign;
    }

    private static Offer offer(Fields fields) {
        return withoutDetails(fields)
                .withDetails(
                        CapsJson.addTo(
                                fields.optional(
                                        "targeting",
                                        Targeting.EVERYTHING,
                                        value -> value.object(TargetingJson::readWithAudiences)),
                                fields),
                        creatives(fields))
                .withModifiers(PricingJson.readModifiers(fields))
                .withSeats(fields.optional(
                        "seats", Offer.NO_SEATS, value -> value.byExchange((_, seat) -> seat.lineOrNumber())));
    }

    private static Offer outline(Fields fields) {
        Offer outline = withoutDetails(fields);
        DETAILS.forEach(fields::ignore);
        return outline;
    }

    private static Offer withoutDetails(Fields fields) {
        String id = fields.required("id").id();
        String zone = fields.optional("time_zone", "UTC", CampaignJson::zone);
        Instant start = start(fields, zone);
        Instant end = end(fields, zone, start);
        return new Offer(
                id,
                bidCpm(fields.required("bid_cpm")),
                zone,
                start,
                end,
                Targeting.EVERYTHING,
                List.of(),
                PricingJson.readWithoutModifiers(fields),
                Offer.NO_SEATS);
    }

    private static Money bidCpm(Value value) {
        Money cpm = cpm(value);
        if (cpm.nanoUsd() == 0) {
            throw value.mustBe("more than 0");
        }
        return cpm;
    }

    static Money cpm(Value value) {
        Money cpm = value.money(MAX_BID_CPM);
        if (cpm.nanoUsd() % 1000 != 0) {
            throw value.invalid("has more than 6 decimal places");
        }
        return cpm;
    }

    static @Nullable Instant start(Fields fields, String zone) {
        return fields.optional("start_time", value -> value.time(TimeZones.rules(zone)));
    }

    static @Nullable Instant end(Fields fields, String zone, @Nullable Instant start) {
        Instant end = fields.optional("end_time", value -> value.time(TimeZones.rules(zone)));
        if (start != null && end != null && !end.isAfter(start)) {
            throw fields.invalid("end_time", "must be after start_time");
        }
        return end;
    }

    static String zone(Value value) {
        if (!value.node().isTextual()
                || !TimeZones.names().contains(value.node().textValue())) {
            throw value.mustBe("a time zone such as America/New_York or UTC");
        }
        return value.node().textValue();
    }

    private static List<Creative> creatives(Fields fields) {
        List<Creative> creatives =
                fields.requiredList("creatives", MAX_CREATIVES, value -> value.object(CreativeReader::read));
        Set<String> ids = new HashSet<>();
        for (int i = 0; i < creatives.size(); i++) {
            if (!ids.add(creatives.get(i).id())) {
                throw fields.invalid("creatives[" + i + "].id", "is the id of an earlier creative");
            }
        }
        return creatives;
    }
}
