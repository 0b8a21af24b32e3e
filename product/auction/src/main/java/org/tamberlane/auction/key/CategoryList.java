package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Words;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;

/**
 * The entries of a request's list of categories, and the public categories that they stand for. Those are looked up only
 * if a campaign asks, by when the entries' taxonomies and the exchange are known. Reused by one thread.
 */
public final class CategoryList {
    /** As a taxonomy: the entries may be no categories at all, so only codes such as IAB7-39 count. */
    public static final int NO_TAXONOMY = -1;

    private static final int UNSTATED = 0;
    private static final int MAX_CODE_BYTES = 12;
    private static final int IAB_BYTES = 3;
    private static final long IAB = Text.of("iab").word(0);
    private static final int READING_EFFORT = 50;
    private static final Long2ObjectOpenHashMap<Categories.Meanings> PUBLIC = new Long2ObjectOpenHashMap<>();

    static {
        Categories.forEachSpelling((spelling, meanings) -> PUBLIC.put(Kind.CATEGORY.key(spelling), meanings));
    }

    private final LongArrayList keys = new LongArrayList();
    private final IntArrayList taxonomies = new IntArrayList();

    /** The entries that are bare numbers, and those that were only mentioned in a longer text. */
    private final BitSet numbers = new BitSet();

    private final BitSet mentioned = new BitSet();

    private final List<Category> meant = new ArrayList<>();
    private final List<Category> found = new ArrayList<>();
    private final KeySet foundNumbers = new KeySet();

    /** The numbers of the categories that {@link #relatesTo} has been asked about, and of those for which it holds. */
    private final BitSet compared = new BitSet();

    private final BitSet related = new BitSet();
    private final BiPredicate<Category, Category> relation;
    private OwnCodes ownCodes = OwnCodes.NONE;
    private int size;
    private boolean lookedUp;
    private boolean anyStated;
    private boolean anyLinked;
    private boolean anyUnknownNumber;

    /** @param relation between a campaign's category and one of these */
    public CategoryList(BiPredicate<Category, Category> relation) {
        this.relation = relation;
    }

    public void clear() {
        if (size > 0) {
            size = 0;
            keys.clear();
            taxonomies.clear();
            numbers.clear();
            mentioned.clear();
            lookedUp = false;
        }
    }

    /** The number of entries, for {@link #setTaxonomy}. */
    public int size() {
        return size;
    }

    /** Adds a short code in the usual spelling, such as IAB7 or IAB7-39, and returns its key. For any other entry it returns {@link Kind#NO_KEY}. */
    public long addUsual(Text entry) {
        int length = entry.length();
        if (length <= IAB_BYTES || length > Long.BYTES) {
            return Kind.NO_KEY;
        }
        long word = entry.word(0);
        long rest = word >>> (Byte.SIZE * IAB_BYTES);
        long dash = Words.between(rest, '-', '-');
        long all = Words.HIGH_BITS >>> (Byte.SIZE * (Long.BYTES + IAB_BYTES - length));
        long numberStarts = 0x80 | dash << Byte.SIZE;
        if (((word | 0x202020) & 0xffffff) != IAB
                || (Words.between(rest, '0', '9') | Long.lowestOneBit(dash)) != all
                || (numberStarts & ~Words.between(rest, '1', '9')) != 0) {
            return Kind.NO_KEY;
        }
        long key = Kind.CATEGORY.hash(entry, 0, length);
        add(key);
        return key;
    }

    /** Adds a code or a name in any spelling, or several. */
    public void add(Text entry, Effort effort) {
        if (addCode(entry)) {
            return;
        }
        effort.spend(READING_EFFORT);
        effort.spendOnParsing(entry, Integer.MAX_VALUE);
        String text = entry.toString();
        List<String> spellings = Categories.spellings(text);
        for (String spelling : spellings.isEmpty() ? Categories.mentions(text) : spellings) {
            mentioned.set(size(), spellings.isEmpty());
            add(Kind.CATEGORY.key(spelling));
        }
    }

    /** Adds an id that may be no category. Unless it is a number or public as it stands, it is passed over. */
    public void addId(Text entry, Effort effort) {
        if (entry.hasAt(0, "iab")) {
            add(entry, effort);
            return;
        }
        int last = size();
        addCode(entry);
        if (size() > last && !numbers.get(last) && !PUBLIC.containsKey(keys.getLong(last))) {
            size = last;
            keys.size(last);
            taxonomies.size(last);
        }
    }

    /** For those in a range that have none yet. */
    public void setTaxonomy(int from, int to, int taxonomy) {
        for (int i = from; i < to; i++) {
            if (taxonomies.getInt(i) == UNSTATED) {
                taxonomies.set(i, taxonomy);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    public void setOwnCodes(OwnCodes ofExchange) {
        if (ownCodes != ofExchange) {
            ownCodes = ofExchange;
            lookedUp = false;
        }
    }

    /** Each once. */
    public List<Category> categories() {
        lookUp();
        return found;
    }

    /** How many comparisons {@link #relatesTo} would take. Each answer is worked out once for a request. */
    public int costOf(int category) {
        lookUp();
        return compared.get(category) ? 0 : found.size();
    }

    /** Whether the relation holds between the category of this number and any of these. */
    public boolean relatesTo(int category) {
        if (costOf(category) > 0) {
            compared.set(category);
            for (int i = 0; i < found.size() && !related.get(category); i++) {
                if (relation.test(Categories.get(category), found.get(i))) {
                    related.set(category);
                }
            }
        }
        return related.get(category);
    }

    /** Whether there are entries, and none says what they are about. */
    public boolean isOnlyUnknown() {
        lookUp();
        return anyStated && !anyLinked;
    }

    /** Whether a number is said to be of one of the IAB's taxonomies and is not in our tables, as one of a later version. */
    public boolean hasUnknownNumber() {
        lookUp();
        return anyUnknownNumber;
    }

    /** Adds the entry as it stands. False if it may also spell something else. */
    private boolean addCode(Text entry) {
        long key = Kind.CATEGORY.key(entry);
        if (key == Kind.NO_KEY) {
            return true;
        }
        boolean iab = entry.hasAt(0, "iab");
        boolean plain = entry.length() <= MAX_CODE_BYTES;
        int digits = 0;
        int dashes = 0;
        for (int at = iab ? 3 : 0, before = '-'; plain && at < entry.length(); before = entry.at(at++)) {
            int b = entry.at(at);
            boolean digit = b >= '0' && b <= '9';
            digits += digit ? 1 : 0;
            dashes += b == '-' ? 1 : 0;
            plain = digit
                    ? b != '0' || before != '-'
                    : b == '-'
                            ? before != '-' && dashes == 1 && at + 1 < entry.length()
                            : !iab && (b | 0x20) >= 'a' && (b | 0x20) <= 'z' && !entry.hasAt(at, "iab");
        }
        numbers.set(size(), digits == entry.length());
        add(key);
        return plain && digits > 0 && (dashes == 0 || digits + dashes < entry.length());
    }

    private void add(long key) {
        size++;
        lookedUp = false;
        keys.add(key);
        taxonomies.add(UNSTATED);
    }

    private void lookUp() {
        if (lookedUp) {
            return;
        }
        lookedUp = true;
        anyStated = false;
        anyLinked = false;
        anyUnknownNumber = false;
        found.clear();
        foundNumbers.clear();
        compared.clear();
        related.clear();
        for (int i = 0; i < size(); i++) {
            List<Category> categories = meaningOf(i);
            anyStated |= taxonomies.getInt(i) != NO_TAXONOMY;
            for (int n = 0; n < categories.size(); n++) {
                Category category = categories.get(n);
                anyLinked |= category.isLinked() && !isGuess(i);
                if (!foundNumbers.contains(KeySet.code(category.number))) {
                    foundNumbers.add(KeySet.code(category.number));
                    found.add(category);
                }
            }
        }
    }

    /** A word in a longer text, or a vendor's own number, may block, but says nothing sure. */
    private boolean isGuess(int entry) {
        return mentioned.get(entry)
                || (numbers.get(entry)
                        && taxonomies.getInt(entry) >= Categories.FIRST_OWN_TAXONOMY
                        && ownCodes.get(keys.getLong(entry)) == null);
    }

    private List<Category> meaningOf(int entry) {
        int taxonomy = taxonomies.getInt(entry);
        List<Category> mapped = taxonomy == NO_TAXONOMY ? null : ownCodes.get(keys.getLong(entry));
        if (mapped != null) {
            return mapped;
        }
        meant.clear();
        Categories.Meanings meanings = PUBLIC.get(keys.getLong(entry));
        if (numbers.get(entry)
                && taxonomy > Categories.FIRST_TAXONOMY
                && taxonomy < Categories.FIRST_OWN_TAXONOMY
                && (meanings == null || !meanings.isCodeIn(taxonomy))) {
            anyUnknownNumber = true;
        } else if (meanings != null && (taxonomy != NO_TAXONOMY || meanings.isCodeIn(Categories.FIRST_TAXONOMY))) {
            meanings.addTo(meant, taxonomy);
        }
        return meant;
    }
}
