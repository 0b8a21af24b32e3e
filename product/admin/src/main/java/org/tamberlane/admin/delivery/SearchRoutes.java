package org.tamberlane.admin.delivery;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.admin.http.Advertisers;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.CampaignTerms;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/** Finds campaigns by id, name or advertiser, with today's spend. It scans their terms and decodes none of them. */
public record SearchRoutes(Shards shards) {
    private static final int DEFAULT_PAGE = 50;
    private static final int MAX_PAGE = 1_000;

    /** Judging a campaign means working out its plan, so only the largest budgets are. */
    private static final int MOST_JUDGED = 5_000;

    private enum Sort {
        CHARGED,
        BUDGET,
        ID
    }

    private enum Match {
        /** Only the closest kind of match that finds anything, so that one advertiser's totals hold no other's. */
        BEST,
        PART
    }

    /** How a campaign fits the text, closest first. */
    private enum Fit {
        ADVERTISER,
        ADVERTISER_IN_ANY_CASE,
        ID,
        ID_IN_ANY_CASE,
        PART,
        NONE
    }

    private record Row(CampaignTerms terms, long chargedNanoUsd, long heldNanoUsd, boolean hasEnded) {
        long budgetNanoUsd() {
            return terms.dailyNanoUsd();
        }

        Fit fit(String text, String lowerCase) {
            String id = terms.id().toLowerCase(Locale.ROOT);
            String advertiser = terms.advertiser().toLowerCase(Locale.ROOT);
            if (advertiser.equals(lowerCase)) {
                return terms.advertiser().equals(text) ? Fit.ADVERTISER : Fit.ADVERTISER_IN_ANY_CASE;
            } else if (id.equals(lowerCase)) {
                return terms.id().equals(text) ? Fit.ID : Fit.ID_IN_ANY_CASE;
            }
            String name = terms.naming().name();
            boolean isPart = id.contains(lowerCase)
                    || advertiser.contains(lowerCase)
                    || (name != null && name.toLowerCase(Locale.ROOT).contains(lowerCase));
            return isPart ? Fit.PART : Fit.NONE;
        }
    }

    public List<Route> routes() {
        return List.of(Route.get(
                        "/v1/campaign-search",
                        this::search,
                        "q",
                        "match",
                        "advertiser",
                        "order",
                        "status",
                        "underspending",
                        "sort",
                        "page",
                        "limit")
                .scoped()
                .in(Lane.SEARCH));
    }

    private void search(Call call) throws IOException {
        String text = call.query().text("q").orElse("").strip();
        Match match = call.query().choice("match", Match.values()).orElse(Match.BEST);
        Optional<Campaign.Status> status = call.query().choice("status", Campaign.Status.values());
        Advertisers advertisers = call.askedAdvertisers();
        String order = call.query().text("order").orElse(null);
        Sort sort = call.query().choice("sort", Sort.values()).orElse(Sort.CHARGED);
        int limit = call.query().integer("limit", DEFAULT_PAGE, MAX_PAGE);
        long skipped = (call.query().integer("page", 1, Integer.MAX_VALUE) - 1L) * limit;
        String lowerCase = text.toLowerCase(Locale.ROOT);
        Map<Fit, List<Row>> byFit = shards.onEach(shard -> rows(Shards.catchUp(shard, call.seen()))).stream()
                .flatMap(List::stream)
                .filter(row -> advertisers.includes(row.terms().advertiser()))
                .filter(row -> order == null || order.equals(row.terms().order()))
                .collect(Collectors.groupingBy(row -> row.fit(text, lowerCase)));
        byFit.remove(Fit.NONE);
        // Before the status is looked at, or an advertiser with no paused campaigns would be shown another's.
        Fit best = match == Match.PART
                ? Fit.PART
                : byFit.keySet().stream().min(Fit::compareTo).orElse(Fit.PART);
        List<Row> found = new ArrayList<>();
        int others = 0;
        for (Map.Entry<Fit, List<Row>> fit : byFit.entrySet()) {
            List<Row> rows = fit.getValue().stream()
                    .filter(row -> status.map(row.terms().status()::equals).orElse(true))
                    .toList();
            if (fit.getKey().compareTo(best) <= 0) {
                found.addAll(rows);
            } else {
                others += rows.size();
            }
        }
        long unjudged = call.query().flag("underspending") ? keepUnderspending(found) : 0;
        ObjectNode json = Json.MAPPER
                .createObjectNode()
                .put("found", found.size())
                .put(
                        "matched",
                        switch (best) {
                            case ADVERTISER, ADVERTISER_IN_ANY_CASE -> "advertiser";
                            case ID, ID_IN_ANY_CASE -> "id";
                            case PART, NONE -> "part";
                        })
                .put("others", others)
                .put("unjudged", unjudged)
                .put("budget", sum(found, Row::budgetNanoUsd))
                .put(
                        "archived_budget",
                        sum(found, row -> row.terms().status() == Campaign.Status.ARCHIVED ? row.budgetNanoUsd() : 0))
                .put("charged", sum(found, Row::chargedNanoUsd))
                .put("held", sum(found, Row::heldNanoUsd));
        ArrayNode page = json.putArray("campaigns");
        found.stream().sorted(order(sort)).skip(skipped).limit(limit).forEach(row -> write(row, page.addObject()));
        call.reply().json(200, json);
    }

    /** Returns how many active ones it left out unjudged. */
    private long keepUnderspending(List<Row> rows) {
        rows.removeIf(row -> row.terms().status() != Campaign.Status.ACTIVE);
        long unjudged = Math.max(0, rows.size() - MOST_JUDGED);
        List<String> ids = rows.stream()
                .sorted(order(Sort.BUDGET))
                .limit(MOST_JUDGED)
                .map(row -> row.terms().id())
                .toList();
        var budgets = new BudgetLeft.OfGroups(shards);
        Set<String> behind = new HashSet<>();
        for (Shard shard : shards.all()) {
            List<Situation> situations = new ArrayList<>();
            Shards.readEach(
                    shard,
                    ids.stream().filter(id -> shards.of(id).equals(shard)).iterator(),
                    (books, id) -> Situation.read(books, id).ifPresent(situations::add));
            situations.stream()
                    .filter(each ->
                            Shortfall.of(each, each.hours(), budgets.over(each)).isPresent())
                    .forEach(each -> behind.add(each.campaign().id()));
        }
        rows.removeIf(row -> !behind.contains(row.terms().id()));
        return unjudged;
    }

    private static List<Row> rows(Shard shard) {
        List<Row> rows = new ArrayList<>();
        int count = shard.read(books -> books.state().campaigns().size());
        Shards.readEach(shard, IntStream.range(0, count).iterator(), (books, number) -> {
            CampaignBook book = books.state().campaign(number);
            if (book != null && !book.isDeleted()) {
                rows.add(new Row(
                        book.terms(),
                        book.today().chargedNanoUsd(),
                        book.today().heldNanoUsd(),
                        book.terms().endMillis() <= books.state().timeline().wallMillis()));
            }
        });
        return rows;
    }

    private static Comparator<Row> order(Sort sort) {
        Comparator<Row> byId = Comparator.comparing(row -> row.terms().id());
        return switch (sort) {
            case CHARGED ->
                Comparator.comparingLong(Row::chargedNanoUsd).reversed().thenComparing(byId);
            case BUDGET ->
                Comparator.comparingLong(Row::budgetNanoUsd).reversed().thenComparing(byId);
            case ID -> byId;
        };
    }

    private static String sum(List<Row> rows, ToLongFunction<Row> nanoUsd) {
        return Money.format(rows.stream()
                .mapToLong(nanoUsd)
                .mapToObj(BigInteger::valueOf)
                .reduce(BigInteger.ZERO, BigInteger::add));
    }

    private static void write(Row row, ObjectNode json) {
        CampaignTerms terms = row.terms();
        json.put("id", terms.id())
                .put("advertiser", terms.advertiser())
                .put("status", Json.name(terms.status()))
                .put("ended", row.hasEnded())
                .put("pacing", Json.name(terms.pacing()))
                .put("bid_cpm", Money.format(terms.priceNanoUsd() * 1000))
                .put("budget", Money.format(row.budgetNanoUsd()))
                .put("charged", Money.format(row.chargedNanoUsd()))
                .put("held", Money.format(row.heldNanoUsd()));
        if (terms.naming().name() != null) {
            json.put("name", terms.naming().name());
        }
    }
}
