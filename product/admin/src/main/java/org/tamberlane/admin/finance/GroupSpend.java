package org.tamberlane.admin.finance;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tamberlane.admin.http.Call;
import org.tamberlane.admin.http.Lane;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Table;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.Books;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.books.report.DaySpend;
import org.tamberlane.books.report.OrderOfDays;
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

    /** A group of more is a large read. */
    private static final int FEW_MEMBERS = 200;

    /** @param firstDay the first epoch day that is shown under the group */
    private record Member(CampaignHistory history, int firstDay, BigInteger charged, long held) {}

    /**
     * What one or more members come to.
     *
     * @param hasDay whether any has a record of the day that is summed
     * @param earliest of their current days, as is {@code latest}
     */
    private record Members(
            BigInteger charged,
            BigInteger held,
            Sum sum,
            boolean hasDay,
            boolean isFinal,
            LocalDate earliest,
            LocalDate latest) {
        /** @param day empty for the member's current one */
        static Members of(Member member, Optional<LocalDate> day) {
            DaySpend current = member.history.today();
            Optional<DaySpend> spend = day.isPresent()
                    ? member.history.spend(day.get()).filter(_ -> day.get().toEpochDay() >= member.firstDay)
                    : Optional.of(current);
            return new Members(
                    member.charged,
                    BigInteger.valueOf(member.held),
                    spend.map(Sum::of).orElse(Sum.of(Totals.NONE)),
                    spend.isPresent(),
                    spend.map(DaySpend::isFinal).orElse(true),
                    current.day(),
                    current.day());
        }

        /** A midnight may have passed since that date was chosen. */
        Members on(LocalDate day) {
            return new Members(charged, held, sum, hasDay, isFinal, earliest, day);
        }

        Members plus(Members other) {
            return new Members(
                    charged.add(other.charged),
                    held.add(other.held),
                    sum.plus(other.sum),
                    hasDay || other.hasDay,
                    isFinal && other.isFinal,
                    earliest.isBefore(other.earliest) ? earliest : other.earliest,
                    latest.isAfter(other.latest) ? latest : other.latest);
        }
    }

    public List<Route> routes() {
        return List.of(Route.get("/v1/" + Json.name(kind) + "s/{id}/spend", this::send, "day")
                .scoped());
    }

    /** The daily budget that a group had on a date, if any. */
    static OptionalLong budgetOn(Shards shards, GroupId id, LocalDate day) {
        long budget = budgets(shards, id, day, day)[0];
        return budget == Limits.UNLIMITED ? OptionalLong.empty() : OptionalLong.of(budget);
    }

    /** The same for each of some dates, with {@link Limits#UNLIMITED} for none. */
    static long[] budgets(Shards shards, GroupId id, LocalDate first, LocalDate last) {
        return shards.all().getFirst().read(books -> {
            GroupBook book = books.state().groups().get(id);
            return LongStream.rangeClosed(first.toEpochDay(), last.toEpochDay())
                    .map(day -> book == null ? Limits.UNLIMITED : book.budgetNanoUsd((int) day))
                    .toArray();
        });
    }

    private void send(Call call) throws IOException {
        GroupId id = call.groupId(kind);
        Optional<LocalDate> asked = call.query().day("day");
        shards.catchUp(call.seen());
        Optional<Group> group = inForce.apply(id);
        int count = shards.all().stream()
                .mapToInt(shard ->
                        shard.read(books -> books.state().groups().membersOf(id).size()))
                .sum();
        if ((group.isEmpty() && (count == 0 || kind == GroupId.Kind.ORDER))
                || !call.advertisers().includes(group.map(Group::advertiser).orElse(id.name()))) {
            throw Problem.noGroup(id);
        }
        if (count > FEW_MEMBERS) {
            call.ticket().moveTo(Lane.LARGE_READ, 0);
        }
        LocalDate earliestDateOnEarth = OrderOfDays.earliestDateOnEarth(SpendRoutes.now(shards));
        Optional<LocalDate> ownToday = group.map(Group::dailyBudget).map(_ -> today(id));
        Optional<LocalDate> summed = asked.or(() -> ownToday);
        Optional<Members> members = sum(id, summed)
                .flatMap(all -> summed.isPresent() || all.earliest.equals(all.latest)
                        ? Optional.of(all)
                        : sum(id, Optional.of(all.latest)).map(again -> again.on(all.latest)));
        LocalDate today = ownToday.or(() -> members.map(Members::latest)).orElseGet(() -> today(id));
        LocalDate day = asked.orElse(today);
        if (members.filter(Members::hasDay).isEmpty() && !day.equals(today)) {
            throw new Problem(Problem.Status.NOT_FOUND, "no campaign of the " + id + " has a record of the day " + day)
                    .about("day");
        }

        var line = new ByteArrayOutputStream();
        List<String> columns = new ArrayList<>(kind == GroupId.Kind.ORDER ? List.of("order") : List.of());
        columns.addAll(List.of("advertiser", "total_budget", "total_charged", "total_held", "day"));
        columns.addAll(Sum.COLUMNS);
        var table = new Table(Table.Format.JSONL, columns, line, call.advertisers());
        if (kind == GroupId.Kind.ORDER) {
            table.text(id.name());
        }
        table.text(group.map(Group::advertiser).orElse(id.name()))
                .text(group.map(Group::totalBudget).map(Money::toString).orElse(null))
                .money(members.map(Members::charged).orElse(BigInteger.ZERO))
                .money(members.map(Members::held).orElse(BigInteger.ZERO))
                .text(day.toString());
        members.map(Members::sum)
                .orElse(Sum.of(Totals.NONE))
                .under(budgetOn(shards, id, day))
                .write(
                        table,
                        day.isBefore(today)
                                && day.isBefore(earliestDateOnEarth)
                                && members.map(all -> all.isFinal && day.isBefore(all.earliest))
                                        .orElse(true));
        table.finish();
        call.reply().send(200, "application/json", line.toByteArray());
    }

    private Optional<Members> sum(GroupId id, Optional<LocalDate> day) {
        return shards
                .onEach(shard -> members(shard, id)
                        .map(member -> Members.of(member, day))
                        .reduce(Members::plus))
                .stream()
                .flatMap(Optional::stream)
                .reduce(Members::plus);
    }

    private LocalDate today(GroupId id) {
        return LocalDate.ofEpochDay(shards.all()
                .getFirst()
                .read(books ->
                        Objects.requireNonNull(books.state().groups().get(id)).today()));
    }

    private static Stream<Member> members(Shard shard, GroupId id) {
        return shard
                .read(books -> books.state().groups().membersOf(id).stream()
                        .map(book -> book.terms().id())
                        .toList())
                .stream()
                .gather(Gatherers.windowFixed(READ_TOGETHER))
                .flatMap(some -> shard
                        .read(books -> some.stream()
                                .flatMap(campaign -> member(books, campaign, id).stream())
                                .toList())
                        .stream());
    }

    private static Optional<Member> member(Books books, String campaign, GroupId id) {
        return Optional.ofNullable(books.state().campaignsById().get(campaign))
                .map(CampaignBook::budget)
                .map(budget -> new Member(
                        books.reports().history(campaign).orElseThrow(),
                        id.kind() == GroupId.Kind.ORDER
                                ? books.reports().orderOf(campaign).firstDay()
                                : 0,
                        budget.exactLifetimeChargedNanoUsd(),
                        budget.lifetimeCommittedNanoUsd() - budget.lifetimeChargedNanoUsd()));
    }
}
