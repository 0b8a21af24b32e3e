package org.tamberlane.auction.request;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.key.KeySet;
import org.tamberlane.auction.key.Kind;

/** The segments in {@code user.data}. Their providers are worked in only if a campaign that names one asks. */
public final class Segments {
    /** The provider of segments whose {@code data} object has neither id nor name. */
    public static final long UNNAMED_PROVIDER = 1;

    private static final int GROUP_HEADER_WORDS = 3;

    public final KeySet ids = new KeySet();

    /** False if part of {@code user.data} made no sense, so that the user may be in more segments than these. */
    boolean complete;

    /** For each {@code data} object: its provider's id, its name, the number of its segments, and their ids. */
    private final LongArrayList groups = new LongArrayList();

    private final KeySet withProviders = new KeySet();
    private int count;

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

    void read(JsonValues in) {
        boolean outer = in.beginPart();
        for (boolean more = in.firstItem(); more; more = in.nextItem()) {
            readProvider(in);
        }
        complete &= in.endPart(outer);
    }

    private void readProvider(JsonValues in) {
        long providerId = Kind.NO_KEY;
        long name = Kind.NO_KEY;
        int header = groups.size();
        groups.size(header + GROUP_HEADER_WORDS);
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            switch (field) {
                case Field.ID -> providerId = CommonValues.readKey(in, Kind.PROVIDER);
                case Field.NAME -> name = CommonValues.readKey(in, Kind.PROVIDER);
                case Field.SEGMENT -> {
                    for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                        readSegment(in);
                    }
                }
                default -> in.skip();
            }
        }
        groups.set(header, providerId);
        groups.set(header + 1, name);
        groups.set(header + 2, groups.size() - header - GROUP_HEADER_WORDS);
    }

    private void readSegment(JsonValues in) {
        for (int field = in.firstField(); field != Field.NONE; field = in.nextField()) {
            if (field == Field.ID) {
                add(CommonValues.readKey(in, Kind.SEGMENT));
            } else {
                in.skip();
            }
        }
    }

    private void add(long id) {
        if (id != Kind.NO_KEY) {
            Limits.checkTargetedValues(++count);
            ids.add(id);
            groups.add(id);
        }
    }
}
