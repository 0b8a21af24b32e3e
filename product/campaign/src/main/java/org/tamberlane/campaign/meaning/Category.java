package org.tamberlane.campaign.meaning;

import java.util.BitSet;

/**
 * A category of one of the IAB's taxonomies. Two of one taxonomy are compared by its tree. Otherwise they are compared by
 * their <em>links</em>, the codes of taxonomy 1 to which they are mapped, and a coarse link errs toward blocking.
 */
public final class Category {
    /** A link is its parent's number times this, plus its own or 0. */
    static final int CHILDREN = 64;

    /** Its place in {@link Categories#get}, which differs between builds. */
    public final int number;

    /** The {@code cattax} of the taxonomy's first version. */
    final int taxonomy;

    final String code;

    // Set while the table is loaded.
    int[] ancestors = {};
    int[] links = {};

    /** Its links and those of all the categories under it. */
    int[] reach = {};

    Category(int number, int taxonomy, String code) {
        this.number = number;
        this.taxonomy = taxonomy;
        this.code = code;
    }

    /** Whether it can be compared with those of other taxonomies. A language or an age group can't. */
    public boolean isLinked() {
        return links.length > 0;
    }

    /** Whether it is the other, or lies under it in their tree. */
    public boolean isWithin(Category other) {
        boolean found = number == other.number;
        for (int ancestor : ancestors) {
            found |= ancestor == other.number;
        }
        return found;
    }

    /** Sets the numbers of those that it lies under. */
    public void addAncestorsTo(BitSet numbers) {
        for (int ancestor : ancestors) {
            numbers.set(ancestor);
        }
    }

    /** Whether a page in this category is in the blocked one. */
    public boolean isBlockedPage(Category blocked) {
        return taxonomy == blocked.taxonomy ? isWithin(blocked) : anyWithin(links, blocked.reach);
    }

    /** Whether an ad in this category could be in the blocked one. */
    public boolean isBlockedAd(Category blocked) {
        if (taxonomy == blocked.taxonomy) {
            return isWithin(blocked) || blocked.isWithin(this);
        }
        return !isLinked() || !blocked.isLinked() || anyWithin(reach, blocked.reach) || anyWithin(blocked.reach, reach);
    }

    private static boolean anyWithin(int[] inner, int[] outer) {
        for (int link : inner) {
            for (int other : outer) {
                if (link == other || link - link % CHILDREN == other) {
                    return true;
                }
            }
        }
        return false;
    }
}
