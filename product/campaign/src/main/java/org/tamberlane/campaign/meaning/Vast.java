package org.tamberlane.campaign.meaning;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParserFactory;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.Node;
import org.jsoup.nodes.TextNode;
import org.jsoup.parser.Parser;
import org.jsoup.select.NodeFilter.FilterResult;
import org.tamberlane.campaign.Creative;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * What the markup of a video or audio spot states of itself. The parser takes XML that is not well formed, as players
 * often do, and neither reads a document type nor fetches anything. Where it may have taken an element for
 * something else, whatever looks like one counts too.
 */
public final class Vast {
    static final Vast NONE = new Vast();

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

    private static final int MAX_POD_SECONDS = 99_999;

    private static final Pattern VERSION =
            Pattern.compile("(?i)<(?:\\w++:)?VAST\\s(?:[^<>]*?\\s)??version\\s*+=\\s*+[\"']\\s*+([\\d.]++)");
    private static final Pattern DURATION =
            Pattern.compile("(?i)<(?:\\w++:)?Duration\\b[^<>]*+>\\s*+(?:<!\\[CDATA\\[\\s*+)?([\\d:.]++)");
    private static final Pattern WRAPPER = Pattern.compile("(?i)<(?:\\w++:)?Wrapper[\\s>]");

    final List<String> versions = new ArrayList<>();
    final List<String> durations = new ArrayList<>();
    boolean wrapper;

    private final List<VastAd> ads = new ArrayList<>();
    private boolean holdsVastAsText;

    private Vast() {}

    public static Vast of(Creative.Media media) {
        Document document = parse(media.markup());
        if (document.childrenSize() == 0) { // It may be escaped as a whole.
            document = parse(document.wholeText());
        }
        var vast = new Vast();
        document.filter((node, _) -> vast.read(node));
        var apparent = new Vast();
        apparent.search(media.markup());
        boolean statesNoAd = vast.durations.isEmpty() && !vast.wrapper;
        if (!vast.includes(apparent) && (statesNoAd || !isWellFormed(media.markup()))) {
            vast.search(media.markup());
        }
        vast.addUpPod();
        return vast;
    }

    /** How many ads are played in a row. */
    public int podSize() {
        return Math.max(1, pod().size());
    }

    public boolean isSkippable() {
        return played().stream().anyMatch(ad -> ad.skippable);
    }

    /** Whether a player must drop it unless it can show a companion ad. */
    public boolean needsCompanion() {
        return eachChoice(ad -> ad.needsCompanion);
    }

    public boolean isOnlyOverlay() {
        return eachChoice(ad -> !ad.wrapper && ad.overlay && !ad.linear && ad.files.isEmpty());
    }

    public boolean isOnlyLinear() {
        return eachChoice(ad -> !ad.wrapper && !ad.overlay && !ad.files.isEmpty());
    }

    /** A player must take one file of each list. Nothing is known of a wrapper's files, and an overlay needs none. */
    public List<List<MediaFile>> fileChoices() {
        List<List<VastAd>> choices =
                pod().isEmpty() ? List.of(ads) : pod().stream().map(List::of).toList();
        return choices.stream()
                .filter(choice -> choice.stream().noneMatch(ad -> ad.wrapper || ad.overlay))
                .map(choice -> choice.stream()
                        .flatMap(ad -> ad.files.stream())
                        .distinct()
                        .toList())
                .filter(files -> !files.isEmpty())
                .distinct()
                .toList();
    }

    /** Of all its media files and wrapped documents. */
    public List<String> addresses() {
        return ads.stream()
                .flatMap(ad -> ad.addresses.stream())
                .filter(address -> !address.isBlank())
                .toList();
    }

    /** Whether some ad has no file but a VPAID one. */
    public boolean needsVpaid() {
        return fileChoices().stream().anyMatch(files -> files.stream().allMatch(MediaFile::needsVpaid));
    }

    boolean hasAd() {
        return holdsVastAsText || ads.stream().anyMatch(VastAd::showsAnything);
    }

    private List<VastAd> pod() {
        return ads.stream().filter(ad -> ad.inPod).toList();
    }

    /** Ads outside a pod only stand in for its own. */
    private List<VastAd> played() {
        return pod().isEmpty() ? ads : pod();
    }

    /** Whether it holds whatever a player picks: for some ad of a pod, or else for every ad. */
    private boolean eachChoice(Predicate<VastAd> test) {
        return pod().isEmpty()
                ? !ads.isEmpty() && ads.stream().allMatch(test)
                : pod().stream().anyMatch(test);
    }

    /** A pod lasts as long as its ads together. */
    private void addUpPod() {
        if (podSize() > 1) {
            int seconds = 0;
            for (VastAd ad : pod()) {
                ad.durations.forEach(durations::remove);
                seconds +=
                        ad.durations.stream().mapToInt(Durations::seconds).max().orElse(0);
            }
            durations.add(Integer.toString(Math.min(seconds, MAX_POD_SECONDS)));
        }
    }

    private static Document parse(String markup) {
        return Jsoup.parse(markup, Parser.xmlParser().setMaxDepth(MAX_DEPTH));
    }

    /** Apart from ampersands, which hide no element. One with a document type is not read. */
    static boolean isWellFormed(String markup) {
        try {
            SAXParserFactory factory = SAXParserFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            var text = new StringReader(
                    markup.replace('&', ' ').replace('\uFEFF', ' ').strip());
            factory.newSAXParser().parse(new InputSource(text), new DefaultHandler());
            return true;
        } catch (SAXException | IOException | ParserConfigurationException _) {
            return false;
        }
    }

    private FilterResult read(Node node) {
        if (node instanceof TextNode text && text.getWholeText().contains("<") && !isWithin("inline", node)) {
            search(text.getWholeText()); // It may be a whole VAST, as in a VMAP.
            holdsVastAsText |= VERSION.matcher(text.getWholeText()).find();
        }
        if (!(node instanceof Element element)) {
            return FilterResult.CONTINUE;
        }
        String name = name(element);
        switch (name) {
            case "vast" -> versions.add(element.attr("version").strip());
            case "duration" -> durations.add(element.ownText().strip());
            case "wrapper" -> wrapper = true;
            default -> {}
        }
        if (name.equals("ad")) {
            ads.add(new VastAd(!element.attributes().getIgnoreCase("sequence").isBlank()));
        } else if (!ads.isEmpty()) {
            ads.getLast().read(name, element);
        }
        return FOREIGN.contains(name) && isWithin("vast", node) ? FilterResult.SKIP_ENTIRELY : FilterResult.CONTINUE;
    }

    private void search(String text) {
        VERSION.matcher(text).results().forEach(found -> versions.add(found.group(1)));
        DURATION.matcher(text).results().forEach(found -> durations.add(found.group(1)));
        wrapper |= WRAPPER.matcher(text).find();
    }

    private boolean includes(Vast other) {
        return Set.copyOf(versions).containsAll(other.versions)
                && Set.copyOf(durations).containsAll(other.durations)
                && (wrapper || !other.wrapper);
    }

    private static boolean isWithin(String name, Node node) {
        for (Element above = node.parentElement(); above != null; above = above.parentElement()) {
            if (name(above).equals(name)) {
                return true;
            }
        }
        return false;
    }

    private static String name(Element element) {
        return element.normalName().substring(element.normalName().indexOf(':') + 1);
    }
}
