package org.tamberlane.campaign.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jsoup.nodes.Element;

/** One {@code Ad} of a {@link Vast}, gathered from its elements in the order of the document. */
final class VastAd {
    private static final Set<String> COMPANIONS_REQUIRED = Set.of("all", "any");

    /** Ads with a {@code sequence} are all played, as a pod. Of the others a player picks one. */
    final boolean inPod;

    final List<MediaFile> files = new ArrayList<>();
    /** Of its files, or of the VAST that it wraps. */
    final List<String> addresses = new ArrayList<>();

    final List<String> durations = new ArrayList<>();
    boolean wrapper;
    boolean wrapsAddress;
    boolean linear;
    boolean overlay;
    boolean skippable;
    boolean needsCompanion;

    VastAd(boolean inPod) {
        this.inPod = inPod;
    }

    void read(String name, Element element) {
        switch (name) {
            case "wrapper" -> wrapper = true;
            case "vastadtaguri", "vastadtagurl", "daastadtaguri" -> {
                wrapsAddress |= element.hasText();
                addresses.add(element.text());
            }
            case "duration" -> durations.add(element.ownText().strip());
            case "nonlinear" -> overlay = true;
            case "linear" -> {
                linear = true;
                skippable |= !element.attributes().getIgnoreCase("skipoffset").isBlank();
            }
            case "companionads" ->
                needsCompanion |= COMPANIONS_REQUIRED.contains(
                        element.attributes().getIgnoreCase("required").strip().toLowerCase(Locale.ROOT));
            case "mediafile" -> {
                if (element.hasText()) {
                    files.add(MediaFile.of(element.attributes(), element.text()));
                    addresses.add(element.text());
                }
            }
            default -> {}
        }
    }

    boolean showsAnything() {
        return wrapper ? wrapsAddress : overlay || !files.isEmpty();
    }
}
