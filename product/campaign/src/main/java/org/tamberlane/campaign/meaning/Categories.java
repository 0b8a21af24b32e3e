package org.tamberlane.campaign.meaning;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.tamberlane.campaign.Creative;

/** The public categories, from categories.tsv, and the codes and names that stand for them. */
public final class Categories {
    /** The {@code cattax} of the taxonomy whose codes look like IAB7-39. It is the default, so it says nothing of a number. */
    public static final int FIRST_TAXONOMY = 1;

    /** From here on, a {@code cattax} is a vendor's own. */
    public static final int FIRST_OWN_TAXONOMY = 500;

    private static final int CONTENT = 2;
    private static final int PRODUCTS = 8;

    /** By {@code cattax}: that of the first version. Later versions of a taxonomy keep its codes. */
    private static final int[] FIRST_VERSION = {1, 1, CONTENT, 3, 4, CONTENT, CONTENT, CONTENT, PRODUCTS, CONTENT};

    private static final int FIRST_TAXONOMY_PARENTS = 26;
    private static final int MOST_CHILDREN = 60;
    private static final Pattern NAME_PARTS = Pattern.compile("[&/,]| and | or ");
    private static final Pattern ENTRY_PARTS = Pattern.compile("[,;|>]");
    private static final Pattern NOT_WORD = Pattern.compile("[^\\p{L}\\p{N}]+");
    private static final Pattern IAB_CODE = Pattern.compile(
            "(?i)(?:IAB[\\h\\p{Pd}_.:]*+|^(?=\\d++\\W\\d++$))0*+(\\d++)(?:\\h?[\\p{Pd}_./:]\\h?0*+(\\d++))?");

    private static final List<Category> ALL = new ArrayList<>();
    private static final Map<String, Meanings> BY_SPELLING = new HashMap<>();

    private static final Map<String, List<Category>> BY_FIRST_CODE = new HashMap<>();

    static {
        load();
    }

    private Categories() {}

    /** The categories that one code or name could stand for. */
    public static final class Meanings {
        private static final Category[] NONE = {};

        /** Those that have it as their code, one to a taxonomy. */
        private Category[] coded = NONE;

        private Category[] likely = NONE;

        /** The one of the stated taxonomy if there is one, and otherwise all that it is likely to mean. */
        public void addTo(List<Category> found, int taxonomy) {
            for (Category category : coded) {
                if (category.taxonomy == FIRST_TAXONOMY || category.taxonomy == firstVersion(taxonomy)) {
                    found.add(category);
                    return;
                }
            }
            for (Category category : likely.length > 0 ? likely : coded) {
                found.add(category);
            }
        }

        public boolean isCodeIn(int taxonomy) {
            for (Category category : coded) {
                if (category.taxonomy == firstVersion(taxonomy)) {
                    return true;
                }
            }
            return false;
        }
    }

    public static Category get(int number) {
        return ALL.get(number);
    }

    /** Every code and name, as {@link #spellings} gives them. */
    public static void forEachSpelling(BiConsumer<String, Meanings> action) {
        BY_SPELLING.forEach(action);
    }

    /** The codes and names that an entry consists of, or none if any part of it is neither. */
    public static List<String> spellings(String entry) {
        String whole = spelling(entry);
        if (BY_SPELLING.containsKey(whole)) {
            return List.of(whole);
        }
        List<String> parts = new ArrayList<>();
        for (String value : Entries.categories(entry).values()) {
            for (String part : ENTRY_PARTS.split(value)) {
                parts.add(spelling(part));
            }
        }
        return BY_SPELLING.keySet().containsAll(parts) ? parts : List.of();
    }

    /** The codes and names that stand anywhere in an entry, as in "IAB25-3 Pornography" or "no alcohol". */
    public static List<String> mentions(String entry) {
        String text = Entries.visible(entry);
        List<String> found = new ArrayList<>();
        IAB_CODE.matcher(text).results().forEach(code -> found.add(spelling(code.group())));
        for (String part : ENTRY_PARTS.split(IAB_CODE.matcher(text).replaceAll(","))) {
            found.add(spelling(part));
            // A number that is joined to a word, as in APN-58, is part of a code of someone's own.
            for (String word : part.strip().split("[\\h/:()]+|(?<=\\p{L})[-_.](?=\\p{L})", -1)) {
                found.add(spelling(word));
            }
        }
        return found.stream().filter(BY_SPELLING::containsKey).distinct().toList();
    }

    /** What an entry of a campaign's or an exchange's settings stands for. None unless all of it is public. */
    public static List<Category> of(String entry) {
        return of(spellings(entry), FIRST_TAXONOMY);
    }

    /** What one of a creative's {@link Entries#categoriesOf categories} stands for. None unless it is public. */
    public static List<Category> of(String category, Creative creative) {
        if (Entries.isIabCode(category)) {
            return Objects.requireNonNull(BY_FIRST_CODE.get(category));
        }
        int taxonomy = creative.categoryTaxonomy();
        List<String> spellings = spellings(category);
        boolean known = taxonomy == FIRST_TAXONOMY
                || spellings.stream()
                        .allMatch(each ->
                                Objects.requireNonNull(BY_SPELLING.get(each)).isCodeIn(taxonomy));
        return known ? of(spellings, taxonomy) : List.of();
    }

    /** Whether it can be held against a {@code bcat}: it has a code, and none that is not public. Other words are passed over. */
    public static boolean areClear(Creative creative) {
        List<String> categories = Entries.categoriesOf(creative);
        boolean anyPublic = false;
        for (String category : categories) {
            boolean isPublic = !of(category, creative).isEmpty();
            if (!isPublic && Entries.hasDigit(category)) {
                return false;
            }
            anyPublic |= isPublic;
        }
        return anyPublic;
    }

    private static List<Category> of(List<String> spellings, int taxonomy) {
        List<Category> found = new ArrayList<>(1);
        spellings.forEach(each -> Objects.requireNonNull(BY_SPELLING.get(each)).addTo(found, taxonomy));
        return found;
    }

    private static int firstVersion(int taxonomy) {
        return taxonomy > 0 && taxonomy < FIRST_VERSION.length ? FIRST_VERSION[taxonomy] : 0;
    }

    /** In lower case, with no punctuation, leading zeros or plurals. */
    private static String spelling(String text) {
        if (Entries.isIabCode(text)) {
            return text.toLowerCase(Locale.ROOT);
        }
        String lowerCase = Entries.visible(text).strip().toLowerCase(Locale.ROOT);
        Matcher code = IAB_CODE.matcher(lowerCase);
        if (code.matches()) {
            return "iab" + code.group(1) + (code.group(2) == null ? "" : "-" + code.group(2));
        }
        if (BY_SPELLING.containsKey(lowerCase)) {
            return lowerCase;
        }
        var spelling = new StringBuilder();
        for (String word : NOT_WORD.split(lowerCase, -1)) {
            int start = 0;
            while (spelling.isEmpty() && word.startsWith("0", start)) {
                start++;
            }
            if (!word.equals("and")) {
                spelling.append(word, start, word.length() - (word.length() > 3 && word.endsWith("s") ? 1 : 0));
            }
        }
        return spelling.toString();
    }

    private static void load() {
        Map<String, Category> first = new HashMap<>();
        for (int parent = 1; parent <= FIRST_TAXONOMY_PARENTS; parent++) {
            // Exchanges have added children of their own, whose codes show where they belong.
            for (int child = 0; child <= MOST_CHILDREN; child++) {
                Category category = add(FIRST_TAXONOMY, "IAB" + parent + (child == 0 ? "" : "-" + child));
                category.ancestors = child == 0 ? new int[0] : new int[] {category.number - child};
                category.links = new int[] {parent * Category.CHILDREN + child};
                category.reach = category.links;
                first.put(category.code, category);
                BY_FIRST_CODE.put(category.code, List.of(category));
            }
            addName(Integer.toString(parent), Objects.requireNonNull(first.get("IAB" + parent)));
        }
        try (InputStream table = Objects.requireNonNull(Categories.class.getResourceAsStream("categories.tsv"))) {
            String[] sections = new String(table.readAllBytes(), UTF_8).split("\n=", -1);
            for (int i = 1; i < sections.length; i++) {
                int taxonomy = sections[i].charAt(0) - '0';
                loadTaxonomy(taxonomy, sections[i].lines().skip(1).toList(), taxonomy == 1 ? first : new HashMap<>());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void loadTaxonomy(int taxonomy, List<String> lines, Map<String, Category> byCode) {
        Map<String, String> parentsByCode = new HashMap<>();
        for (String line : lines) {
            String[] cells = (line + "\t\t\t").split("\t", -1);
            Category category = byCode.computeIfAbsent(cells[0], code -> add(taxonomy, code));
            if (taxonomy != FIRST_TAXONOMY) {
                parentsByCode.put(cells[0], cells[1]);
                category.links = cells[2].isEmpty()
                        ? category.links
                        : Arrays.stream(cells[2].split(",", -1))
                                .mapToInt(Categories::link)
                                .toArray();
                category.reach = category.links;
            }
            if (category.isLinked() && (taxonomy == CONTENT || taxonomy == PRODUCTS)) {
                addName(cells[0].toLowerCase(Locale.ROOT), category);
            }
            for (String name : category.isLinked() ? cells[3].split("\\|", -1) : new String[0]) {
                addName(spelling(name), category);
                NAME_PARTS.splitAsStream(name).forEach(part -> addName(spelling(part), category));
            }
        }
        parentsByCode.keySet().forEach(code -> {
            Category category = Objects.requireNonNull(byCode.get(code));
            addAncestors(category, code, parentsByCode, byCode);
        });
    }

    private static void addAncestors(
            Category category, String below, Map<String, String> parentsByCode, Map<String, Category> byCode) {
        for (String code : Objects.requireNonNull(parentsByCode.get(below)).split(",", -1)) {
            Category ancestor = byCode.get(code);
            if (ancestor != null) {
                category.ancestors = union(category.ancestors, ancestor.number);
                ancestor.reach = union(ancestor.reach, category.links);
                addAncestors(category, code, parentsByCode, byCode);
            }
        }
    }

    private static int[] union(int[] some, int... more) {
        int[] all = some;
        for (int each : more) {
            if (IntStream.of(all).noneMatch(had -> had == each)) {
                all = Arrays.copyOf(all, all.length + 1);
                all[all.length - 1] = each;
            }
        }
        return all;
    }

    private static int link(String code) {
        int dash = code.indexOf('-');
        return dash < 0
                ? Integer.parseInt(code) * Category.CHILDREN
                : link(code.substring(0, dash)) + Integer.parseInt(code.substring(dash + 1));
    }

    private static Category add(int taxonomy, String code) {
        var category = new Category(ALL.size(), taxonomy, code);
        ALL.add(category);
        Meanings meanings = BY_SPELLING.computeIfAbsent(code.toLowerCase(Locale.ROOT), _ -> new Meanings());
        meanings.coded = with(meanings.coded, category);
        return category;
    }

    private static void addName(String spelling, Category category) {
        if (!spelling.isEmpty()) {
            Meanings meanings = BY_SPELLING.computeIfAbsent(spelling, _ -> new Meanings());
            meanings.likely = with(meanings.likely, category);
        }
    }

    private static Category[] with(Category[] some, Category one) {
        if (Arrays.asList(some).contains(one)) {
            return some;
        }
        Category[] all = Arrays.copyOf(some, some.length + 1);
        all[some.length] = one;
        return all;
    }
}
