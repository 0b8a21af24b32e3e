package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.admin.campaigns.BulkPlan.Fault;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.books.command.Limits;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.FeesJson;
import org.tamberlane.campaign.json.Json;

/** Finds the amounts that a bulk edit would raise more than tenfold, as a misplaced decimal mark does, or remove, as an empty cell does. */
final class SteepRaises {
    private static final int MAX_LISTED = 1_000;

    private SteepRaises() {}

    /** Throws a problem that names them, if there are any. */
    static void refuse(List<Planned> plan, String consequence) {
        long count = plan.stream().flatMap(SteepRaises::of).count();
        if (count > 0) {
            ArrayNode listed = Json.MAPPER.createArrayNode();
            plan.stream().flatMap(SteepRaises::of).limit(MAX_LISTED).forEach(raise -> listed.add(raise.json()));
            String detail = "%d %s would rise more than tenfold or be removed, so %s"
                    .formatted(count, count == 1 ? "amount" : "amounts", consequence);
            throw new Problem(Problem.Status.CONFLICT, detail)
                    .with("error_count", count)
                    .with("errors", listed);
        }
    }

    private static Stream<Fault> of(Planned planned) {
        Campaign before = planned.before();
        Campaign after = planned.after();
        if (before == null) {
            return Stream.empty();
        }
        Fees oldFees = before.offer().pricing().fees();
        Fees newFees = after.offer().pricing().fees();
        return Stream.of(
                        of(planned, "daily_budget", before.dailyBudget(), after.dailyBudget()),
                        of(planned, "total_budget", before.totalBudget(), after.totalBudget()),
                        of(
                                planned,
                                "bid_cpm",
                                before.offer().bidCpm(),
                                after.offer().bidCpm()),
                        ofFee(planned, FeesJson.PERCENT, FeesJson.percent(oldFees), FeesJson.percent(newFees)),
                        ofFee(planned, FeesJson.CPM, FeesJson.cpm(oldFees), FeesJson.cpm(newFees)))
                .filter(Objects::nonNull);
    }

    /** A file that replaces campaigns removes the fees that it lacks, as a limited token's export does. */
    private static @Nullable Fault ofFee(Planned planned, String field, Money from, Money to) {
        return from.nanoUsd() > 0 && to.nanoUsd() == 0
                ? new Fault(planned.row(), planned.after().id(), Problem.invalid(field, "of " + from + " is removed"))
                : of(planned, field, from, to);
    }

    private static @Nullable Fault of(Planned planned, String field, @Nullable Money from, @Nullable Money to) {
        if (from == null || !Limits.isSteep(from.nanoUsd(), to == null ? Limits.UNLIMITED : to.nanoUsd())) {
            return null;
        }
        return new Fault(
                planned.row(),
                planned.after().id(),
                Problem.invalid(field, "rises from " + from + " to " + (to == null ? "no limit" : to)));
    }
}
