package org.tamberlane.profiles;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.campaign.Profile;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Catalog;

/** Profiles in a map, which batches change by the profiles node's own rules. */
public final class MapStore {
    private final Map<Long, byte[]> profiles = new HashMap<>();

    public record Entry(long user, long head, long wallMillis) {}

    public void apply(Batch batch, Catalog catalog) {
        var changes = new Changes(batch, new long[0], _ -> true, catalog);
        for (long user : changes.users()) {
            profiles.put(user, changes.applyTo(user, profiles.getOrDefault(user, new byte[0])));
        }
    }

    /** All wins and places in lists. */
    public List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        profiles.forEach((user, profile) -> {
            for (int at = 0; at < profile.length; at += Profile.ENTRY_BYTES) {
                if (Profile.headAt(profile, at) != Profile.ERASED) {
                    entries.add(new Entry(
                            user, Profile.headAt(profile, at), Profile.wallMillis(Profile.tailAt(profile, at))));
                }
            }
        });
        return entries;
    }
}
