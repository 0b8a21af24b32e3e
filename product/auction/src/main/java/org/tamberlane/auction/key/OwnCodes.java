package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.meaning.Categories;
import org.tamberlane.campaign.meaning.Category;

/** The public categories that an exchange's own codes stand for, by its settings. Immutable. */
public final class OwnCodes {
    public static final OwnCodes NONE = new OwnCodes(Map.of());

    private final Long2ObjectOpenHashMap<List<Category>> byKey = new Long2ObjectOpenHashMap<>();

    /** Throws {@link IllegalArgumentException} if a code is mapped to anything that is not public. */
    public OwnCodes(Map<String, List<String>> entriesByCode) {
        entriesByCode.forEach((code, entries) -> {
            for (String entry : entries) {
                List<Category> meant = Categories.of(entry);
                if (meant.isEmpty()) {
                    throw new IllegalArgumentException(
                            "category_map." + code + ": '" + entry + "' is no code or name of an IAB category");
                }
                byKey.computeIfAbsent(Kind.CATEGORY.key(code), _ -> new ArrayList<>())
                        .addAll(meant);
            }
        });
    }

    @Nullable
    List<Category> get(long key) {
        return byKey.get(key);
    }
}
