package org.tamberlane.auction.rules;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.campaign.Creative;

/** What a creative has to declare, both to a request's rules and in its bids. */
public final class Declarations {
    private static final int SKIP_BUTTON_ATTRIBUTE = 16;

    private Declarations() {}

    public static List<Integer> attributes(Creative creative) {
        if (creative.format() instanceof Creative.Video video && video.skippable()) {
            return Stream.concat(creative.attributes().stream(), Stream.of(SKIP_BUTTON_ATTRIBUTE))
                    .distinct()
                    .toList();
        }
        return creative.attributes();
    }

    public static List<Integer> apis(Creative creative) {
        return switch (creative.format()) {
            case Creative.Banner banner -> banner.apis();
            case Creative.Video video -> video.media().apis();
            case Creative.Audio audio -> audio.media().apis();
            case Creative.Native _ -> List.of();
        };
    }
}
