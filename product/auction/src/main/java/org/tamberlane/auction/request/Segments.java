package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** The segments in {@code user.data}. Their providers are worked in only if a campaign that names one asks. */
public final class Segments {
    /** The provider of segments whose {@code data} object has neither id nor name. */
    public static final long UNNAMED_PROVIDER = 1;

    private static final int GROUP_HEADER_WORDS = 3;

    public final KeySet ids = new KeySet();

    /** False if part of {@code user.data} made no sense, so that the user may be in more segments than these. */
    public boolean complete;

    /** For each {@code data} object: its provider's id, its name, the number of its segments, and their ids. */
    private final LongArrayList groups = new LongArrayList();

    private final KeySet withProviders = new KeySet();
    private int count;
    private int openGroup;

    /** The key of one provider's segment. */
    public static long key(long provider, long id) {
        return HashCommon.murmurHash3(provider) ^ id;
    }

    /** The ids, and each one's {@link #key} under its provider's id and under its name. */
    public KeySet withProviders() {
        if (withProviders.isEmpty()) {
            for (int at = 0; at < groups.size(); ) {
                long providerId = groups.getLong(at++);
                long name = groups.getLong(at++);
                for (long left = groups.getLong(at++); left > 0; left--) {
                    long id = groups.getLong(at++);
                    withProviders.add(id);
                    withProviders.add(
                            key(providerId == Kind.NO_KEY && name == Kind.NO_KEY ? UNNAMED_PROVIDER : providerId, id));
                    withProviders.add(key(name, id));
                }
            }
        }
        return withProviders;
    }

    void clear() {
        ids.clear();
        count = 0;
        groups.clear();
        withProviders.clear();
        complete = true;
    }

    /** Starts a {@code data} object, to which {@link #add} adds until {@link #endProvider}. */
    public void startProvider() {
        openGroup = groups.size();
        groups.size(openGroup + GROUP_HEADER_WORDS);
    }

    public void endProvider(long providerId, long name) {
        groups.set(openGroup, providerId);
        groups.set(openGroup + 1, name);
        groups.set(openGroup + 2, groups.size() - openGroup - GROUP_HEADER_WORDS);
    }

    public void add(long id) {
        if (id != Kind.NO_KEY) {
            Limits.checkTargetedValues(++count);
            ids.add(id);
            groups.add(id);
        }
    }
}
