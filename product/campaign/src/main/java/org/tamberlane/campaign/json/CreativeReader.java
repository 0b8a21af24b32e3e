package org.tamberlane.campaign.json;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Creative.Asset;
import org.tamberlane.campaign.Creative.Audio;
import org.tamberlane.campaign.Creative.Banner;
import org.tamberlane.campaign.Creative.Data;
import org.tamberlane.campaign.Creative.Format;
import org.tamberlane.campaign.Creative.Image;
import org.tamberlane.campaign.Creative.Media;
import org.tamberlane.campaign.Creative.Native;
import org.tamberlane.campaign.Creative.Size;
import org.tamberlane.campaign.Creative.Title;
import org.tamberlane.campaign.Creative.Video;
import org.tamberlane.campaign.Macro;
import org.tamberlane.campaign.meaning.Protocols;

/** Reads and validates one creative. */
final class CreativeReader {
    private static final int MAX_MARKUP_LENGTH = 65_536;
    private static final int MAX_ASSET_TEXT_LENGTH = 2_000;
    private static final int MAX_ENTRIES = 100;
    private static final int MAX_CODE = 99_999;
    private static final int MAX_PIXELS = 99_999;
    private static final Pattern SIZE = Pattern.compile("[1-9][0-9]{0,4}[xX][1-9][0-9]{0,4}");
    private static final Pattern DOMAIN = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}._-]{0,252}");
    private static final Pattern LANGUAGE = Pattern.compile("[A-Za-z]{2}");
    private static final Pattern MIME = Pattern.compile("[\\w.+-]{1,100}/[\\w.+-]{1,100}");
    private static final Pattern URL = Pattern.compile("(?i)https?://[\\p{L}\\p{N}!-~]{1,4000}");
    private static final Pattern SECURE_URL = Pattern.compile("(?i)https://[\\p{L}\\p{N}!-~]{1,4000}");

    private static final Pattern CLICK_LINK = Pattern.compile(
            Pattern.quote(Creative.CLICK_MACRO) + "|" + Pattern.quote(Macro.CLICK_PREFIX.text()) + "[!-~]{0,4000}");

    private enum Type {
        BANNER,
        VIDEO,
        AUDIO,
        NATIVE
    }

    private enum AssetType {
        TITLE,
        IMAGE,
        DATA
    }

    private CreativeReader() {}

    static Creative read(Fields fields) {
        String id = fields.required("id").id();
        Type type = fields.required("type").oneOf(Type.values());
        String domain = domain(fields.required("domain"));
        boolean secure = fields.optional("secure", true, Value::flag);
        String vastUrl = type == Type.VIDEO || type == Type.AUDIO
                ? fields.optional("vast_url", "", value -> url(value, secure))
                : "";
        Format format = switch (type) {
            case BANNER -> banner(fields);
            case VIDEO -> video(fields, vastUrl);
            case AUDIO -> audio(fields, vastUrl);
            case NATIVE -> nativeAd(fields, domain, secure);
        };
        return new Creative(
                id,
                format,
                domain,
                fields.list("categories", MAX_ENTRIES, Value::line),
                fields.optional("category_taxonomy", 1, CreativeReader::code),
                fields.list("attributes", MAX_ENTRIES, CreativeReader::code),
                secure,
                fields.optional("language", CreativeReader::language),
                fields.optional("app_bundle", Value::line),
                ServingJson.read(fields, vastUrl));
    }

    static String domain(Value value) {
        return value.matching(DOMAIN, "a domain such as acme.example");
    }

    private static Banner banner(Fields fields) {
        return new Banner(
                fields.required("markup").text(MAX_MARKUP_LENGTH),
                fields.requiredList("sizes", MAX_ENTRIES, CreativeReader::size),
                fields.list("mimes", MAX_ENTRIES, CreativeReader::mime),
                fields.list("apis", MAX_ENTRIES, CreativeReader::code),
                fields.optional("banner_type", 0, value -> value.integer(1, 4)));
    }

    private static Video video(Fields fields, String vastUrl) {
        return new Video(
                media(fields, vastUrl),
                fields.list("sizes", MAX_ENTRIES, CreativeReader::size),
                fields.optional("linear", true, Value::flag),
                fields.optional("skippable", false, Value::flag));
    }

    private static Audio audio(Fields fields, String vastUrl) {
        // Sound has no size, but a creative copied from a video may name one.
        fields.list("sizes", MAX_ENTRIES, CreativeReader::size);
        return new Audio(media(fields, vastUrl));
    }

    private static Media media(Fields fields, String vastUrl) {
        String markup = vastUrl.isEmpty()
                ? fields.required("markup").text(MAX_MARKUP_LENGTH)
                : fields.optional("markup", "", value -> {
                    throw value.invalid("can't be given beside vast_url");
                });
        List<String> mimes = fields.requiredList("mimes", MAX_ENTRIES, CreativeReader::mime);
        int seconds = fields.required("duration").integer(1, 86_400);
        Value protocol = fields.required("protocol");
        return new Media(
                vastUrl.isEmpty()
                        ? markup
                        : Protocols.wrapper(vastUrl, code(protocol))
                                .orElseThrow(() ->
                                        protocol.mustBe("the code of VAST 2.0 or later, such as 3, beside vast_url")),
                mimes,
                seconds,
                code(protocol),
                fields.optional("bitrate", 0, value -> value.integer(1, 1_000_000)),
                fields.list("apis", MAX_ENTRIES, CreativeReader::code));
    }

    private static Native nativeAd(Fields fields, String domain, boolean secure) {
        List<Asset> assets =
                fields.requiredList("assets", MAX_ENTRIES, value -> value.object(asset -> asset(asset, secure)));
        return new Native(
                assets,
                fields.optional("link", "https://" + domain, CreativeReader::link),
                fields.list("impression_trackers", MAX_ENTRIES, value -> tracker(value, secure)));
    }

    private static Asset asset(Fields fields, boolean secure) {
        return switch (fields.required("type").oneOf(AssetType.values())) {
            case TITLE -> new Title(fields.required("text").text(MAX_ASSET_TEXT_LENGTH));
            case IMAGE ->
                new Image(
                        fields.optional("image_type", 3, CreativeReader::code),
                        url(fields.required("url"), secure),
                        new Size(
                                fields.required("width").integer(1, MAX_PIXELS),
                                fields.required("height").integer(1, MAX_PIXELS)));
            case DATA ->
                new Data(
                        code(fields.required("data_type")),
                        fields.required("text").text(MAX_ASSET_TEXT_LENGTH));
        };
    }

    private static Size size(Value value) {
        String[] sides = value.matching(SIZE, "a size such as 300x250")
                .toLowerCase(Locale.ROOT)
                .split("x");
        return new Size(Integer.parseInt(sides[0]), Integer.parseInt(sides[1]));
    }

    private static String link(Value value) {
        String text = value.node().asText("");
        return CLICK_LINK.matcher(text).matches() ? text : url(value, false);
    }

    private static String tracker(Value value, boolean secure) {
        return Creative.BILLING_MACRO.equals(value.node().textValue()) ? Creative.BILLING_MACRO : url(value, secure);
    }

    private static String url(Value value, boolean secure) {
        return secure
                ? value.matching(SECURE_URL, "an https URL, as the creative is secure")
                : value.matching(URL, "an http or https URL");
    }

    private static String language(Value value) {
        return value.matching(LANGUAGE, "an ISO 639-1 code such as en").toLowerCase(Locale.ROOT);
    }

    private static String mime(Value value) {
        return value.matching(MIME, "a content type such as video/mp4");
    }

    private static int code(Value value) {
        return value.integer(1, MAX_CODE);
    }
}
