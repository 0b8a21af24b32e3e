package org.tamberlane.bidder.route;

import org.jspecify.annotations.Nullable;

/**
 * A request's path and query, read as {@code …/KIND/NAME?QUERY}. What precedes the kind is ignored, so that a
 * {@code notice_url} may have a path of its own. Nothing is decoded: exchanges fill in macros without regard for syntax.
 */
public record Target(String kind, String name, String query) {
    public static Target parse(String target) {
        int mark = target.indexOf('?');
        int pathEnd = mark < 0 ? target.length() : mark;
        int nameSlash = target.lastIndexOf('/', pathEnd - 1);
        int kindSlash = target.lastIndexOf('/', nameSlash - 1);
        return new Target(
                kindSlash < 0 ? "" : target.substring(kindSlash + 1, nameSlash),
                target.substring(nameSlash + 1, pathEnd),
                mark < 0 ? "" : target.substring(mark + 1));
    }

    /** The first value of a query parameter. */
    public @Nullable String parameter(String key) {
        for (int start = 0; start < query.length(); ) {
            int ampersand = query.indexOf('&', start);
            int end = ampersand < 0 ? query.length() : ampersand;
            if (query.startsWith(key, start) && query.startsWith("=", start + key.length())) {
                return query.substring(start + key.length() + 1, end);
            }
            start = end + 1;
        }
        return null;
    }
}
