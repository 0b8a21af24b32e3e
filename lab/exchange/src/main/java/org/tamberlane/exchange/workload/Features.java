package org.tamberlane.exchange.workload;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.exchange.Json;

/**
 * What buyers turn on beyond a workload's campaigns: prices by modifiers and models, and frequency caps.
 * Each campaign draws its own, so that no design gains from their being alike.
 */
public record Features(Workload workload) {
    public static final int MODEL_ROWS = 1_000_000;

    public static final List<Model> MODELS = List.of(
            new Model("by-country", "country", Request::country),
            new Model(
                    "by-size",
                    "size",
                    request -> request.imps().getFirst().sizes().getFirst()),
            new Model("by-exchange", "exchange", request -> request.finalLosses() ? "final-losses" : "default"));

    /** Of a bid that no row describes. */
    public static final String DEFAULT_FACTOR = "0.8";

    private static final int USERS = 1_000_000;
    private static final int SAMPLED_REQUESTS = 200_000;
    private static final List<String> CAP_PERIODS = List.of("1h", "6h", "24h", "24h", "7d");
    private static final List<String> DEVICE_TYPES = List.of("phone", "tablet", "computer");

    /** A table by property and one more column. */
    public record Model(String name, String column, Function<Request, String> cell) {}

    /** With users who come back, and whose ids are UUIDs as devices' are. */
    public static WorkloadSpec withUsers(WorkloadSpec spec) {
        return spec.with("users", spec.users() == 0 ? USERS : spec.users()).with("uuid_users", true);
    }

    /** As CSV, with room for one more row. The usual requests have factors from 0.6 to 1. */
    public String rows(Model model) {
        Set<String> keys = new LinkedHashSet<>();
        for (int number = 0; number < SAMPLED_REQUESTS; number++) {
            Request request = workload.request(number % Market.ORIGIN_SHARES.size(), number);
            keys.add(request.property().replaceFirst("^www\\.", "") + "," + model.cell.apply(request));
        }
        while (keys.size() < MODEL_ROWS - 1) {
            keys.add(rareKey(model, keys.size()));
        }
        var dice = new Dice(workload.spec().seed(), Dice.Subject.MODEL, MODELS.indexOf(model), 0);
        var csv = new StringBuilder("property," + model.column + ",factor\n");
        keys.forEach(key ->
                csv.append(key).append(",0.").append(dice.between(600, 999)).append('\n'));
        return csv.toString();
    }

    /** One that no request has. */
    public String rareKey(Model model, long number) {
        return "rare-" + number + ".example," + model.cell.apply(workload.request(0, 0));
    }

    /** The fields that put a campaign on {@code lowest_cost}, two modifiers and a model. */
    public ObjectNode pricing(int campaign) {
        var dice = new Dice(workload.spec().seed(), Dice.Subject.PRICING, 0, campaign);
        ObjectNode fields = Json.MAPPER
                .createObjectNode()
                .put("bid_strategy", "lowest_cost")
                .put("bid_model", dice.oneOf(MODELS).name);
        ArrayNode modifiers = fields.putArray("bid_modifiers");
        modify(modifiers, dice, "countries", 4, () -> dice.oneOf(dice.oneOf(Market.COUNTRIES)));
        switch (dice.below(4)) {
            case 0 -> modify(modifiers, dice, "exchanges", 1, () -> dice.chance(0.5) ? "default" : "final-losses");
            case 1 -> modify(modifiers, dice, "device_types", 1, () -> dice.oneOf(DEVICE_TYPES));
            case 2 -> modify(modifiers, dice, "segments", 5, () -> popular(dice, Market.SEGMENTS));
            default -> modify(modifiers, dice, "properties", 10, () -> popular(dice, Market.PROPERTIES));
        }
        return fields;
    }

    /** The fields that cap a campaign. A fifth have a second cap, and half bid on unknown users. */
    public ObjectNode caps(int campaign) {
        var dice = new Dice(workload.spec().seed(), Dice.Subject.CAPS, 0, campaign);
        ObjectNode fields = Json.MAPPER.createObjectNode().put("unknown_users", dice.chance(0.5) ? "bid" : "skip");
        ArrayNode caps = fields.putArray("frequency_caps");
        caps.addObject().put("impressions", dice.zipf(1, 11)).put("per", dice.oneOf(CAP_PERIODS));
        if (dice.chance(0.2)) {
            caps.addObject().put("impressions", 1).put("per", dice.between(1, 30) + "m");
        }
        return fields;
    }

    private static void modify(ArrayNode modifiers, Dice dice, String list, int most, Supplier<String> value) {
        ObjectNode modifier = modifiers.addObject().put("factor", "0." + dice.between(60, 99));
        ArrayNode values = modifier.putObject("targeting").putArray(list);
        Stream.generate(value).limit(dice.between(1, most)).distinct().forEachOrdered(values::add);
    }

    private static String popular(Dice dice, List<String> names) {
        return names.get(dice.zipf(1, names.size() + 1) - 1);
    }
}
