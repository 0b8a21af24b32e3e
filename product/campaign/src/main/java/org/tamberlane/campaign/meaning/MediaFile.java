package org.tamberlane.campaign.meaning;

import org.jsoup.nodes.Attributes;

/**
 * One rendition of a video or audio spot. A player needs only one, but must be able to take all of that one's properties.
 *
 * @param type its usual name, or "" if it is unknown
 * @param streamed false for a file that is played as it arrives, or after it has
 * @param leastKbps 0 if unstated, as is {@code mostKbps}; they differ for an adaptive stream
 */
public record MediaFile(String type, boolean streamed, boolean needsVpaid, int leastKbps, int mostKbps) {
    /** What a creative's declared type stands for. */
    public static MediaFile ofType(String type) {
        String name = MediaTypes.usualName(type);
        return new MediaFile(name, MediaTypes.isPlaylist(name), false, 0, 0);
    }

    static MediaFile of(Attributes attributes, String url) {
        String stated = MediaTypes.usualName(attributes.getIgnoreCase("type"));
        String type = stated.isEmpty() ? MediaTypes.ofUrl(url) : stated;
        int kbps = number(attributes, "bitrate");
        int least = number(attributes, "minBitrate");
        int most = number(attributes, "maxBitrate");
        boolean adaptive = least > 0 && most >= least;
        return new MediaFile(
                type,
                MediaTypes.isPlaylist(type)
                        || attributes.getIgnoreCase("delivery").strip().equalsIgnoreCase("streaming"),
                attributes.getIgnoreCase("apiFramework").strip().equalsIgnoreCase("VPAID"),
                adaptive ? least : kbps,
                adaptive ? most : kbps);
    }

    private static int number(Attributes attributes, String name) {
        String text = attributes.getIgnoreCase(name).strip();
        return text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
    }
}
