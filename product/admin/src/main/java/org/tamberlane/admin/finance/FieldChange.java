package org.tamberlane.admin.finance;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.campaigns.Difference;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.books.command.EditCommand.Switch.Scope;
import org.tamberlane.books.command.Turn;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignChange.Budgets;
import org.tamberlane.books.history.CampaignChange.Settings;
import org.tamberlane.books.history.GroupChanges;
import org.tamberlane.campaign.json.Json;

/**
 * One field of a campaign's JSON that an edit changed. A list is shown as JSON, and an absent field as null.
 *
 * @param name such as {@code bid_cpm} or {@code targeting.countries}
 */
record FieldChange(
        String name, @Nullable String previous, @Nullable String value) {
    /** Of a creation these are the id and the budgets, and {@link Creation} has the rest. */
    static List<FieldChange> of(String campaign, CampaignChange change) {
        List<FieldChange> fields = new ArrayList<>();
        if (change.isCreation()) {
            fields.add(new FieldChange("id", null, campaign));
        }
        Budgets before = change.budgetsBefore();
        Budgets after = change.budgets();
        addAmount("daily_budget", before == null ? null : before.dailyNanoUsd(), after.dailyNanoUsd(), fields);
        addAmount("total_budget", before == null ? null : before.totalNanoUsd(), after.totalNanoUsd(), fields);
        CampaignChange.Statement stated = change.stated();
        if (stated != null) {
            String day = "." + LocalDate.ofEpochDay(stated.epochDay());
            addAmount("stated.daily_budget" + day, null, stated.budgets().dailyNanoUsd(), fields);
            addAmount("stated.total_budget" + day, null, stated.budgets().totalNanoUsd(), fields);
        }
        differences(change).forEach(each -> fields.add(of(each)));
        return fields;
    }

    /** In all but the budgets. */
    static List<Difference> differences(CampaignChange change) {
        if (change.others().isEmpty()) {
            return List.of();
        }
        Settings from = change.others().getFirst();
        Settings to = change.others().getLast();
        return HeavyWork.toCompare((long) from.offer().length + to.offer().length)
                .get(() -> Difference.between(from.toCampaign(), to.toCampaign()));
    }

    static List<FieldChange> of(GroupChanges.Change change) {
        return Difference.between(change.before(), change.after()).stream()
                .map(FieldChange::of)
                .toList();
    }

    static FieldChange of(Difference difference) {
        return new FieldChange(difference.field(), text(difference.from()), text(difference.to()));
    }

    static FieldChange of(Turn turn) {
        String scope = Json.name(turn.id().scope());
        String name = turn.id().name();
        if (turn.id().scope() == Scope.DRAIN) {
            return new FieldChange("drain." + name, null, turn.stopped() ? "drained" : "started");
        }
        return new FieldChange(
                name.isEmpty() ? scope : scope + "." + name, null, turn.stopped() ? "stopped" : "started");
    }

    /** Whether it is this field, or a member of it. */
    boolean isWithin(String field) {
        return name.equals(field) || name.startsWith(field + ".");
    }

    private static void addAmount(String name, @Nullable Long before, @Nullable Long after, List<FieldChange> fields) {
        if (!Objects.equals(before, after)) {
            fields.add(new FieldChange(name, ChangeRoutes.dollars(before), ChangeRoutes.dollars(after)));
        }
    }

    private static @Nullable String text(@Nullable JsonNode node) {
        if (node == null) {
            return null;
        }
        return node.isContainerNode() ? node.toString() : node.asText();
    }
}
