package org.tamberlane.admin.http;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.Json;

/** The amounts that a patch's sender saw, and means to replace. An empty one was not set. */
public record ExpectedAmounts(Map<Part, Optional<Money>> byPart) {
    public static ExpectedAmounts of(Query query) {
        Map<Part, Optional<Money>> byPart = new EnumMap<>(Part.class);
        for (Part part : List.of(Part.DAILY_BUDGET, Part.TOTAL_BUDGET, Part.BID_CPM)) {
            query.parsed(parameter(part), "an amount of dollars, or none", ExpectedAmounts::parse)
                    .ifPresent(amount -> byPart.put(part, amount));
        }
        return new ExpectedAmounts(byPart);
    }

    /** The refusal, if these stored amounts are not the expected ones. */
    public Optional<Problem> refusalOf(@Nullable Money daily, @Nullable Money total, @Nullable Money bid) {
        return refusalOf(Part.DAILY_BUDGET, daily)
                .or(() -> refusalOf(Part.TOTAL_BUDGET, total))
                .or(() -> refusalOf(Part.BID_CPM, bid));
    }

    private Optional<Problem> refusalOf(Part part, @Nullable Money stored) {
        return Optional.ofNullable(byPart.get(part))
                .filter(expected -> !expected.equals(Optional.ofNullable(stored)))
                .map(_ -> mismatch(part));
    }

    public static Problem mismatch(Part part) {
        String detail = parameter(part) + " does not match; read it again and redo the edit";
        return new Problem(Problem.Status.STALE, detail).about(parameter(part));
    }

    private static String parameter(Part part) {
        return "if_" + Json.name(part);
    }

    private static Optional<Money> parse(String text) {
        return text.equals("none") ? Optional.empty() : Optional.of(Money.parse(text));
    }
}
