package org.tamberlane.campaign.meaning;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads domains and app bundles as people and exchanges write them, into the one spelling by which they are compared. */
public final class PropertyNames {
    /** The fault of a store's page that stands for some app, and does not say which. */
    public static final String HIDES_BUNDLE = "is a store's page that does not show an app's bundle; write the bundle";

    private static final int MAX_ADDRESS_LENGTH = 2048;
    private static final int MAX_COPIES = 3;

    private static final Pattern SEPARATORS = Pattern.compile("[\\h\\v,;|、]+");
    private static final Pattern BREAKS = Pattern.compile("[\\t\\n\\r]");
    private static final Pattern INNER_HOST = Pattern.compile("(?i)https?:/++-*+(?!https?:)");
    private static final Pattern WORD = Pattern.compile("[a-z_-]+");
    private static final Pattern PART_OF_URL = Pattern.compile("[/:?#*]");
    private static final String NO_NAME = "is not a domain or an app bundle";

    /** By ASCII character: whether an entry that has it may need tidying or splitting. */
    private static final boolean[] UNTIDY = new boolean[0x80];

    static {
        for (char c = 0; c < UNTIDY.length; c++) {
            UNTIDY[c] = c <= ' ' || ",;|\\".indexOf(c) >= 0;
        }
    }

    private enum Use {
        BLOCK,
        TARGET,
        APP
    }

    private PropertyNames() {}

    /** The host of a URL or domain, in ASCII and without {@code www.}, or else the empty text. */
    public static String host(String address) {
        return parseStart(address).name();
    }

    /**
     * The hosts of a page: its own, and if it is one of the {@link PageCopies}, those behind it. The last is empty if the
     * copy hides it. Text that is no address is read as an entry of a block list.
     */
    public static List<String> hostsOfPage(String page) {
        if (page.length() >= MAX_ADDRESS_LENGTH && isCutShort(page)) {
            return List.of("");
        }
        Address address = parseStart(page);
        if (!address.name().contains(".")) {
            // As behind blob:, view-source: or a second https://, or with a subdomain that is no valid name.
            Matcher inner = INNER_HOST.matcher(page.substring(0, Math.min(page.length(), MAX_ADDRESS_LENGTH)));
            address = inner.find() ? parseStart(page.substring(inner.end())) : address;
        }
        if (address.name().isEmpty()) {
            return blocked(page).values().stream()
                    .filter(name -> !name.isEmpty())
                    .toList();
        }
        List<String> hosts = new ArrayList<>(2);
        hosts.add(address.name());
        if (page.indexOf('@') >= 0 && !Address.hasScheme(page.strip())) { // which may be encoded in part or not at all
            String host = host("//" + page.strip());
            hosts.add(host.isEmpty() ? address.name() : host);
        }
        addOriginals(address, true, hosts);
        return hosts;
    }

    /** A block covers a whole site and its subdomains, so a path or a leading {@code *.} takes nothing from it. */
    public static Reading blocked(String entry) {
        return read(entry, Use.BLOCK);
    }

    /** A target is one whole site or app. */
    public static Reading targeted(String entry) {
        return read(entry, Use.TARGET);
    }

    /** What a block of an app is held against. Its page in a store names it alone, and not the store's site. */
    public static Reading ofApp(String bundle) {
        return read(bundle, Use.APP);
    }

    /**
     * The app whose page in a known store it is, or else the empty text. It is read as one address, since the app's title
     * in it may hold what separates names elsewhere.
     */
    public static String appOfPage(String page) {
        Address address = parseStart(page.replace("&amp;", "&"));
        String app = AppStores.ofGoogleOrApple(address);
        return app.isEmpty() ? AppStores.ofOthers(address) : app;
    }

    private static Reading read(String entry, Use use) {
        if (isPlain(entry)) {
            return Reading.of(entry);
        }
        List<String> names = new ArrayList<>(1);
        String fault = null;
        String app = "";
        if (isOneTidyWord(entry)) {
            fault = readPart(entry, use, names);
        } else {
            String[] parts = SEPARATORS.split(tidy(entry).replace("&amp;", "&"));
            app = use != Use.TARGET && parts.length > 1 && Address.hasScheme(parts[0]) ? appOfPage(entry) : "";
            for (String part : parts) {
                String faultOfPart = part.isEmpty() ? null : readPart(part, use, names);
                fault = faultOfPart != null ? faultOfPart : fault;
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
        if (!app.isEmpty() && !names.contains(app)) {
            names.add(app);
        }
        return new Reading(names, fault);
    }

    /** Adds the names that one address stands for, or says why it can't. */
    private static @Nullable String readPart(String part, Use use, List<String> names) {
        Address address = part.length() > MAX_ADDRESS_LENGTH ? Address.NONE : Address.parse(part);
        String app = AppStores.ofGoogleOrApple(address);
        if (!app.isEmpty()) {
            names.add(app);
            return null;
        }
        if (use == Use.TARGET) {
            return readSite(part, address, false, names);
        }
        app = AppStores.ofOthers(address);
        if (!app.isEmpty()) {
            names.add(app);
        }
        boolean namesSite = app.isEmpty() || (use == Use.BLOCK && address.name().contains("."));
        String fault = namesSite ? readSite(part, address, true, names) : null;
        return AppStores.hidesBundle(address) ? HIDES_BUNDLE : fault;
    }

    private static @Nullable String readSite(String part, Address address, boolean blocks, List<String> names) {
        if (address.name().isEmpty() || (address.hasPath() && address.name().indexOf('.') < 0)) {
            return part.contains("*") ? "has a wildcard that can't be matched; list each domain" : NO_NAME;
        } else if (address.hasPath() && !blocks) {
            return "names a part of a site, but only a whole site can be bought, as " + address.name();
        } else if (address.wildcard() && !blocks) {
            return "has a wildcard, but each subdomain to buy must be listed";
        } else {
            names.add(address.name());
            if (address.hasPath()) {
                addOriginals(address, false, names);
            }
        }
        return null;
    }

    private static void addOriginals(Address copy, boolean evenHidden, List<String> hosts) {
        Address address = copy;
        int copies = 0;
        for (String original; (original = PageCopies.original(address)) != null; ) {
            address = copies++ < MAX_COPIES ? Address.parse(original) : Address.NONE;
            if (evenHidden || !address.name().isEmpty()) {
                hosts.add(address.name());
            }
        }
    }

    private static Address parseStart(String address) {
        String start = address.substring(0, Math.min(address.length(), MAX_ADDRESS_LENGTH));
        return Address.parse(
                isOneTidyWord(start) ? start : tidy(asBrowsersRead(start)).strip());
    }

    /** They pass over tabs and line breaks in a URL. */
    private static String asBrowsersRead(String address) {
        String url = address.strip();
        return Address.hasScheme(url) ? Address.withoutUser(BREAKS.matcher(url).replaceAll("")) : url;
    }

    private static boolean isCutShort(String page) {
        String start = page.substring(0, MAX_ADDRESS_LENGTH).strip();
        return Address.hasScheme(start) && Address.endsInAuthority(start);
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

    private static boolean isOneTidyWord(String entry) {
        for (int i = 0; i < entry.length(); i++) {
            char c = entry.charAt(i);
            if (c >= UNTIDY.length || UNTIDY[c]) {
                return false;
            }
        }
        return true;
    }

    /** One character can stand for a whole phrase. No address grows so, and such text is left as it is. */
    private static String tidy(String text) {
        String visible = Entries.visible(text);
        String normal = Normalizer.normalize(visible, Normalizer.Form.NFKC);
        return (normal.length() > 2 * visible.length() ? visible : normal).replace('\\', '/');
    }
}
