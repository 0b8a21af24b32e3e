package org.tamberlane.campaign.meaning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.IDNA;
import java.net.URLDecoder;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads domains and app bundles as people and exchanges write them, into the one spelling by which they are compared. */
public final class PropertyNames {
    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_ADDRESS_LENGTH = 2048;
    private static final int MAX_ENCODINGS = 3;
    private static final int MAX_COPIES = 3;

    /** What browsers use. {@link java.net.IDN} is older, and turns straße.example into another domain. */
    private static final IDNA UTS_46 = IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII);

    private static final Pattern SEPARATORS = Pattern.compile("[\\h\\v,;|、]+");
    private static final Pattern WRAPPING = Pattern.compile("^[\"'“”‘’<\\[(]+|(?<![\"'“”‘’>\\])])[\"'“”‘’>\\])]+$");
    private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
    private static final Pattern ADDRESS = Pattern.compile(
            "(?:[a-z][a-z0-9+-]*:/+|//)?(?:[^/?#]*@)?(?<wildcard>\\*?\\.)?(?<host>[^/?#:]*)(?<port>:\\d*)?(?<path>[/?#].*)?",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
    private static final Pattern STORE_PAGE = Pattern.compile(
            "(?i)play\\.google\\.com/store/apps/details\\?(?:.*&)?id=([\\w.]+)|(?:apps|itunes)\\.apple\\.com/[^?#]*?/id(\\d+)");
    private static final Pattern NAME = Pattern.compile("(?:www\\.)?(\\w(?:[\\w-]|\\.(?=[\\w-]))*+)\\.*");

    private static final Pattern WORD = Pattern.compile("[a-z_-]+");
    private static final Pattern PART_OF_URL = Pattern.compile("[/:?#*]");
    private static final String NO_NAME = "is not a domain or an app bundle";

    /** One name, with what surrounded it. The name is empty if there is none. */
    private record Address(String name, boolean wildcard, String rest) {
        static final Address NONE = new Address("", false, "");

        boolean path() {
            return !rest.isEmpty() && !rest.equals("/") && !rest.equals("/*");
        }
    }

    private PropertyNames() {}

    /** The host of a URL or domain, in ASCII and without {@code www.}, or else the empty text. */
    public static String host(String address) {
        return parseStart(address).name();
    }

    /** The hosts behind an address that is one of the {@link PageCopies}. The last is empty if the copy hides it. */
    public static List<String> originals(String address) {
        return originals(parseStart(address));
    }

    private static List<String> originals(Address copy) {
        List<String> hosts = new ArrayList<>();
        Address address = copy;
        for (String original; (original = PageCopies.original(address.name(), address.rest())) != null; ) {
            address = hosts.size() < MAX_COPIES ? parse(original) : Address.NONE;
            hosts.add(address.name());
        }
        return hosts;
    }

    private static Address parseStart(String address) {
        return parse(tidy(address.substring(0, Math.min(address.length(), MAX_ADDRESS_LENGTH)))
                .strip());
    }

    /** A block covers a whole site and its subdomains, so a path or a leading {@code *.} takes nothing from it. */
    public static Reading blocked(String entry) {
        return read(entry, true);
    }

    /** A target is one whole site or app. */
    public static Reading targeted(String entry) {
        return read(entry, false);
    }

    private static Reading read(String entry, boolean blocks) {
        if (isPlain(entry)) {
            return Reading.of(entry);
        }
        List<String> names = new ArrayList<>();
        String fault = null;
        for (String part : SEPARATORS.split(tidy(entry))) {
            if (part.isEmpty()) {
                continue;
            }
            Address address = part.length() > MAX_ADDRESS_LENGTH ? Address.NONE : parse(part);
            Matcher store = STORE_PAGE.matcher(address.path() ? part : "");
            if (store.find()) {
                names.add(store.group(1) != null ? store.group(1) : store.group(2));
            } else if (address.name().isEmpty()
                    || (address.path() && !address.name().contains("."))) {
                fault = part.contains("*") ? "has a wildcard that can't be matched; list each domain" : NO_NAME;
            } else if (address.path() && !blocks) {
                fault = "names a part of a site, but only a whole site can be bought, as " + address.name();
            } else if (address.wildcard() && !blocks) {
                fault = "has a wildcard, but each subdomain to buy must be listed";
            } else {
                names.add(address.name());
                if (blocks && address.path()) {
                    originals(address).stream().filter(host -> !host.isEmpty()).forEach(names::add);
                }
            }
        }
        // "Bad TV" is a title, not two names.
        if ((names.size() > 1 && names.removeIf(WORD.asMatchPredicate())) || (names.isEmpty() && fault == null)) {
            fault = NO_NAME;
        }
        // Some exchanges send such text as a bundle, so it still matches itself.
        if (NO_NAME.equals(fault) && !PART_OF_URL.matcher(entry).find()) {
            names.add(entry.strip());
        }
        return new Reading(names, fault);
    }

    /** Nearly all entries are, and a campaign may have 100,000. */
    private static boolean isPlain(String entry) {
        char last = '.';
        for (int i = 0; i < entry.length(); last = entry.charAt(i++)) {
            char c = entry.charAt(i);
            if (!(c < 0x80 && Character.isLetterOrDigit(c)) && (last == '.' || (c != '.' && c != '-' && c != '_'))) {
                return false;
            }
        }
        return last != '.';
    }

    private static String tidy(String text) {
        return Normalizer.normalize(Entries.visible(text), Normalizer.Form.NFKC).replace('\\', '/');
    }

    private static Address parse(String text) {
        String decoded = WRAPPING.matcher(text).replaceAll("");
        for (int i = 0; i < MAX_ENCODINGS && decoded.indexOf('%') >= 0; i++) {
            decoded = URLDecoder.decode(
                    STRAY_PERCENT.matcher(decoded).replaceAll("%25").replace("+", "%2B"), UTF_8);
        }
        Matcher address = ADDRESS.matcher(decoded.strip());
        if (!address.matches() || address.group("host").length() > MAX_NAME_LENGTH) {
            return Address.NONE;
        }
        String path = address.group("path");
        return new Address(name(address.group("host")), address.group("wildcard") != null, path == null ? "" : path);
    }

    private static String name(String host) {
        // Bundles break rules for domains, such as those on hyphens, so only the result is judged.
        String ascii = host.chars().allMatch(c -> c < 0x80)
                ? host.toLowerCase(Locale.ROOT)
                : UTS_46.nameToASCII(host, new StringBuilder(), new IDNA.Info()).toString();
        Matcher name = NAME.matcher(ascii);
        return name.matches() ? name.group(1) : "";
    }
}
