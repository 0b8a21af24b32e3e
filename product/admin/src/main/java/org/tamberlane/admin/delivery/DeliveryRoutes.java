package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.tamberlane.admin.campaigns.CampaignView;
import org.tamberlane.admin.fleet.FleetBoard;
import org.tamberlane.admin.fleet.FleetView;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.pacing.Plan;
import org.tamberlane.books.report.Standing;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.meaning.Flaws;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.Traffic;

/** How one campaign's day is going: why it is or is not bidding, and where its money is. */
public record DeliveryRoutes(
        Shards shards, Funnels funnels, FleetBoard board, Supplier<FleetView> view, Supplier<FleetConfig> fleet) {
    private static final int PLAN_STEPS = 48;

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/campaigns/{id}/funnel", this::funnel).scoped(),
                Route.get("/v1/campaigns/{id}/money", this::money).scoped());
    }

    private void funnel(Call call) throws IOException {
        Situation situation = situation(call);
        Standing standing = situation.standing();
        Funnels.Funnel funnel =
                funnels.of(call.id(), standing.number(), (int) standing.day().toEpochDay());
        Campaign campaign = call.unpack(situation.packed());
        List<NodeReport> bidders = board.liveBidders();
        List<BudgetLeft> budgets = budgets(call, situation);
        Shard first = shards.all().getFirst();
        try {
            first.catchUpOrRefuse();
        } catch (UnavailableException _) {
            // Bidders too go on with what they last had from it.
        }
        Shared shared = first.read(books -> Shared.read(books, campaign.offer()));
        var diagnosis = new Diagnosis(
                situation, RestoreWaits.of(situation, shards), budgets, campaign, shared, fleet.get(), bidders);
        BiddingHours hours = situation.hours();
        Funnels.Lately lately = funnels.lately(funnel, situation.settingsKey());
        if (lately.secondsSinceBid() > Verdict.PRESENT_SECONDS) {
            diagnosis.checkDelay(situation, hours);
        }
        var around = new Verdict.Fleet(
                view.get().regions(List.of(situation.stops())),
                diagnosis.stoppedExchanges(),
                bidders.stream().map(NodeReport::traffic).reduce(Traffic.NONE, Traffic::plus));
        String heldBackBy = situation.longHoldsAreFull()
                ? "the limit on its money in long billing windows"
                : situation.money().total() < situation.money().budget()
                        ? "its total budget"
                        : campaign.pacing() == Campaign.Pacing.ASAP
                                ? "the wait for money to reach the bidders"
                                : "pacing";
        Verdict verdict = Verdict.of(diagnosis.obstacles(), lately, around, heldBackBy);
        ObjectNode json =
                heading(situation).put("state", Json.name(verdict.state())).put("summary", verdict.summary());
        json.put("held_long", Money.format(situation.heldLongNanoUsd()));
        ArrayNode problems = json.putArray("problems");
        diagnosis
                .obstacles()
                .forEach(each -> problems.addObject().put("code", each.code()).put("detail", each.detail()));
        Collections.min(budgets, Comparator.comparingLong(BudgetLeft::unbid))
                .writeTo(json.putObject("binding_budget"), call.id());
        json.set("warnings", CampaignView.warnings(Flaws.of(campaign)));
        Shortfall.of(situation, hours, budgets).ifPresent(shortfall -> shortfall.writeTo(json));
        json.put("time_zone_edition", situation.zoneEdition());
        long sinceMillis = Math.max(standing.dayStartMillis(), funnels.startMillis());
        List<String> unknown = around.regionsThatAre(FleetView.RegionState.UNKNOWN);
        unknown.forEach(json.putArray("unknown_regions")::add);
        json.put("since", time(sinceMillis)).put("complete", unknown.isEmpty() && !funnels.hasGapSince(sinceMillis));
        funnel.today().writeTo(json).put("won", standing.wins());
        funnel.recent().writeTo(json.putObject("recent"));
        call.reply().json(200, json);
    }

    private List<BudgetLeft> budgets(Call call, Situation situation) {
        if (!situation.groups().isEmpty()) {
            shards.catchUp(call.seen());
        }
        return BudgetLeft.over(situation, shards);
    }

    private void money(Call call) throws IOException {
        Situation situation = situation(call);
        Standing standing = situation.standing();
        List<BudgetLeft> budgets = budgets(call, situation);
        ObjectNode json = heading(situation)
                .put("time", time(situation.wallMillis()))
                .put("day_start", time(standing.dayStartMillis()))
                .put("day_end", time(standing.dayEndMillis()))
                .put("day_time_zone", situation.dayZoneName())
                .put("budget", Money.format(standing.budgetNanoUsd()))
                .put("charged", Money.format(standing.chargedNanoUsd()))
                .put("written_off", Money.format(situation.writtenOffNanoUsd()))
                .put("awaiting_outcome", Money.format(standing.awaitingNanoUsd()))
                .put("held_long", Money.format(situation.heldLongNanoUsd()))
                .put("free", Money.format(BudgetLeft.freeNanoUsd(situation, budgets)))
                .put("own_free", Money.format(situation.ownFreeNanoUsd()))
                .put("refused", Money.format(standing.refused().nanoUsd()))
                .put("refused_earlier", Money.format(standing.refused().earlierNanoUsd()))
                .put("paced_cpm", Money.format(1_000 * situation.priceNanoUsd()))
                .put("charged_all_days", Money.format(standing.lifetimeChargedNanoUsd()));
        if (standing.wins() > 0) {
            json.put(
                    "paid_cpm",
                    Money.format(BigInteger.valueOf(standing.chargedNanoUsd() / standing.wins())
                            .multiply(BigInteger.valueOf(1_000))));
        }
        ObjectNode leased = json.putObject("leased");
        standing.leasedNanoUsdByRegion().forEach((region, nanoUsd) -> leased.put(region, Money.format(nanoUsd)));
        BiddingHours hours = situation.hours();
        Shortfall.of(situation, hours, budgets).ifPresent(shortfall -> shortfall.writeTo(json));
        ArrayNode points = json.putArray("plan");
        long from = situation.money().openedMillis();
        long to = situation.allHours().endMillis();
        if (situation.campaign().pacing() != Campaign.Pacing.ASAP && from < to) {
            Plan plan = Plan.fromOpening(situation.money(), hours, situation.planMark());
            LongFunction<String> planned = millis -> Money.format(plan.plannedNanoUsd(millis));
            json.put("planned", planned.apply(situation.wallMillis()));
            for (int step = 0; step <= PLAN_STEPS; step++) {
                long millis = from + (to - from) * step / PLAN_STEPS;
                points.addObject().put("time", time(millis)).put("planned", planned.apply(millis));
            }
        }
        call.reply().json(200, json);
    }

    private Situation situation(Call call) {
        return call.readCampaign(shards, call.id(), books -> Situation.read(books, call.id()));
    }

    private static ObjectNode heading(Situation situation) {
        return Json.MAPPER
                .createObjectNode()
                .put("campaign", situation.campaign().id())
                .put("day", situation.standing().day().toString());
    }

    private static String time(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).toString();
    }
}
