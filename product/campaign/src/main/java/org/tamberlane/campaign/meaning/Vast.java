package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;
import org.jsoup.select.NodeFilter.FilterResult;
import org.tamberlane.campaign.Creative;

/**
 * What the markup of a video or audio spot states of itself. The parser takes XML that is not well formed, as players
 * often do, and neither reads a document type nor fetches anything.
 */
public final class Vast {
    /** What these hold is a vendor's own. */
    private static final Set<String> FOREIGN = Set.of(
            "extensions",
            "extension",
            "creativeextensions",
            "creativeextension",
            "adparameters",
            "verificationparameters",
            "htmlresource");

    /** Far deeper than any VAST. An end tag is looked for at each level, and deeper elements are still read. */
    private static final int MAX_DEPTH = 32;

    final List<String> versions = new ArrayList<>();
    final List<String> durations = new ArrayList<>();
    boolean wrapper;

    private Vast() {}

    public static Vast of(Creative.Media media) {
        Document document = parse(media.markup());
        if (document.childrenSize() == 0) { // It may be escaped as a whole.
            document = parse(document.wholeText());
        }
        var vast = new Vast();
        document.filter((node, _) -> node instanceof Element element ? vast.read(element) : FilterResult.CONTINUE);
        return vast;
    }

    private static Document parse(String markup) {
        return Jsoup.parse(markup, Parser.xmlParser().setMaxDepth(MAX_DEPTH));
    }

    private FilterResult read(Element element) {
        String name = element.normalName().substring(element.normalName().indexOf(':') + 1);
        switch (name) {
            case "vast" -> versions.add(element.attr("version").strip());
            case "duration" -> durations.add(element.ownText().strip());
            case "wrapper" -> wrapper = true;
            default -> {}
        }
        return FOREIGN.contains(name) ? FilterResult.SKIP_ENTIRELY : FilterResult.CONTINUE;
    }
}
