package org.tamberlane.campaign.meaning;

import static java.util.Map.entry;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Content types, many of which go by several names. */
public final class MediaTypes {
    private static final String HLS = "application/vnd.apple.mpegurl";
    private static final String DASH = "application/dash+xml";

    /** The other names of each type. */
    public static final Map<String, String> TYPE_BY_ALIAS = invert(Map.ofEntries(
            entry(
                    HLS,
                    "application/x-mpegurl application/mpegurl audio/mpegurl audio/x-mpegurl video/x-mpegurl video/mpegurl video/vnd.apple.mpegurl"),
            entry(DASH, "video/vnd.mpeg.dash.mpd"),
            entry(
                    "text/javascript",
                    "application/javascript application/x-javascript application/ecmascript text/ecmascript"),
            entry("image/jpeg", "image/jpg image/pjpeg"),
            entry("image/png", "image/x-png"),
            entry("image/svg+xml", "image/svg"),
            entry("image/bmp", "image/x-bmp image/x-ms-bmp"),
            entry("image/vnd.microsoft.icon", "image/x-icon"),
            entry(
                    "audio/mpeg",
                    "audio/mp3 audio/x-mp3 audio/mpeg3 audio/x-mpeg audio/x-mpeg-3 audio/x-mpeg3 audio/mpg"),
            entry("audio/mp4", "audio/m4a audio/x-m4a audio/x-mp4"),
            entry("audio/aac", "audio/x-aac"),
            entry("audio/wav", "audio/x-wav audio/wave audio/vnd.wave"),
            entry("audio/flac", "audio/x-flac"),
            entry("audio/ogg", "audio/x-ogg"),
            entry("video/mp4", "video/x-mp4 video/mpeg4"),
            entry("video/x-m4v", "video/m4v"),
            entry("video/mpeg", "video/mpg video/x-mpeg"),
            entry("video/ogg", "video/ogv video/x-ogg"),
            entry("video/quicktime", "video/mov video/x-quicktime"),
            entry("video/3gpp", "video/3gp"),
            entry("video/x-flv", "video/flv"),
            entry("video/x-ms-wmv", "video/wmv"),
            entry("video/x-msvideo", "video/avi video/msvideo video/vnd.avi")));

    /** Only those that say which type it is: a {@code .mp4} or an {@code .ogg} may be sound or video. */
    private static final Map<String, String> TYPE_BY_EXTENSION = invert(Map.ofEntries(
            entry(HLS, "m3u8"),
            entry(DASH, "mpd"),
            entry("audio/mpeg", "mp3"),
            entry("image/jpeg", "jpg jpeg jpe jfif pjpeg"),
            entry("image/png", "png"),
            entry("image/apng", "apng"),
            entry("image/gif", "gif"),
            entry("image/webp", "webp"),
            entry("image/avif", "avif"),
            entry("image/heic", "heic"),
            entry("image/heif", "heif"),
            entry("image/jxl", "jxl"),
            entry("image/jp2", "jp2"),
            entry("image/svg+xml", "svg svgz"),
            entry("image/bmp", "bmp"),
            entry("image/tiff", "tif tiff"),
            entry("image/vnd.microsoft.icon", "ico")));

    private MediaTypes() {}

    /** The usual name of a type, without parameters such as its codecs. */
    public static String usualName(String type) {
        String name = type.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        return TYPE_BY_ALIAS.getOrDefault(name, name);
    }

    /** The type that a URL's file name implies, or "". */
    public static String ofUrl(String url) {
        int end = 0;
        while (end < url.length() && "?#;".indexOf(url.charAt(end)) < 0) {
            end++;
        }
        String path = url.substring(0, end);
        return TYPE_BY_EXTENSION.getOrDefault(
                path.substring(path.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT), "");
    }

    /** Those that a file's name can imply. */
    public static Stream<String> ofImages() {
        return TYPE_BY_EXTENSION.values().stream()
                .filter(type -> type.startsWith("image/"))
                .distinct();
    }

    static boolean isPlaylist(String usualName) {
        return List.of(HLS, DASH).contains(usualName);
    }

    private static Map<String, String> invert(Map<String, String> namesByType) {
        return namesByType.entrySet().stream()
                .flatMap(type -> Stream.of(type.getValue().split(" ")).map(name -> entry(name, type.getKey())))
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
