package org.tamberlane.admin.finance;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Reports;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.history.GroupChanges;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.books.state.PastTurns;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;

/** Who changed each campaign, group and stop switch, and when. */
public record ChangeRoutes(Shards shards) {
    private static final List<String> WHO_AND_WHEN = List.of("campaign", "version", "time", "actor", "day");
    private static final List<String> WHAT = List.of("field", "previous", "value");

    /** No campaign's id has a slash. */
    private static final String SWITCHES = "fleet/bidding";

    private interface Printer {
        void print(String campaign, CampaignChange change, Table table) throws IOException;
    }

    public List<Route> routes() {
        return List.of(
                Route.get("/v1/changes", this::fields, "campaign", "from", "to", "field", "actor", "format")
                        .scoped(),
                Route.get("/v1/budget-changes", this::budgets, "campaign", "from", "to", "format")
                        .scoped());
    }

    private void fields(Call call) throws IOException {
        Optional<String> onlyField = call.query().text("field");
        Optional<String> onlyActor = call.query().text("actor");
        if (call.query().text("campaign").equals(Optional.of(SWITCHES))) {
            turns(call, onlyField, onlyActor);
            return;
        }
        Iterator<Iterable<GroupChanges.Change>> ofGroups = groupChanges(call).iterator();
        Table all = send(call, WHAT, (campaign, change, table) -> {
            if (onlyActor.map(change.actor()::equals).orElse(true)) {
                for (FieldChange field : fieldsOf(campaign, change)) {
                    if (call.advertisers().maySee(field.name())
                            && onlyField.map(field::isWithin).orElse(true)) {
                        begin(campaign, change, table)
                                .text(field.name())
                                .text(field.previous())
                                .text(field.value());
                    }
                }
            }
        });
        while (ofGroups.hasNext()) {
            for (GroupChanges.Change change : ofGroups.next()) {
                for (FieldChange field : FieldChange.of(change)) {
                    if (onlyActor.map(change.actor()::equals).orElse(true)
                            && onlyField.map(field::isWithin).orElse(true)) {
                        all.text(change.after().id().path())
                                .number(change.after().version());
                        all.text(Instant.ofEpochMilli(change.wallMillis()).toString())
                                .text(change.actor())
                                .text(change.day().toString());
                        all.text(field.name()).text(field.previous()).text(field.value());
                    }
                }
            }
        }
        all.finish();
    }

    private List<FieldChange> fieldsOf(String campaign, CampaignChange change) {
        List<FieldChange> fields = new ArrayList<>(FieldChange.of(campaign, change));
        if (change.isCreation()) {
            shards.of(campaign)
                    .read(books -> Creation.read(books, campaign))
                    .ifPresent(creation -> fields.addAll(creation.fields()));
        }
        return fields;
    }

    /** Every turn reaches the first shard. */
    private void turns(Call call, Optional<String> onlyField, Optional<String> onlyActor) throws IOException {
        if (call.advertisers().isLimited()) {
            throw new Problem(Problem.Status.FORBIDDEN, "this token is limited to some advertisers");
        }
        DayRange range = DayRange.of(call.query()).orElse(DayRange.ALL);
        List<PastTurns.Dated> all = Shards.catchUp(shards.all().getFirst(), call.seen())
                .read(books -> books.state().pastTurns());
        Table table = table(call, WHAT);
        for (PastTurns.Dated each : all) {
            Turn turn = each.turn();
            FieldChange field = FieldChange.of(turn);
            Instant time = Instant.ofEpochMilli(each.wallMillis());
            LocalDate day = LocalDate.ofInstant(time, ZoneOffset.UTC);
            if (range.contains(day)
                    && onlyActor.map(turn.actor()::equals).orElse(true)
                    && onlyField.map(field::isWithin).orElse(true)) {
                table.text(SWITCHES).number(turn.number());
                table.text(time.toString()).text(turn.actor()).text(day.toString());
                table.text(field.name()).text(field.previous()).text(field.value());
            }
        }
        table.finish();
    }

    private static Table table(Call call, List<String> columns) throws IOException {
        return call.table(Stream.concat(WHO_AND_WHEN.stream(), columns.stream()).toList());
    }

    private Stream<Iterable<GroupChanges.Change>> groupChanges(Call call) {
        DayRange range = DayRange.of(call.query()).orElse(DayRange.ALL);
        Optional<String> asked = call.query().text("campaign");
        Optional<GroupId> one = asked.flatMap(GroupId::ofPath);
        if (asked.isPresent() && one.isEmpty()) {
            return Stream.of();
        }
        Shard first = Shards.catchUp(shards.all().getFirst(), call.seen());
        Function<GroupId, Optional<Iterable<GroupChanges.Change>>> changesOf = id ->
                first.read(books -> Optional.ofNullable(books.state().groups().get(id))
                        .filter(book -> call.advertisers().includes(book.group().advertiser()))
                        .map(book -> book.changes().between(books.state().history(), range.first(), range.last())));
        if (one.isPresent()) {
            return Stream.of(changesOf.apply(one.get()).orElseThrow(() -> Problem.noGroup(one.get())));
        }
        return Stream.iterate(groupAfter(first, null), Optional::isPresent, id -> groupAfter(first, id.orElseThrow()))
                .flatMap(id -> id.flatMap(changesOf).stream());
    }

    private static Optional<GroupId> groupAfter(Shard shard, @Nullable GroupId id) {
        return shard.read(books -> {
            NavigableMap<GroupId, GroupBook> all = books.state().groups().byId();
            return Optional.ofNullable(id == null ? all.firstEntry() : all.higherEntry(id))
                    .map(Map.Entry::getKey);
        });
    }

    private void budgets(Call call) throws IOException {
        if (call.query().text("campaign").flatMap(GroupId::ofPath).isPresent()) {
            throw new Problem(
                    Problem.Status.BAD_REQUEST, "this lists only campaigns; /v1/changes has a group's budgets");
        }
        List<String> columns =
                List.of("daily_budget", "previous_daily_budget", "total_budget", "previous_total_budget");
        send(call, columns, (campaign, change, table) -> {
                    if (change.changesBudgets()) {
                        Budgets before = change.budgetsBefore();
                        begin(campaign, change, table)
                                .money(change.budgets().dailyNanoUsd())
                                .text(before == null ? null : dollars(before.dailyNanoUsd()))
                                .text(dollars(change.budgets().totalNanoUsd()))
                                .text(before == null ? null : dollars(before.totalNanoUsd()));
                    }
                })
                .finish();
    }

    private Table send(Call call, List<String> columns, Printer printer) throws IOException {
        DayRange range = DayRange.of(call.query()).orElse(DayRange.ALL);
        Iterator<CampaignHistory> histories =
                histories(call, call.query().text("campaign")).iterator();
        Table table = table(call, columns);
        while (histories.hasNext()) {
            CampaignHistory history = histories.next();
            for (CampaignChange change : history.changes(range.first(), range.last())) {
                printer.print(history.today().campaign(), change, table);
            }
        }
        return table;
    }

    private Stream<CampaignHistory> histories(Call call, Optional<String> campaign) {
        if (campaign.isEmpty()) {
            shards.catchUp(call.seen());
            return shards.scan("", Reports::history)
                    .map(Optional::orElseThrow)
                    .filter(history ->
                            call.advertisers().includes(history.today().advertiser()));
        }
        String id = campaign.get();
        if (GroupId.ofPath(id).isPresent()) {
            return Stream.of();
        }
        CampaignHistory one =
                call.readCampaign(shards, id, books -> books.reports().history(id));
        return Stream.of(one);
    }

    private static Table begin(String campaign, CampaignChange change, Table table) throws IOException {
        return table.text(campaign)
                .number(change.version())
                .text(Instant.ofEpochMilli(change.wallMillis()).toString())
                .text(change.actor())
                .text(change.day().toString());
    }

    static @Nullable String dollars(@Nullable Long nanoUsd) {
        return nanoUsd == null ? null : Money.format(nanoUsd);
    }
}
