package org.tamberlane.campaign;

import java.util.Comparator;
import java.util.Locale;

/** Names an advertiser or an order. Each kind has ids of its own. */
public record GroupId(Kind kind, String name) implements Comparable<GroupId> {
    private static final Comparator<GroupId> ORDER =
            Comparator.comparing(GroupId::kind).thenComparing(GroupId::name);

    /** The order is part of the format. */
    public enum Kind {
        ADVERTISER,
        ORDER
    }

    public static GroupId advertiser(String name) {
        return new GroupId(Kind.ADVERTISER, name);
    }

    public static GroupId order(String name) {
        return new GroupId(Kind.ORDER, name);
    }

    @Override
    public int compareTo(GroupId other) {
        return ORDER.compare(this, other);
    }

    /** As a message names it. */
    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + " '" + name + "'";
    }
}
