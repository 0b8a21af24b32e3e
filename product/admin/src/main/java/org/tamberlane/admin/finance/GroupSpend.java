package org.tamberlane.admin.finance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.Totals;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.books.state.GroupBook;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/** What the campaigns of one advertiser or order have spent between them, beside its budgets. */
public record GroupSpend(GroupId.Kind kind, Shards shards, Function<GroupId, Optional<Group>> inForce) {
    /** Members that are read together can't show the same money twice, as it passes from one to another. */
    private static final int READ_TOGETHER = 2_000;

    private record Member(CampaignHistory history, BigInteger charged, long held) {}

    public List<Route> routes() {
        return List.of(Route.get("/v1/" + Json.name(kind) + "s/{id}/spend", this::send, "day")
                .scoped());
    }

    /** The daily budget that a group had on a date, if any. */
    static OptionalLong budgetOn(Shards shards, GroupId id, LocalDate day) {
        long budget = shards.all().getFirst().read(books -> {
            GroupBook book = books.state().groups().get(id);
            return book == null ? Limits.UNLIMITED : book.budgetNanoUsd((int) day.toEpochDay());
        });
        return budget == Limits.UNLIMITED ? OptionalLong.empty() : OptionalLong.of(budget);
    }

    private void send(Call call) throws IOException {
        GroupId id = call.groupId(kind);
        Optional<LocalDate> asked = call.query().day("day");
        shards.catchUp(call.seen());
        Optional<Group> group = inForce.apply(id);
        List<Member> members = shards.onEach(shard -> members(shard, id)).stream()
                .flatMap(List::stream)
                .toList();
        if ((group.isEmpty() && members.isEmpty())
                || !call.advertisers()
                        .includes(group.map(Group::advertiser)
                                .orElseGet(
                                        () -> members.getFirst().history.today().advertiser()))) {
            throw Problem.noGroup(id);
        }
        LocalDate today = members.stream()
                .map(member -> member.history.today().day())
                .max(Comparator.naturalOrder())
                .filter(_ -> group.map(Group::dailyBudget).isEmpty())
                .orElseGet(() -> today(id));
        LocalDate day = asked.orElse(today);
        List<DaySpend> days = members.stream()
                .flatMap(member ->
                        asked.isPresent() || group.map(Group::dailyBudget).isPresent()
                                ? member.history.spend(day).stream()
                                : Stream.of(member.history.today()))
                .toList();
        if (days.isEmpty() && !day.equals(today)) {
            throw new Problem(Problem.Status.NOT_FOUND, "no campaign of the " + id + " has a record of the day " + day)
                    .about("day");
        }

        var line = new ByteArrayOutputStream();
        List<String> columns = new ArrayList<>(kind == GroupId.Kind.ORDER ? List.of("order") : List.of());
        columns.addAll(List.of("advertiser", "total_budget", "total_charged", "total_held", "day"));
        columns.addAll(Sum.COLUMNS);
        var table = new Table(Table.Format.JSONL, columns, line);
        if (kind == GroupId.Kind.ORDER) {
            table.text(id.name());
        }
        table.text(group.map(Group::advertiser).orElse(id.name()))
                .text(group.map(Group::totalBudget).map(Money::toString).orElse(null))
                .money(members.stream().map(Member::charged).reduce(BigInteger.ZERO, BigInteger::add))
                .money(members.stream()
                        .map(member -> BigInteger.valueOf(member.held))
                        .reduce(BigInteger.ZERO, BigInteger::add))
                .text(day.toString());
        days.stream()
                .map(Sum::of)
                .reduce(Sum.of(Totals.NONE), Sum::plus)
                .under(budgetOn(shards, id, day))
                .write(
                        table,
                        day.isBefore(today)
                                && days.stream().allMatch(DaySpend::isFinal)
                                && members.stream()
                                        .allMatch(member -> day.isBefore(
                                                member.history.today().day())));
        table.finish();
        call.reply().send(200, "application/json", line.toByteArray());
    }

    private LocalDate today(GroupId id) {
        return LocalDate.ofEpochDay(shards.all()
                .getFirst()
                .read(books ->
                        Objects.requireNonNull(books.state().groups().get(id)).today()));
    }

    private static List<Member> members(Shard shard, GroupId id) {
        return shard
                .read(books -> books.state().groups().membersOf(id).stream()
                        .map(book -> book.terms().id())
                        .toList())
                .stream()
                .gather(Gatherers.windowFixed(READ_TOGETHER))
                .flatMap(some ->
                        shard
                                .read(books -> some.stream()
                                        .flatMap(campaign -> member(books, campaign).stream())
                                        .toList())
                                .stream())
                .toList();
    }

    private static Optional<Member> member(Books books, String campaign) {
        return Optional.ofNullable(books.state().campaignsById().get(campaign))
                .map(CampaignBook::budget)
                .map(budget -> new Member(
                        books.reports().history(campaign).orElseThrow(),
                        budget.exactLifetimeChargedNanoUsd(),
                        budget.lifetimeCommittedNanoUsd() - budget.lifetimeChargedNanoUsd()));
    }
}
