package org.tamberlane.admin.delivery;

import java.math.BigInteger;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.pacing.BiddingHours;
import org.tamberlane.books.report.Standing;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.UserRules;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.status.NodeReport;

/** Says in words why a campaign is not bidding. */
final class Diagnosis {
    /** Something that keeps a campaign from bidding at all. */
    record Obstacle(String code, String detail) {}

    static final String NO_BIDDERS = "no_bidders";

    private static final DateTimeFormatter HOUR = DateTimeFormatter.ofPattern("EEEE HH:mm", Locale.ENGLISH);

    private final List<Obstacle> obstacles = new ArrayList<>();
    private final List<String> stoppedExchanges = new ArrayList<>();

    Diagnosis(
            Situation situation,
            RestoreWaits waits,
            List<BudgetLeft> budgets,
            Campaign campaign,
            Shared shared,
            FleetConfig fleet,
            List<NodeReport> liveBidders) {
        checkFlight(
                null,
                campaign.status(),
                campaign.offer().startTime(),
                campaign.offer().endTime(),
                situation);
        checkHours(campaign.offer(), situation.allHours().zone(), Instant.ofEpochMilli(situation.wallMillis()));
        for (Group group : situation.groups()) {
            checkFlight(group.id(), group.status(), group.startTime(), group.endTime(), situation);
            check(
                    !group.admitsZone(campaign.offer().zoneName()),
                    code(group.id(), "other_time_zone"),
                    "Its " + group.id() + " has a daily budget in " + group.zoneName()
                            + ", and it needs that time zone too.");
            check(
                    situation.groupsOnOtherDates().contains(group.id()),
                    code(group.id(), "other_time_zone"),
                    "It has moved from another time zone, and waits until it is on the same date as the daily budget of its "
                            + group.id() + ".");
        }
        // Until the time is known its day may have ended, and new daily budgets wait.
        if (!situation.awaitsTime()) {
            checkMoney(situation, budgets, waits.forMidnight());
        }
        check(
                waits.forLostBids(),
                "restored",
                "The ledger was restored, and its money waits for the wins of bids that were open then. That takes a win"
                        + " window and up to 25 s more, after any long billing window that it was bidding in.");
        check(
                situation.awaitsTime(),
                "unconfirmed_time",
                "The whole ledger was down, and can't tell for how long. It waits for `ledger confirm-time`.");
        Targeting targeting = campaign.offer().targeting();
        check(
                !targeting.properties().isEmpty()
                        && targeting.properties().stream()
                                .allMatch(entry ->
                                        PropertyNames.targeted(entry).values().isEmpty()),
                "unusable_list",
                "None of its properties names a whole site or app.");
        checkBlocks("countries", folded(targeting.countries()), folded(targeting.blockedCountries()));
        checkBlocks("properties", folded(targeting.properties()), folded(targeting.blockedProperties()));
        checkBlocks("categories", folded(targeting.categories()), folded(targeting.blockedCategories()));
        checkBlocks("segments", Set.copyOf(targeting.segments()), Set.copyOf(targeting.blockedSegments()));
        checkExchanges(campaign.offer(), exchangesOf(targeting, fleet), shared);
        check(
                shared.lacksModel(),
                "unknown_model",
                "No model has the name '" + campaign.offer().pricing().model() + "'.");
        checkFleet(targeting, situation, fleet, liveBidders);
        checkAudiences(targeting.users(), shared);
    }

    List<Obstacle> obstacles() {
        return obstacles;
    }

    /** Those of its exchanges that the stop switch has stopped. */
    List<String> stoppedExchanges() {
        return stoppedExchanges;
    }

    private void checkAudiences(UserRules rules, Shared shared) {
        Predicate<String> exists = shared.audiences()::containsKey;
        List<String> missing =
                rules.blockedAudiences().stream().filter(exists.negate()).toList();
        check(
                !missing.isEmpty(),
                "unknown_audience",
                "It blocks audiences that have not been uploaded: " + String.join(", ", missing) + ".");
        check(
                !rules.audiences().isEmpty() && rules.audiences().stream().noneMatch(exists),
                "unknown_audience",
                "None of its audiences has been uploaded.");
        List<String> uploaded = rules.audiences().stream().filter(exists).toList();
        check(
                !uploaded.isEmpty() && uploaded.stream().allMatch(shared::hasExpired),
                "expired_audience",
                "Its audiences have expired: " + String.join(", ", uploaded) + ".");
    }

    /** For a campaign that has stopped bidding, with nothing else in its way. */
    void checkDelay(Situation situation, BiddingHours hours) {
        check(
                obstacles.isEmpty() && situation.delaySeconds() > 0 && !hours.includes(situation.wallMillis()),
                "shown_too_late",
                "The ads on its traffic may be shown about %d s after the bid, which is now past its end or its hours."
                        .formatted(situation.delaySeconds()));
    }

    /** @param group whose they are, or null for the campaign's own */
    private void checkFlight(
            @Nullable GroupId group,
            Campaign.Status status,
            @Nullable Instant start,
            @Nullable Instant end,
            Situation situation) {
        ZoneRules zone = situation.allHours().zone();
        Instant now = Instant.ofEpochMilli(situation.wallMillis());
        String subject = group == null ? "It" : "Its " + group;
        check(
                status != Campaign.Status.ACTIVE,
                code(group, Json.name(status)),
                subject + " is " + Json.name(status) + ".");
        check(
                start != null && now.isBefore(start),
                code(group, "not_started"),
                subject + " starts at " + local(start, zone) + ".");
        check(end != null && !now.isBefore(end), code(group, "ended"), subject + " ended at " + local(end, zone) + ".");
    }

    private static String code(@Nullable GroupId group, String problem) {
        return group == null ? problem : Json.name(group.kind()) + "_" + problem;
    }

    private void checkHours(Offer offer, ZoneRules zone, Instant now) {
        OffsetDateTime local = now.atOffset(zone.getOffset(now));
        int hour = (local.getDayOfWeek().getValue() - 1) * 24 + local.getHour();
        List<Integer> hours = offer.targeting().hoursOfWeek();
        check(
                !hours.isEmpty() && !hours.contains(hour),
                "outside_hours",
                "It is %s in its time zone, and its hours leave that out (hour %d of its week)."
                        .formatted(HOUR.format(local), hour));
    }

    private static String local(@Nullable Instant time, ZoneRules zone) {
        return time == null ? "" : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(zone.getOffset(time)));
    }

    private void checkMoney(Situation situation, List<BudgetLeft> budgets, boolean awaitsMidnight) {
        Campaign campaign = situation.campaign();
        Standing standing = situation.standing();
        long bidNanoUsd = campaign.offer().bidGrossNanoUsd();
        for (BudgetLeft budget : budgets) {
            String name = (budget.isDaily() ? "daily" : "total") + " budget of its " + budget.group();
            if (budget.group() != null && budget.unbid() < bidNanoUsd) {
                obstacles.add(
                        budget.unspent() < bidNanoUsd
                                ? new Obstacle(
                                        code(budget.group(), budget.field() + "_spent"),
                                        "The " + name + exhaustion(budget.unspent() < budget.amount()))
                                : new Obstacle(
                                        code(budget.group(), "budget_held"),
                                        "The rest of the " + name + " is held for bids that may yet win."));
            }
        }
        if (standing.budgetNanoUsd() < bidNanoUsd) {
            obstacles.add(new Obstacle("budget_too_small", "Its daily budget is less than the cost of one bid."));
        } else if (campaign.totalBudget() != null
                && standing.lifetimeChargedNanoUsd()
                                .compareTo(BigInteger.valueOf(
                                        campaign.totalBudget().nanoUsd() - bidNanoUsd))
                        > 0) {
            boolean isUsed = standing.lifetimeChargedNanoUsd().signum() > 0;
            obstacles.add(new Obstacle("total_budget_spent", "Its total budget" + exhaustion(isUsed)));
        } else if (standing.budgetNanoUsd() - standing.chargedNanoUsd() < bidNanoUsd) {
            obstacles.add(new Obstacle("daily_budget_spent", "Today's budget is spent."));
        } else if (standing.spentByWriteOffs()) {
            obstacles.add(
                    new Obstacle(
                            "budget_written_off",
                            "The rest of its budget went to wins that were written off, as late or after a restore, or to unpriced wins, which count for their whole bids."));
        } else if ((awaitsMidnight ? 0 : situation.ownFreeNanoUsd()) + situation.leasedNanoUsd() < bidNanoUsd) {
            obstacles.add(
                    awaitsMidnight
                            ? new Obstacle(
                                    "wrong_date",
                                    "It waits until midnight. Today's budget, its own or that of its order or advertiser, was bid under another date, since a restore lost a change of time zone.")
                            : new Obstacle(
                                    "budget_held",
                                    "The rest of its budget is held for bids that may yet win."
                                            + (situation.heldLongNanoUsd() == 0
                                                    ? ""
                                                    : " Of that, $%s is for long billing windows, and comes back early only if the exchange reports its losses."
                                                            .formatted(Money.format(situation.heldLongNanoUsd())))));
        }
    }

    /** Ends a sentence about a budget that has no room for a bid. */
    private static String exhaustion(boolean isUsed) {
        return isUsed ? " is spent." : " is less than the cost of one bid.";
    }

    private void checkBlocks(String list, Set<String> wanted, Set<String> blocked) {
        check(
                !wanted.isEmpty() && blocked.containsAll(wanted),
                "all_blocked",
                "All of its " + list + " are also in blocked_" + list + ".");
    }

    private void checkFleet(Targeting targeting, Situation situation, FleetConfig fleet, List<NodeReport> liveBidders) {
        Stops stops = situation.stops();
        List<String> exchanges =
                exchangesOf(targeting, fleet).stream().map(ExchangeConfig::name).toList();
        check(exchanges.isEmpty(), "unknown_exchanges", "None of its exchanges is in the fleet file.");
        exchanges.stream().filter(stops.exchanges()::contains).forEach(stoppedExchanges::add);
        boolean stopped = fleet.regions().stream()
                .allMatch(region -> exchanges.stream().allMatch(exchange -> stops.stops(region.name(), exchange)));
        check(!exchanges.isEmpty() && stopped, "stopped", "The stop switch has stopped bidding wherever it could bid.");
        UserRules users = targeting.users();
        for (Group group : situation.groups()) {
            users = users.within(group);
        }
        check(
                users.needsProfile()
                        && fleet.profiles().isEmpty()
                        && (users.unknownUsers() == UserRules.Unknown.SKIP
                                || !users.audiences().isEmpty()),
                "no_profiles",
                "It or its order or advertiser has frequency caps or audiences, and the fleet file lists no profiles node.");
        check(liveBidders.isEmpty(), NO_BIDDERS, "No bidder is reporting to this ledger node.");
    }

    private static List<ExchangeConfig> exchangesOf(Targeting targeting, FleetConfig fleet) {
        Set<String> wanted = folded(targeting.exchanges());
        return fleet.exchanges().stream()
                .filter(each -> wanted.isEmpty() || wanted.contains(each.name().toLowerCase(Locale.ROOT)))
                .toList();
    }

    /** Names approvals and rates only if they leave it no exchange between them. */
    private void checkExchanges(Offer offer, List<ExchangeConfig> exchanges, Shared shared) {
        List<String> unapproved = new ArrayList<>();
        List<String> rateless = new ArrayList<>();
        for (ExchangeConfig exchange : exchanges) {
            if (offer.creatives().stream()
                    .noneMatch(each -> each.serving().statusAt(exchange.name()).mayBid(exchange.rules()))) {
                unapproved.add(exchange.name());
            } else if (!shared.hasRate(exchange.rules().currency())) {
                rateless.add(exchange.name());
            } else {
                return;
            }
        }
        check(
                !unapproved.isEmpty(),
                "not_approved",
                "Its creatives are rejected or await approval at " + String.join(", ", unapproved) + ".");
        check(
                !rateless.isEmpty(),
                "no_rate",
                "The rate is missing or stale for the currency of " + String.join(", ", rateless) + ".");
    }

    private void check(boolean applies, String code, String detail) {
        if (applies) {
            obstacles.add(new Obstacle(code, detail));
        }
    }

    private static Set<String> folded(List<String> values) {
        return values.stream().map(value -> value.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
    }
}
