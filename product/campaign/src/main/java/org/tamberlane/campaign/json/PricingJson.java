package org.tamberlane.campaign.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.Pricing.Modifier;
import org.tamberlane.campaign.Pricing.Strategy;
import org.tamberlane.campaign.codec.PackedCampaign;

/** The fields of a campaign that make its {@link Pricing}. Those at their defaults are left out when writing. */
final class PricingJson {
    static final String MODIFIERS = "bid_modifiers";

    private static final int MAX_MODIFIERS = 1_000;

    private PricingJson() {}

    static Pricing readWithoutModifiers(Fields fields) {
        return new Pricing(
                fields.optional("bid_strategy", Strategy.FIXED, value -> value.oneOf(Strategy.values())),
                fields.optional("min_bid_cpm", Money.ZERO, CampaignJson::cpm),
                fields.optional("bid_model", "", Value::id),
                List.of(),
                FeesJson.read(fields));
    }

    static List<Modifier> readModifiers(Fields fields) {
        return fields.list(
                MODIFIERS,
                MAX_MODIFIERS,
                value -> value.object(modifier -> new Modifier(
                        modifier.required("targeting").object(TargetingJson::read),
                        factor(modifier.required("factor")))));
    }

    /**
     * A stored minimum may stay above {@code bid_cpm}, which prevails, so that it can't stand in the way of a cut of the price.
     * A new campaign with a version was stored elsewhere.
     */
    static void checkMinimum(Fields fields, Campaign campaign, @Nullable PackedCampaign stored) {
        Offer offer = campaign.offer();
        Money min = offer.pricing().minCpm();
        if (min.compareTo(offer.bidCpm()) > 0
                && (stored == null
                        ? campaign.version() == Campaign.UNVERSIONED
                        : !min.equals(stored.outline().offer().pricing().minCpm()))) {
            throw fields.invalid("min_bid_cpm", "must not be more than bid_cpm");
        }
    }

    static void write(Pricing pricing, ObjectNode json) {
        if (pricing.strategy() != Strategy.FIXED) {
            json.put("bid_strategy", Json.name(pricing.strategy()));
        }
        if (pricing.minCpm().nanoUsd() > 0) {
            json.put("min_bid_cpm", pricing.minCpm().toString());
        }
        if (!pricing.model().isEmpty()) {
            json.put("bid_model", pricing.model());
        }
        FeesJson.write(pricing.fees(), json);
        for (Modifier modifier : pricing.modifiers()) {
            ObjectNode entry = json.withArrayProperty(MODIFIERS).addObject();
            TargetingJson.write(modifier.targeting(), entry.putObject("targeting"));
            entry.put("factor", modifier.factor().toString());
        }
    }

    private static Factor factor(Value value) {
        try {
            return Factor.parse(value.node().asText());
        } catch (IllegalArgumentException e) {
            throw value.invalid(String.valueOf(e.getMessage()));
        }
    }
}
