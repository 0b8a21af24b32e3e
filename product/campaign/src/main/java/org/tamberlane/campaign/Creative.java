package org.tamberlane.campaign;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ad. Numeric codes are those of OpenRTB 2.6 and Native 1.2.
 *
 * @param domain the advertiser's domain, compared with {@code badv}
 * @param categoryTaxonomy the {@code cattax} of its categories
 * @param appBundle the app that it advertises, compared with {@code bapp}
 */
public record Creative(
        String id,
        Format format,
        String domain,
        List<String> categories,
        int categoryTaxonomy,
        List<Integer> attributes,
        boolean secure,
        @Nullable String language,
        @Nullable String appBundle,
        Serving serving) {

    /** Markup or a native ad's URL may hold this where the billing URL belongs, as in a VAST {@code Impression}. */
    public static final String BILLING_MACRO = "${TAMBERLANE_BILLING_URL}";

    /** Markup or a native ad's link may hold this, for an address that logs a click and leads to {@link Serving#clickUrl}. */
    public static final String CLICK_MACRO = "${TAMBERLANE_CLICK_URL}";

    /** The texts that it serves, in which {@link Macro}s are filled. */
    public List<String> servedTexts() {
        return switch (format) {
            case Banner banner -> List.of(banner.markup());
            case Video video -> List.of(video.media().markup());
            case Audio audio -> List.of(audio.media().markup());
            case Native ad -> {
                List<String> texts = new ArrayList<>(ad.impressionTrackers());
                texts.add(ad.link());
                ad.assets()
                        .forEach(asset -> texts.add(
                                switch (asset) {
                                    case Title title -> title.text();
                                    case Image image -> image.url();
                                    case Data data -> data.text();
                                }));
                yield texts;
            }
        };
    }

    public Creative withServing(Serving other) {
        return new Creative(
                id, format, domain, categories, categoryTaxonomy, attributes, secure, language, appBundle, other);
    }

    /** What is particular to one type of creative. */
    public sealed interface Format permits Banner, Video, Audio, Native {}

    /** Pixels. */
    public record Size(int width, int height) {
        @Override
        public String toString() {
            return width + "x" + height;
        }
    }

    /**
     * A banner.
     *
     * @param mimes the content types that it uses; empty if not stated
     * @param apis the frameworks that it needs
     * @param bannerType compared with {@code btype}; 0 if not stated
     */
    public record Banner(String markup, List<Size> sizes, List<String> mimes, List<Integer> apis, int bannerType)
            implements Format {}

    /**
     * What video and audio share.
     *
     * @param markup a VAST document
     * @param mimes the content types of its media files, any one of which will do
     * @param bitrateKbps 0 if not stated
     * @param apis the frameworks that it needs
     */
    public record Media(
            String markup,
            List<String> mimes,
            int durationSeconds,
            int protocol,
            int bitrateKbps,
            List<Integer> apis) {}

    /**
     * A video.
     *
     * @param sizes empty if it fits any player
     */
    public record Video(Media media, List<Size> sizes, boolean linear, boolean skippable) implements Format {}

    /** An audio spot. */
    public record Audio(Media media) implements Format {}

    /**
     * A native ad.
     *
     * @param link where a click leads
     * @param impressionTrackers URLs to fetch when it is shown
     */
    public record Native(List<Asset> assets, String link, List<String> impressionTrackers) implements Format {}

    /** One part of a native ad. */
    public sealed interface Asset permits Title, Image, Data {}

    /** A native title. */
    public record Title(String text) implements Asset {}

    /** A native image: of type 1 an icon, of type 3 the main image. */
    public record Image(int imageType, String url, Size size) implements Asset {}

    /** Native text: of type 1 the sponsor, 2 a description, 12 a call to action, and so on. */
    public record Data(int dataType, String text) implements Asset {}
}
