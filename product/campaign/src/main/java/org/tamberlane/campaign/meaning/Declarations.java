package org.tamberlane.campaign.meaning;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.campaign.Creative;

/**
 * What a creative has to declare, both to a request's rules and in its bids: what it states, and what its markup shows.
 *
 * @param vast states nothing for a banner or a native ad
 */
public record Declarations(List<Integer> attributes, List<Integer> apis, Vast vast) {
    /** OpenRTB's codes for the versions of VPAID. */
    public static final List<Integer> VPAID_APIS = List.of(1, 2);

    private static final int SKIP_BUTTON_ATTRIBUTE = 16;

    public static Declarations of(Creative creative) {
        return switch (creative.format()) {
            case Creative.Banner banner -> new Declarations(creative.attributes(), banner.apis(), Vast.NONE);
            case Creative.Video video -> ofMedia(creative, video.media(), video.skippable());
            case Creative.Audio audio -> ofMedia(creative, audio.media(), false);
            case Creative.Native _ -> new Declarations(creative.attributes(), List.of(), Vast.NONE);
        };
    }

    public boolean isSkippable() {
        return attributes.contains(SKIP_BUTTON_ATTRIBUTE);
    }

    private static Declarations ofMedia(Creative creative, Creative.Media media, boolean skippable) {
        Vast vast = Vast.of(media);
        return new Declarations(
                skippable || vast.isSkippable()
                        ? with(creative.attributes(), SKIP_BUTTON_ATTRIBUTE)
                        : creative.attributes(),
                hidesVpaid(media, vast) ? with(media.apis(), VPAID_APIS.getLast()) : media.apis(),
                vast);
    }

    static boolean hidesVpaid(Creative.Media media, Vast vast) {
        return vast.needsVpaid() && Collections.disjoint(media.apis(), VPAID_APIS);
    }

    private static List<Integer> with(List<Integer> codes, int code) {
        return Stream.concat(codes.stream(), Stream.of(code)).distinct().toList();
    }
}
