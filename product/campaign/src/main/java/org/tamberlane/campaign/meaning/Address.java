package org.tamberlane.campaign.meaning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.IDNA;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.Locale;

/**
 * One domain, bundle or URL, taken apart. Requests bring these by the hundred, so it uses no regular expression.
 *
 * @param name its host in ASCII and without {@code www.}, or empty if it has none
 * @param wildcard whether a dot or {@code *.} came before that
 * @param text all of it, percent-decoded
 * @param restStart where the path or query starts in the text
 */
record Address(String name, boolean wildcard, String text, int restStart) {
    static final Address NONE = new Address("", false, "", 0);

    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_ENCODINGS = 3;
    private static final String OPENING = "\"'“”‘’<[(";
    private static final String CLOSING = "\"'“”‘’>])";

    /** What browsers use. {@link java.net.IDN} is older, and turns straße.example into another domain. */
    private static final IDNA UTS_46 = IDNA.getUTS46Instance(IDNA.NONTRANSITIONAL_TO_ASCII);

    static Address parse(String written) {
        String text = unwrap(written);
        for (int i = 0; i < MAX_ENCODINGS && text.indexOf('%') >= 0; i++) {
            text = percentDecode(withoutUser(text));
        }
        text = text.strip();
        int start = afterScheme(text);
        int colon = -1;
        int end = start;
        for (char c; end < text.length() && (c = text.charAt(end)) != '/' && c != '?' && c != '#'; end++) {
            if (c == '@') {
                start = end + 1;
                colon = -1;
            } else if (c == ':' && colon < 0) {
                colon = end;
            }
        }
        if (colon >= 0 && digitsEnd(text, colon + 1) < end) {
            return NONE;
        }
        int host = start + (text.startsWith("*.", start) ? 2 : text.startsWith(".", start) ? 1 : 0);
        return new Address(name(text, host, colon < 0 ? end : colon, true), host > start, text, end);
    }

    /**
     * Drops the user name and password of a URL that shows its scheme, as a browser finds them. Decoding or normalising
     * them first could turn them into a host and a path.
     */
    static String withoutUser(String url) {
        int start = afterScheme(url);
        int user = start == 0 ? -1 : url.lastIndexOf('@', authorityEnd(url, start) - 1);
        return user < start ? url : url.substring(0, start) + url.substring(user + 1);
    }

    /** Whether its host could lie past its end. */
    static boolean endsInAuthority(String url) {
        return authorityEnd(url, afterScheme(url)) == url.length();
    }

    static boolean hasScheme(String url) {
        return afterScheme(url) > 0;
    }

    private static int authorityEnd(String url, int start) {
        int end = start;
        while (end < url.length() && "/\\?#".indexOf(url.charAt(end)) < 0) {
            end++;
        }
        return end;
    }

    /** The path and query. */
    String rest() {
        return text.substring(restStart);
    }

    /** Whether it names less than a whole site. */
    boolean hasPath() {
        int length = text.length() - restStart;
        return length > 2 || (length > 0 && !text.startsWith(length == 1 ? "/" : "/*", restStart));
    }

    private static String unwrap(String text) {
        int from = 0;
        int to = text.length();
        while (from < to && !isWordCharacter(text.charAt(from)) && OPENING.indexOf(text.charAt(from)) >= 0) {
            from++;
        }
        while (to > from && !isWordCharacter(text.charAt(to - 1)) && CLOSING.indexOf(text.charAt(to - 1)) >= 0) {
            to--;
        }
        return text.substring(from, to);
    }

    /** Unlike {@link java.net.URLDecoder}, it leaves a plus and a stray percent sign as they are. */
    private static String percentDecode(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        int length = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] == '%'
                    && at + 2 < bytes.length
                    && HexFormat.isHexDigit(bytes[at + 1])
                    && HexFormat.isHexDigit(bytes[at + 2])) {
                bytes[length++] =
                        (byte) (HexFormat.fromHexDigit(bytes[at + 1]) << 4 | HexFormat.fromHexDigit(bytes[at + 2]));
                at += 2;
            } else {
                bytes[length++] = bytes[at];
            }
        }
        return new String(bytes, 0, length, UTF_8);
    }

    private static int afterScheme(String text) {
        int at = 0;
        while (at < text.length()
                && (isLetter(text.charAt(at)) || (at > 0 && "0123456789+-".indexOf(text.charAt(at)) >= 0))) {
            at++;
        }
        // Browsers need no slash after these two.
        boolean web = (at == 4 || at == 5) && text.regionMatches(true, 0, "https", 0, at);
        if (at == 0 || !text.startsWith(web ? ":" : ":/", at)) {
            return text.startsWith("//") ? 2 : 0;
        }
        do {
            at++;
        } while (at < text.length() && (text.charAt(at) == '/' || text.charAt(at) == '\\'));
        return at;
    }

    /** A host alone, spelled as {@link #name} is but with any {@code www.}. */
    static String wholeName(String host) {
        return name(host, 0, host.length(), false);
    }

    private static String name(String text, int from, int to, boolean dropsWww) {
        if (to - from > MAX_NAME_LENGTH) {
            return "";
        }
        String name = asciiName(text, from, to, dropsWww);
        if (!name.isEmpty()) {
            return name;
        }
        String host = Normalizer.normalize(text.substring(from, to), Normalizer.Form.NFKC);
        if (host.length() > MAX_NAME_LENGTH) {
            return "";
        }
        // Bundles break rules for domains, such as those on hyphens, so only the result is judged.
        String ascii = Entries.isAscii(host)
                ? host
                : UTS_46.nameToASCII(host, new StringBuilder(), new IDNA.Info()).toString();
        return asciiName(ascii, 0, ascii.length(), dropsWww);
    }

    /** In lower case, without final dots. Empty unless it is labels of letters, digits, dashes and underscores. */
    private static String asciiName(String text, int start, int end, boolean dropsWww) {
        int to = end;
        while (to > start && text.charAt(to - 1) == '.') {
            to--;
        }
        boolean www = dropsWww
                && to - start > 4
                && text.regionMatches(true, start, "www.", 0, 4)
                && isWordCharacter(text.charAt(start + 4));
        int from = www ? start + 4 : start;
        if (from == to || !isWordCharacter(text.charAt(from))) {
            return "";
        }
        boolean capitals = false;
        for (int at = from; at < to; at++) {
            char c = text.charAt(at);
            if (c >= 'a' && c <= 'z') {
                continue;
            }
            if (c == '.' ? text.charAt(at - 1) == '.' : !isWordCharacter(c) && c != '-') {
                return "";
            }
            capitals |= isLetter(c);
        }
        return capitals ? text.substring(from, to).toLowerCase(Locale.ROOT) : text.substring(from, to);
    }

    private static int digitsEnd(String text, int from) {
        int at = from;
        while (at < text.length() && isDigit(text.charAt(at))) {
            at++;
        }
        return at;
    }

    private static boolean isWordCharacter(char c) {
        return isLetter(c) || isDigit(c) || c == '_';
    }

    private static boolean isLetter(char c) {
        return (c | 0x20) >= 'a' && (c | 0x20) <= 'z';
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }
}
