package org.tamberlane.campaign.meaning;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Creative;

/** The protocol that a player needs for a video or audio spot, by its {@code protocol} and by its VAST. */
public final class Protocols {
    /** For a version of VAST that OpenRTB has no code for, and so no player lists. */
    public static final int UNKNOWN = 0;

    /** Follows the place of a {@link #wrapper}'s creatives. */
    public static final String WRAPPER_END = "</Creatives></Wrapper></Ad></VAST>";

    private static final List<String> VERSIONS = List.of("1.0", "2.0", "3.0", "4.0", "4.1", "4.2", "4.3");

    // OpenRTB's codes for those versions.
    private static final List<Integer> INLINE = List.of(1, 2, 3, 7, 11, 13, 15);
    private static final List<Integer> WRAPPED = List.of(4, 5, 6, 8, 12, 14, 16);

    private static final Pattern VERSION = Pattern.compile("(\\d++)(\\.\\d++)?");

    private Protocols() {}

    /** The declared one, unless the markup is of a later version or is a wrapper. */
    public static int needed(Creative.Media media, Vast vast) {
        int declared = Math.max(INLINE.indexOf(media.protocol()), WRAPPED.indexOf(media.protocol()));
        int version = declared;
        for (String text : vast.versions) {
            Matcher stated = VERSION.matcher(text);
            if (!stated.lookingAt()) {
                continue;
            }
            int each = VERSIONS.indexOf(stated.group(1) + (stated.group(2) == null ? ".0" : stated.group(2)));
            if (each < 0) {
                return UNKNOWN;
            }
            version = Math.max(version, each);
        }
        if (version < 0) {
            return media.protocol();
        }
        boolean wrapped = WRAPPED.contains(media.protocol()) || vast.wrapper;
        return (wrapped ? WRAPPED : INLINE).get(version);
    }

    /** A VAST document that leads to an address, in the protocol's version. Empty unless that is VAST 2.0 or later. */
    public static Optional<String> wrapper(String url, int protocol) {
        int version = Math.max(INLINE.indexOf(protocol), WRAPPED.indexOf(protocol));
        return version < 1
                ? Optional.empty()
                : Optional.of("<VAST version=\"" + VERSIONS.get(version)
                        + "\"><Ad id=\"1\"><Wrapper><AdSystem>Tamberlane</AdSystem>"
                        + "<VASTAdTagURI><![CDATA[" + url.replace(">", "%3E") + "]]></VASTAdTagURI>"
                        + "<Impression><![CDATA[about:blank]]></Impression><Creatives>" + WRAPPER_END);
    }
}
