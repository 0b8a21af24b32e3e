package org.tamberlane.books.pacing;

import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import org.jspecify.annotations.Nullable;

/** A value for some of a shard's campaigns. Their numbers are dense, so an array finds one with no search. */
final class ByCampaign<T> {
    private final ObjectArrayList<@Nullable T> values = new ObjectArrayList<>();

    @Nullable
    T get(int campaign) {
        return campaign >= 0 && campaign < values.size() ? values.get(campaign) : null;
    }

    void put(int campaign, T value) {
        while (values.size() <= campaign) {
            values.add(null);
        }
        values.set(campaign, value);
    }

    void remove(int campaign) {
        if (get(campaign) != null) {
            values.set(campaign, null);
        }
    }

    void clear() {
        values.clear();
    }
}
