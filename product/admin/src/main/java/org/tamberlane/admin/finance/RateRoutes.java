package org.tamberlane.admin.finance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Attempt;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.ConditionalWrite;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.VersionCondition;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Currencies;
import org.tamberlane.campaign.Rates;
import org.tamberlane.campaign.json.Fields;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.RateTable;

/** The rates of other currencies. They are all in the first shard, so one log entry replaces them everywhere. */
public record RateRoutes(Shards shards) {
    private static final Logger LOG = LoggerFactory.getLogger(RateRoutes.class);

    /** Every permit names them. */
    private static final int MOST_RATES = 200;

    private static final BigDecimal LARGEST_RATE = BigDecimal.valueOf(1_000);
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,9}(\\.[0-9]{1,30})?([eE][+-]?[0-9]{1,2})?");

    /** A change of more than one part in so many is steep. */
    private static final int STEEP = 10;

    public List<Route> routes() {
        return List.of(Route.get("/v1/rates", this::send), Route.write("PUT", "/v1/rates", this::replace, "force"));
    }

    private void replace(Call call) throws IOException {
        ObjectNode json = call.jsonAtOnce();
        SortedMap<Integer, Long> wanted = new Value(json, "").object(RateRoutes::read);
        long key = call.write().key(json);
        if (call.write().commit(() -> attempt(call, json, wanted, key))) {
            LOG.info("{} set the rates: {}", call.actor(), json.get("rates"));
        }
        send(call);
    }

    /** Its result is false for a repeat. */
    private Attempt<Boolean> attempt(Call call, ObjectNode json, SortedMap<Integer, Long> wanted, long key) {
        ConditionalWrite write = call.write();
        Shard shard = shards.all().getFirst();
        shard.catchUpOrRefuse();
        if (shard.read(books -> books.state().knowsKey(key))) {
            return Attempt.made(false);
        }
        RateTable stored = terms().rates();
        if (!stored.picoUsdByCurrency().equals(wanted)) {
            requireVersion(write.version(), json, stored.version());
            if (!write.passesFence(shard, (state, fence) -> !state.rateEdits().areSetAfter(fence))) {
                return Attempt.fenced("rates");
            }
            if (!call.query().flag("force")) {
                requireGentle(shard.read(books -> books.state().rateEdits().lastRates()), wanted);
            }
        }
        return switch (shard.submit(new EditCommand.SetRates(wanted, stored.version(), key, write.fenceAt(shard)))) {
            case Result.Done _ -> Attempt.made(true);
            // The books say the same of a stale version. The next attempt tells the two apart.
            case Result.Fenced _ -> Attempt.overtaken("rates");
            case Result other -> throw new IllegalStateException("the rates were not set: " + other);
        };
    }

    private static SortedMap<Integer, Long> read(Fields fields) {
        // What was read can be written back.
        fields.optional("version", value -> value.wholeNumber(0, Long.MAX_VALUE));
        Stream.of("set_time", "expiry_time", "stale").forEach(name -> fields.optional(name, Value::node));
        Value table = fields.required("rates");
        if (!table.node().isObject() || table.node().size() > MOST_RATES) {
            throw table.invalid("must be an object of up to " + MOST_RATES + " rates, such as {\"EUR\": \"1.08\"}");
        }
        SortedMap<Integer, Long> rates = new TreeMap<>();
        for (Map.Entry<String, JsonNode> entry : table.node().properties()) {
            if (!Currencies.isCode(entry.getKey())) {
                throw new Value(TextNode.valueOf(entry.getKey()), "rates")
                        .mustBe("keyed by codes of three capitals, such as EUR");
            }
            var rate = new Value(entry.getValue(), "rates." + entry.getKey());
            if (Currencies.of(entry.getKey()) != Currencies.USD) {
                rates.put(Currencies.of(entry.getKey()), picoUsd(rate));
            } else if (picoUsd(rate) != Rates.OF_DOLLAR) {
                throw rate.mustBe("1");
            }
        }
        return rates;
    }

    /** A rate that a script has inverted has more decimals than are kept, so it is rounded. */
    private static long picoUsd(Value value) {
        if (DECIMAL.matcher(value.node().asText()).matches()) {
            BigDecimal rate = new BigDecimal(value.node().asText()).setScale(Rates.DECIMALS, RoundingMode.HALF_EVEN);
            if (rate.signum() > 0 && rate.compareTo(LARGEST_RATE) <= 0) {
                return rate.unscaledValue().longValueExact();
            }
        }
        throw value.mustBe("the dollars for one unit, above 0 and up to " + LARGEST_RATE);
    }

    private static void requireVersion(VersionCondition condition, ObjectNode json, long version) {
        if (!condition.allows(version)
                || (json.hasNonNull("version") && json.get("version").asLong() != version)) {
            throw VersionCondition.stale("the table of rates", version);
        }
    }

    private static void requireGentle(Map<Integer, Long> stored, Map<Integer, Long> wanted) {
        if (wanted.isEmpty()) {
            throw new Problem(
                            Problem.Status.CONFLICT,
                            "rates is empty, which would stop all bids in other currencies; add force=true if that is meant")
                    .about("rates");
        }
        wanted.forEach((currency, rate) -> {
            long before = stored.getOrDefault(currency, rate);
            if (Math.abs(rate - before) * STEEP > before) {
                String field = "rates." + Currencies.code(currency);
                throw new Problem(
                                Problem.Status.CONFLICT,
                                "%s would move by more than 10%%, from %s to %s; add force=true if that is meant"
                                        .formatted(field, text(before), text(rate)))
                        .about(field);
            }
        });
    }

    private void send(Call call) throws IOException {
        Shards.catchUp(shards.all().getFirst(), call.seen());
        LedgerTerms terms = terms();
        RateTable table = terms.rates();
        Map<String, String> rates = new TreeMap<>();
        table.picoUsdByCurrency().forEach((currency, rate) -> rates.put(Currencies.code(currency), text(rate)));
        ObjectNode json = Json.MAPPER.createObjectNode();
        rates.forEach(json.putObject("rates")::put);
        json.put("version", table.version()).put("stale", !rates.isEmpty() && table.isStale(terms.wallMillis()));
        if (!rates.isEmpty()) {
            Instant set = Instant.ofEpochMilli(table.setMillis());
            json.put("set_time", set.toString())
                    .put("expiry_time", set.plusMillis(RateTable.LIFE_MILLIS).toString());
        }
        call.reply().header("ETag", "\"" + table.version() + "\"");
        call.reply().json(200, json);
    }

    private LedgerTerms terms() {
        return shards.all().getFirst().read(books -> books.state().timeline().terms());
    }

    private static String text(long picoUsd) {
        return BigDecimal.valueOf(picoUsd, Rates.DECIMALS).stripTrailingZeros().toPlainString();
    }
}
