package org.tamberlane.campaign;

import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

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

    /** As in {@code orders/spring}, which stands for it where a campaign's id would. */
    public String path() {
        return kind.name().toLowerCase(Locale.ROOT) + "s/" + name;
    }

    public static Optional<GroupId> ofPath(String path) {
        return Stream.of(Kind.values())
                .map(kind -> new GroupId(kind, path.substring(path.indexOf('/') + 1)))
                .filter(id -> id.path().equals(path))
                .findAny();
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
