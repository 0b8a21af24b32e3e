package org.tamberlane.campaign.meaning;

import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSetSpanner;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tamberlane.campaign.Creative;

/**
 * What the entries of a campaign's lists stand for. Lists are stored as they were written, and read here both to match
 * them and to judge them, so old and new lists mean the same.
 */
public final class Entries {
    /** Zero-width spaces, direction marks, soft hyphens and the like. The two joiners spell some words and domains. */
    private static final UnicodeSetSpanner INVISIBLE =
            new UnicodeSetSpanner(new UnicodeSet("[[:Default_Ignorable_Code_Point:]-[\\u200c\\u200d]]").freeze());

    private static final Pattern STRAY_JOINER = Pattern.compile("(?<![^\\p{ASCII}])[\\u200c\\u200d]+");

    /** Nearly every category is one of these, and a look-up is far faster than a pattern. */
    private static final Set<String> IAB_CODES = IntStream.rangeClosed(1, 26)
            .boxed()
            .flatMap(parent ->
                    IntStream.rangeClosed(0, 60).mapToObj(child -> "IAB" + parent + (child == 0 ? "" : "-" + child)))
            .collect(Collectors.toUnmodifiableSet());

    private static final Pattern LOOSE_CATEGORY = Pattern.compile(
            "(?i)\\G[\\h,;|]*+(?:IAB[\\h_-]?0*+(\\d++)(?:\\h?[\\p{Pd}_.]\\h?0*+(\\d++))?|(\\d++))(?=[\\h,;|]|$)");

    private Entries() {}

    /** All that the entries stand for. One that stands for nothing becomes blank, so that the list still restricts. */
    public static List<String> values(List<String> entries, Function<String, Reading> reader) {
        if (entries.isEmpty()) {
            return entries;
        }
        List<String> values = new ArrayList<>(entries.size());
        for (String entry : entries) {
            List<String> meant = reader.apply(entry).values();
            if (meant.isEmpty()) {
                values.add("");
            }
            values.addAll(meant);
        }
        return values;
    }

    /** A name or id, such as a city or a segment. */
    public static Reading name(String entry) {
        String name = visible(entry).strip();
        return name.isEmpty() ? Reading.unusable("has only invisible characters") : Reading.of(name);
    }

    /** A category, or several codes. An IAB code may be spelt loosely, as in {@code IAB 7_39}. */
    public static Reading categories(String entry) {
        if (isIabCode(entry)) {
            return Reading.of(entry);
        }
        String text = visible(entry).strip();
        List<String> codes = new ArrayList<>();
        int end = 0;
        for (Matcher code = LOOSE_CATEGORY.matcher(text); code.find(); end = code.end()) {
            codes.add(
                    code.group(3) != null
                            ? code.group(3)
                            : "IAB" + code.group(1) + (code.group(2) == null ? "" : "-" + code.group(2)));
        }
        if (!codes.isEmpty() && text.substring(end).matches("[\\h,;|]*")) {
            return new Reading(codes, null);
        }
        if (!codes.isEmpty() && isIabCode(codes.getFirst())) {
            return new Reading(codes, "has more than category codes; write only codes, such as IAB7-39");
        }
        return text.contains("*") ? Reading.unusable("has a wildcard; IAB7 already covers IAB7-39") : name(text);
    }

    /** None if they tell an exchange nothing, as words in place of the first IAB taxonomy's codes do. */
    public static List<String> categoriesOf(Creative creative) {
        if (IAB_CODES.containsAll(creative.categories())) {
            return creative.categories();
        }
        List<String> codes = new ArrayList<>();
        creative.categories().forEach(entry -> codes.addAll(categories(entry).values()));
        return creative.categoryTaxonomy() != 1 || codes.stream().anyMatch(Entries::isIabCode) ? codes : List.of();
    }

    /** Nearly every code does, and few names do. */
    static boolean hasDigit(String category) {
        return category.chars().anyMatch(c -> c >= '0' && c <= '9');
    }

    public static boolean isIabCode(String category) {
        return IAB_CODES.contains(category);
    }

    /** Without the characters that text copied from a page brings unseen. */
    public static String visible(String text) {
        return isAscii(text)
                ? text
                : STRAY_JOINER.matcher(INVISIBLE.deleteFrom(text)).replaceAll("");
    }

    public static boolean isAscii(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) >= 0x80) {
                return false;
            }
        }
        return true;
    }
}
