package org.tamberlane.admin.finance;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Optional;
import org.tamberlane.admin.campaigns.Difference;
import org.tamberlane.admin.http.HeavyWork;
import org.tamberlane.books.Books;
import org.tamberlane.books.history.CampaignChange;
import org.tamberlane.books.history.CampaignHistory;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;

/** Finds the settings that a campaign was created with. The history keeps no copy of them, so it undoes each edit since. */
record Creation(PackedCampaign now, CampaignHistory history) {
    /** The record of a creation has its id and budgets, and a version is no setting. */
    private static final List<String> LEFT_OUT = List.of("id", "version", "daily_budget", "total_budget");

    static Optional<Creation> read(Books books, String id) {
        return Optional.ofNullable(books.state().campaignsById().get(id))
                .flatMap(book -> books.reports().history(id).map(history -> new Creation(book.packed(), history)));
    }

    /** None if an edit since may be missing, as one has expired or was made under 0.1.0. */
    List<FieldChange> fields() {
        ObjectNode json = HeavyWork.toCompare(now.bytes()).get(() -> CampaignJson.write(now.unpack()));
        long laterVersion = now.version() + 1;
        for (CampaignChange change : history.changesBackwards(DayRange.ALL.first(), DayRange.ALL.last())) {
            if (laterVersion - change.version() > 1 && laterVersion < CampaignChange.LEAST_RESTORED_VERSION) {
                break;
            }
            if (change.isCreation()) {
                return fieldsOf(json.remove(LEFT_OUT));
            }
            FieldChange.differences(change).forEach(each -> undo(each, json));
            laterVersion = change.version();
        }
        return List.of();
    }

    private static void undo(Difference difference, ObjectNode json) {
        String[] path = difference.field().split("\\.", 2);
        ObjectNode parent = path.length == 1 ? json : json.withObjectProperty(path[0]);
        JsonNode from = difference.from();
        var _ = from == null ? parent.remove(path[path.length - 1]) : parent.set(path[path.length - 1], from);
    }

    private static List<FieldChange> fieldsOf(ObjectNode json) {
        return Difference.ofCreation(json).stream().map(FieldChange::of).toList();
    }
}
