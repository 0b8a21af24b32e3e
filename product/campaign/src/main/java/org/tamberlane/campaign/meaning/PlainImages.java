package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reads the usual image ad without an HTML parser, which took a third of a bidder's start. It gives up on anything but
 * lower-case tags with attributes in double quotes, and nothing between them.
 */
final class PlainImages {
    private final String markup;
    private int at;

    private PlainImages(String markup) {
        this.markup = markup;
    }

    /** The address of each image, up to any query, if the markup plainly has only these tags and shows nothing else. */
    static Optional<List<String>> sources(String markup, Set<String> tags) {
        var reader = new PlainImages(markup);
        List<String> sources = new ArrayList<>();
        while (reader.skipSpaces() < markup.length()) {
            if (!reader.readTag(tags, sources)) {
                return Optional.empty();
            }
        }
        return Optional.of(sources);
    }

    private boolean readTag(Set<String> tags, List<String> sources) {
        if (take("</")) {
            return tags.contains(name()) && take(">");
        }
        String tag = take("<") ? name() : "";
        String source = null;
        for (int end = at; !take(">") && !take("/>"); end = at) {
            if (skipSpaces() == end) {
                return false;
            }
            String attribute = name();
            if (attribute.isEmpty()) {
                continue;
            }
            int close = take("=\"") ? markup.indexOf('"', at) : -1;
            if (close < 0 || attribute.equals("srcset")) {
                return false;
            }
            if (attribute.equals("style") && (has('(', close) || has('&', close))) {
                return false;
            }
            if (attribute.equals("src") && source == null) {
                int query = markup.indexOf('?', at, close);
                if (has('&', query < 0 ? close : query) || has('\0', close)) {
                    return false;
                }
                source = markup.substring(at, query < 0 ? close : query + 1);
            }
            at = close + 1;
        }
        if (tag.equals("img")) {
            sources.add(source == null ? "" : source);
        }
        return tags.contains(tag);
    }

    private boolean has(char wanted, int before) {
        return markup.indexOf(wanted, at, before) >= 0;
    }

    private String name() {
        int start = at;
        while (at < markup.length() && isOfName(markup.charAt(at))) {
            at++;
        }
        return markup.substring(start, at);
    }

    private static boolean isOfName(char c) {
        return (c >= 'a' && c <= 'z') || c == '-';
    }

    private boolean take(String text) {
        boolean isNext = markup.startsWith(text, at);
        at += isNext ? text.length() : 0;
        return isNext;
    }

    private int skipSpaces() {
        while (at < markup.length() && " \t\r\n".indexOf(markup.charAt(at)) >= 0) {
            at++;
        }
        return at;
    }
}
