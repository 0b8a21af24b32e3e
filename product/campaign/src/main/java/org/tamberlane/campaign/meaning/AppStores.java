package org.tamberlane.campaign.meaning;

import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Knows where the app stores' addresses name an app. Each answer is the app's id, or the empty text. */
final class AppStores {
    private static final Pattern PLAY = pattern(
            "play\\.google\\.com(?::443)?/(?:store|work)/apps/details|market\\.android\\.com/details|^market://details");
    private static final Pattern PLAY_ID = pattern("[?&]id=([\\w.]++)");

    private static final Pattern APPLE =
            pattern("(?:apps|itunes)\\.apple\\.com(?::443)?(?=/)(?!(?:/\\w\\w)?/(?:developer|artist)/)");
    private static final Pattern APPLE_ID =
            pattern("/id(\\d++)(?![\\w-]|/id\\d)|/app/(?:[^/?#]++/)?(\\d{6,}+)(?![\\w/-])|[?&]id=(\\d++)");

    /** The end of such an address, copied with its query. */
    private static final Pattern TAIL = pattern("(?:id)?(\\d{5,}+)[?&]|(\\w++\\.[\\w.]++)&\\w++=");

    /** As the stores of Android's apps end a path with it, or with a part of its page such as /amp. */
    private static final String PACKAGE =
            "/([a-z]\\w*+(?:\\.(?!html?\\b|php\\b)\\w++)++)(?=(?:/[^.?#]*+)?(?:$|[?#])|/download|/versions)";

    /** By a label of the store's hosts with the dot after it. */
    private static final Map<String, Pattern> OTHERS = Map.ofEntries(
            store("roku.", "/details/(\\w++)"),
            store("amazon.", "/(?:dp|gp/product|gp/aw/d)/(\\w{10})\\b|[?&]asin=(\\w++)|/android\\?p=([\\w.]++)"),
            store("samsung.", "/(?:appstore/app|detail)/(G\\d++|\\w++\\.[\\w.]++)|[?&]appId=([\\w.]++)"),
            store("lgappstv.", "[?&]appId=([\\w.]++)"),
            store("vizio.", "[?&]appId=([\\w.-]++)"),
            store("microsoft.", "/(9\\w{11}|XP\\w{12})(?![\\w-])"),
            store("xbox.", "/(9\\w{11})(?![\\w-])"),
            store("playstation.", "/product/([\\w-]++)"),
            store("huawei.", "/app/(C\\d++)"),
            store("apkpure.", PACKAGE),
            store("apkcombo.", PACKAGE),
            store("f-droid.", PACKAGE),
            store("rustore.", PACKAGE),
            store("cafebazaar.", PACKAGE));

    private static final Pattern AMAZON_SCHEME_ID = pattern("[?&](?:p|asin)=([\\w.]++)");

    /** These show only apps. Roku's newer pages have a hash in place of the bundle. */
    private static final Pattern ONLY_APPS =
            pattern("(?:(?:apps|itunes)\\.apple\\.com|apple\\.co|play\\.app\\.goo\\.gl)/"
                    + "|play\\.google\\.com/store/apps/|channelstore\\.roku\\.com/(?!(?:[\\w-]++/)?details/\\d++\\b)");

    private AppStores() {}

    /** The app whose page in Google Play or the App Store it is, or leads to. */
    static String ofGoogleOrApple(Address address) {
        String text = address.text();
        if (!address.hasPath() && !address.name().isEmpty()) {
            return "";
        }
        // A search by pattern costs many times as much as one for plain text.
        String lowerCase = text.toLowerCase(Locale.ROOT);
        if (lowerCase.contains("play.google.com") || lowerCase.contains("market")) {
            Matcher store = PLAY.matcher(text);
            if (store.find()) {
                return find(PLAY_ID, text, store.end());
            }
        }
        if (lowerCase.contains(".apple.com")) {
            Matcher store = APPLE.matcher(text);
            if (store.find()) {
                return find(APPLE_ID, text, store.end());
            }
        }
        if (text.indexOf('?') < 0 && text.indexOf('&') < 0) {
            return "";
        }
        Matcher tail = TAIL.matcher(text);
        return tail.lookingAt() ? id(tail) : "";
    }

    /** The app that it shows in another store, whose site may hold more than apps. */
    static String ofOthers(Address address) {
        if (address.text().startsWith("amzn:")) {
            return find(AMAZON_SCHEME_ID, address.text(), address.restStart());
        }
        String name = address.name();
        for (int from = 0, to; address.hasPath() && (to = name.indexOf('.', from) + 1) > 0; from = to) {
            Pattern id = OTHERS.get(name.substring(from, to));
            if (id != null) {
                return find(id, address.text(), address.restStart());
            }
        }
        return "";
    }

    /** For an address that names no app of Google's or Apple's: whether it stands for apps whose bundles it does not show. */
    static boolean hidesBundle(Address address) {
        String name = address.name();
        return address.hasPath()
                && (name.contains("apple.co") || name.startsWith("play.") || name.startsWith("channelstore."))
                && ONLY_APPS.matcher(name + address.rest()).lookingAt();
    }

    private static String find(Pattern id, String text, int from) {
        Matcher found = id.matcher(text);
        return found.find(from) ? id(found) : "";
    }

    private static String id(Matcher found) {
        int group = 1;
        while (found.group(group) == null) {
            group++;
        }
        return found.group(group);
    }

    private static Map.Entry<String, Pattern> store(String label, String id) {
        return Map.entry(label, pattern(id));
    }

    private static Pattern pattern(String regex) {
        return Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    }
}
