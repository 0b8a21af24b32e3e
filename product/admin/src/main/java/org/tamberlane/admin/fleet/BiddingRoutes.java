package org.tamberlane.admin.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Condition;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.EditCommand.Switch;
import org.tamberlane.books.command.EditCommand.Switch.Scope;
import org.tamberlane.campaign.json.Fields;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.json.Value;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.node.config.AdminToken.Role;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.RegionConfig;

/** The stop switches: one for the fleet, and one for each region and exchange. Every shard keeps its own copy. */
public record BiddingRoutes(Shards shards, StopSwitches switches, Supplier<FleetConfig> fleet) {
    private static final Logger LOG = LoggerFactory.getLogger(BiddingRoutes.class);

    /** Every permit names them. */
    private static final int MOST_STOPS = 1_000;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/bidding", call -> send(call, switches.read(call.seen())))
                        .scoped(),
                new Route("PUT", "/v1/bidding", Role.OPERATE, List.of(), this::turn).honouring(Condition.values()));
    }

    private void turn(Call call) throws IOException {

        ObjectNode json = call.jsonAtOnce();
        Switch turn = new Value(json, "").object(this::read);
        // A switch has no version, but no header may keep a stop from applying.
        if (!turn.stopped()) {
            Condition.VERSION.refuseIn(call);
        }
        Switch once = turn.withKey(call.write().key(json)).by(call.actor());
        if (turn.stopped()
                && turn.scope() != Scope.EVERYTHING
                && switches.onThisNode().stream().map(turn::applyTo).anyMatch(BiddingRoutes::namesTooMany)) {
            throw new Problem(
                    Problem.Status.FULL,
                    "at most " + MOST_STOPS
                            + " regions and exchanges can be stopped; start those that have left the fleet file");
        }
        if (turn.scope() == Scope.DRAIN && !shards.all().stream().allMatch(BiddingRoutes::knowsDrains)) {
            throw Problem.invalid("drain", "needs `ledger upgrade` first");
        }
        List<Stops> afterwards = switches.turn(once, call.write(), call.seen());
        LOG.info("{} turned a stop switch: {}", call.actor(), turn);
        send(call, afterwards);
    }

    private static boolean knowsDrains(Shard shard) {
        return shard.read(books -> books.state().timeline().format()) >= Format.DRAINED_REGIONS;
    }

    private static boolean namesTooMany(Stops stops) {
        return stops.regions().size()
                        + stops.exchanges().size()
                        + stops.drained().size()
                > MOST_STOPS;
    }

    private Switch read(Fields fields) {
        List<String> regions =
                fleet.get().regions().stream().map(RegionConfig::name).toList();
        List<String> exchanges =
                fleet.get().exchanges().stream().map(ExchangeConfig::name).toList();
        if (Boolean.TRUE.equals(fields.optional("drain", Value::flag))) {
            for (String other : List.of("enabled", "exchange")) {
                if (fields.optional(other, value -> value) != null) {
                    throw fields.invalid(other, "cannot go with drain, which takes only a region");
                }
            }
            return new Switch(Scope.DRAIN, known(fields.required("region"), regions, Stops::drained), true);
        }
        boolean enabled = fields.required("enabled").flag();
        String region = fields.optional("region", value -> known(value, regions, BiddingRoutes::stoppedOrDrained));
        String exchange = fields.optional("exchange", value -> known(value, exchanges, Stops::exchanges));
        if (region != null && exchange != null) {
            throw fields.invalid("exchange", "cannot go with region; each has a switch of its own");
        }
        if (region != null) {
            return new Switch(Scope.REGION, region, !enabled);
        }
        return exchange != null
                ? new Switch(Scope.EXCHANGE, exchange, !enabled)
                : new Switch(Scope.EVERYTHING, "", !enabled);
    }

    private static List<String> stoppedOrDrained(Stops stops) {
        return Stream.concat(stops.regions().stream(), stops.drained().stream()).toList();
    }

    /** A name that has left the configuration can still be started. */
    private String known(Value value, List<String> configured, Function<Stops, List<String>> stopped) {
        String name = value.line();
        if (!configured.contains(name)
                && switches.onThisNode().stream().map(stopped).noneMatch(names -> names.contains(name))) {
            throw value.mustBe("one of " + String.join(", ", configured));
        }
        return name;
    }

    /** Shards that are apart, as a failed command or an earlier format leaves them, show as stopped wherever one of them is. */
    private static void send(Call call, List<Stops> stops) throws IOException {
        ObjectNode json =
                Json.MAPPER.createObjectNode().put("enabled", stops.stream().noneMatch(Stops::everything));
        inAny(stops, Stops::regions).forEach(json.putArray("stopped_regions")::add);
        inAny(stops, Stops::exchanges).forEach(json.putArray("stopped_exchanges")::add);
        inAny(stops, Stops::drained)
                .forEach(name -> json.withArray("drained_regions").add(name));
        if (stops.stream().distinct().count() > 1) {
            json.put("shards_differ", true);
        }
        call.reply().json(200, json);
    }

    private static Stream<String> inAny(List<Stops> stops, Function<Stops, List<String>> stopped) {
        return stops.stream().map(stopped).flatMap(List::stream).distinct().sorted();
    }
}
