package org.tamberlane.exchange.campaigns;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tamberlane.exchange.Json;
import org.tamberlane.exchange.workload.Campaign;

/**
 * A workload's advertisers and orders, as the admin API takes them. Each advertiser's campaigns are put in orders of four.
 *
 * @param bodyByPath the JSON of each
 */
record Groups(Map<String, String> bodyByPath, Map<String, String> orderByCampaign) {
    private static final int CAMPAIGNS_PER_ORDER = 4;

    /** @param budgetShare a group's daily budget, as a share of the sum of its campaigns'. With zero there are none. */
    static Groups of(List<Campaign> campaigns, double budgetShare) {
        var groups = new Groups(new LinkedHashMap<>(), new HashMap<>());
        campaigns.stream()
                .filter(_ -> budgetShare > 0)
                .collect(Collectors.groupingBy(Campaign::advertiser))
                .forEach((advertiser, all) -> {
                    groups.bodyByPath.put(
                            "/v1/advertisers/" + advertiser,
                            withBudget(all, budgetShare).toString());
                    all.stream()
                            .gather(Gatherers.windowFixed(CAMPAIGNS_PER_ORDER))
                            .forEach(members -> {
                                String order = "order-" + members.getFirst().id();
                                groups.bodyByPath.put(
                                        "/v1/orders/" + order,
                                        withBudget(members, budgetShare)
                                                .put("advertiser", advertiser)
                                                .toString());
                                members.forEach(member -> groups.orderByCampaign.put(member.id(), order));
                            });
                });
        return groups;
    }

    private static ObjectNode withBudget(List<Campaign> members, double share) {
        double cents =
                members.stream().mapToDouble(Campaign::dailyBudgetNanoUsd).sum() * share / 1e7;
        return Json.MAPPER.createObjectNode().put("daily_budget", BigDecimal.valueOf((long) Math.ceil(cents), 2));
    }
}
