package org.tamberlane.admin.campaigns;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Limits;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.RestFields;

/** Works out the {@link RestFields} of a write to a campaign or a group. */
public final class FieldSets {
    private static final Set<String> STOP_NO_BID = Set.of("id", "version", "warnings", "name", "labels");
    private static final String TARGETING = "targeting";

    private FieldSets() {}

    public static @Nullable Set<Integer> namedBy(JsonNode patch) {
        if (patch.path(TARGETING).isNull()) {
            return null;
        }
        return hashes(patch.propertyStream()
                .flatMap(field -> field.getKey().equals(TARGETING)
                        ? field.getValue().propertyStream().map(inner -> TARGETING + "." + inner.getKey())
                        : Stream.of(field.getKey())));
    }

    public static Set<Integer> loosenedBy(List<Difference> differences) {
        return hashes(differences.stream().filter(each -> !shortensFlight(each)).map(Difference::field));
    }

    /** Whether a write that loosens one thing may also cut another. No stream of edits may keep such a cut out. */
    public static boolean cutsAndLoosens(Limits before, Limits after, List<Difference> differences) {
        boolean raises = !after.looserThan(before).isEmpty();
        boolean changesFields = !loosenedBy(differences).isEmpty();
        boolean cuts =
                !before.looserThan(after).isEmpty() || differences.stream().anyMatch(FieldSets::shortensFlight);
        return cuts ? raises || changesFields : raises && changesFields;
    }

    private static boolean shortensFlight(Difference difference) {
        return switch (difference.field()) {
            case "start_time" -> moves(difference, Instant::isAfter);
            case "end_time" -> moves(difference, Instant::isBefore);
            default -> false;
        };
    }

    private static boolean moves(Difference difference, BiPredicate<Instant, Instant> way) {
        Instant from = timeOf(difference.from());
        Instant to = timeOf(difference.to());
        return to != null && (from == null || way.test(to, from));
    }

    private static @Nullable Instant timeOf(@Nullable JsonNode time) {
        return time != null && time.isTextual() ? Instant.parse(time.asText()) : null;
    }

    /** Only the targeting is told apart by its own fields. */
    private static Set<Integer> hashes(Stream<String> paths) {
        return paths.map(path -> path.startsWith(TARGETING + ".") ? path : path.replaceFirst("\\..*", ""))
                .filter(field -> !STOP_NO_BID.contains(field) && Merge.Part.ofField(field) == Merge.Part.REST)
                .map(field -> field.hashCode() & Integer.MAX_VALUE)
                .collect(Collectors.toUnmodifiableSet());
    }
}
