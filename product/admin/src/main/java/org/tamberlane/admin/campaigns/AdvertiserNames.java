package org.tamberlane.admin.campaigns;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.GroupCommand.ClaimNames;
import org.tamberlane.books.command.Result;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.escrow.wire.Format;

/**
 * Refuses a new advertiser's name that could be taken for another, since its campaigns would spend outside that one's budgets and
 * invoices. A name that any campaign, order or record has is not new.
 */
public record AdvertiserNames(Shards shards) {
    /** All but letters, marks, numbers, punctuation, symbols and the plain space, and those of them that are drawn as nothing. */
    private static final Pattern UNSEEN = Pattern.compile("[^\\p{L}\\p{M}\\p{N}\\p{P}\\p{S} ]"
            + "|[\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}\\x{2800}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}"
            + "\\x{E0100}-\\x{E01EF}]");

    private static final int MOST_IN_A_CLAIM = 4_096;

    /** For a single write. A shard that this node can't catch up with is taken as it stands, so that it holds no other up. */
    public void require(String name, String field) {
        if (isStored(name)) {
            return;
        }
        shards.onEach(shard -> {
            if (shard.hearsLeader()) {
                shard.catchUpOrRefuse();
            }
            return shard;
        });
        String fault = faultsOf(List.of(name)).get(name);
        if (fault != null) {
            throw new InvalidFieldException(field, fault);
        }
    }

    /** For a single write that has passed every check. Of two spellings that are written at once, it lets one through. */
    public void claim(String name, String field) {
        if (!isStored(name)) {
            claimNew(List.of(name), field);
        }
    }

    /** The same for a file's distinct names. */
    void claim(List<String> names) {
        Map<String, String> stored = storedSpellings(names);
        names.stream()
                .filter(name -> !name.equals(stored.get(name)))
                .gather(Gatherers.windowFixed(MOST_IN_A_CLAIM))
                .forEach(some -> claimNew(some, "advertiser"));
    }

    private void claimNew(List<String> names, String field) {
        Shard first = shards.all().getFirst();
        if (first.read(books -> books.state().timeline().format()) < Format.CLAIMED_NAMES) {
            return;
        }
        Result result = first.submit(
                new ClaimNames(names.stream().map(AdvertiserNames::hashesOf).toList()));
        if (!(result instanceof Result.Edited edited)) {
            throw new IllegalStateException("the books answered " + result);
        }
        for (int i = 0; i < names.size(); i++) {
            if (!edited.outcomes().get(i).stored()) {
                throw new InvalidFieldException(
                        field,
                        "'%s' differs only in letter case from a new advertiser that another write has just named"
                                .formatted(names.get(i)));
            }
        }
    }

    private static ClaimNames.Name hashesOf(String name) {
        String caseless = name.codePoints()
                .map(each -> Character.toLowerCase(Character.toUpperCase(each)))
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
        return new ClaimNames.Name(Profile.keyOf("caseless " + caseless), Profile.keyOf("spelling " + name));
    }

    private boolean isStored(String name) {
        return shards.all().stream().anyMatch(shard -> name.equals(spellingIn(shard, name)));
    }

    private Map<String, String> storedSpellings(List<String> names) {
        Map<String, String> stored = new HashMap<>();
        for (Shard shard : shards.all()) {
            Shards.readEach(
                    shard,
                    names.iterator(),
                    (books, name) -> books.state()
                            .groups()
                            .spellingOf(name)
                            .ifPresent(found ->
                                    stored.merge(name, found, (one, other) -> one.equals(name) ? one : other)));
        }
        return stored;
    }

    /** Why each of these distinct names is refused, if it is. Of two new spellings, the first counts as stored. */
    Map<String, String> faultsOf(List<String> names) {
        Map<String, String> stored = storedSpellings(names);
        Map<String, String> firstSpellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Map<String, String> faults = new HashMap<>();
        for (String name : names) {
            if (!name.equals(stored.get(name))) {
                String spelling = stored.getOrDefault(name, firstSpellings.computeIfAbsent(name, _ -> name));
                whyRefused(name, spelling).ifPresent(reason -> faults.put(name, reason));
            }
        }
        return faults;
    }

    private static Optional<String> whyRefused(String name, String spelling) {
        Matcher unseen = UNSEEN.matcher(name);
        if (unseen.find()) {
            return Optional.of("has a character that can't be seen, U+%04X"
                    .formatted(unseen.group().codePointAt(0)));
        }
        if (name.contains("  ")) {
            return Optional.of("has two spaces in a row, which a page shows as one");
        }
        return name.equals(spelling)
                ? Optional.empty()
                : Optional.of("differs only in letter case from the advertiser '" + spelling + "'");
    }

    private static String spellingIn(Shard shard, String name) {
        return shard.read(books -> books.state().groups().spellingOf(name)).orElse("");
    }
}
