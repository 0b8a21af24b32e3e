package org.tamberlane.auction.privacy;

import java.util.Map;
import org.tamberlane.auction.text.Text;

/**
 * Reads the privacy strings of the United States: {@code us_privacy}, and the national and state sections of a GPP
 * string. Reused by one thread.
 *
 * <p>After its version, a section is a run of two-bit fields in which 0 means "not applicable", and 3 is invalid. A
 * layout has a letter for each: {@code n} is a notice, where 2 says that it was not given; {@code o} is a choice, where
 * 1 is an opt-out or a refusal; {@code c} is stated only for a known child; {@code m} is a mode, where 2 is a service
 * provider's; and a dash has no bearing on segments.
 *
 * <p>Sections since December 2025 are <em>headed</em>: a part with their id, their version and a list of their optional
 * parts comes before the core. The IAB's JavaScript encoder leaves that part out.
 */
final class UsSections {
    private static final int NATIONAL = 7;
    private static final int MARYLAND = 24;
    private static final int GPC_SUBSECTION = 1;
    private static final int HEADED_NATIONAL_VERSION = 3;
    private static final int SIGNATORY_BITS = 14;

    /** Of a headed state's core, after the MSPA's version and with its padding. */
    private static final int STATE_CORE_BITS = 18;

    /** Covered transaction, opt-out mode, and service provider mode, which rules out targeted advertising. */
    private static final String MSPA = "--o";

    /** The national section once had fewer kinds of sensitive data and of children. Both forms say version 1. */
    private static final String SHORT_NATIONAL = layout("nnnnnn ooo ooooooo-oooo cc -");

    /** Notices, opt-outs, kinds of sensitive data, children, and consent to unrelated uses. */
    private static final Map<Integer, String> LAYOUT_BY_ID = Map.ofEntries(
            Map.entry(NATIONAL, layout("nnnnnn ooo ooooooo-oooooooo ccc -")),
            Map.entry(8, layout("nnn oo oo-oooooo cc -")), // California
            Map.entry(9, layout("nnn oo ooooooo- c")), // Virginia
            Map.entry(10, layout("nnn oo ooooooo c")), // Colorado
            Map.entry(11, layout("nnnn oo ooooooo- c")), // Utah
            Map.entry(12, layout("nnn oo ooooooo- ccc")), // Connecticut
            Map.entry(13, layout("nnn oo oooooooo ccc -")), // Florida
            Map.entry(14, layout("nnn oo oooooooo ccc -")), // Montana
            Map.entry(15, layout("nnn oo ooooooooooo ccc -")), // Oregon
            Map.entry(16, layout("nnn oo oooooooo c -")), // Texas
            Map.entry(17, layout("nnn oo ooooooooo ccccc -")), // Delaware
            Map.entry(18, layout("nnnn oo oooooooo c")), // Iowa
            Map.entry(19, layout("nnn oo oooooooo c -")), // Nebraska
            Map.entry(20, layout("nnn oo oooooooo ccc -")), // New Hampshire
            Map.entry(21, layout("nnn oo oooooooooo ccccc -")), // New Jersey
            Map.entry(22, layout("nnn oo oooooooo c -")), // Tennessee
            Map.entry(23, layout("nnn oo oooooooo c -"))); // Minnesota

    /** These have the MSPA's version, whether it covers the request, and its mode first. Maryland says nothing of children. */
    private static final Map<Integer, String> HEADED_LAYOUT_BY_ID = Map.of(
            MARYLAND, "-mnnnoo-", 25, "-mnnnooc-", 26, "-mnnnooc-", 27, "-mnnnooc-"); // Indiana, Kentucky, Rhode Island

    /** A notice and an opt-out. The signatory's id follows. */
    private static final String HEADED_NATIONAL = "no";

    private static final String SENSITIVE_DATA = "oooooooo";

    private final Bits bits = new Bits();

    /** Of the part that is being read. */
    private int end;

    /** The string is a version, then whether notice was given, the user opted out, and an agreement covers it. */
    static boolean usPrivacyAllows(Text text) {
        return text.length() == 4
                && text.at(0) == '1'
                && "Yy-".indexOf(text.at(1)) >= 0
                && "Nn-".indexOf(text.at(2)) >= 0
                && "YyNn-".indexOf(text.at(3)) >= 0;
    }

    /** False too for a section that is not one of these, or can't be read. */
    boolean allows(int sectionId, Text text) {
        end = -1;
        openNextPart(text);
        int first = bits.read(6);
        if (first == sectionId) {
            return headedAllows(sectionId, text);
        }
        String unheaded = HEADED_LAYOUT_BY_ID.get(sectionId);
        if (unheaded != null) {
            return first <= 1
                    && bits.remaining() == STATE_CORE_BITS
                    && fieldsAllow(unheaded)
                    && (end == text.length() || optionalPartAllows(sectionId, text));
        }
        String layout = LAYOUT_BY_ID.get(sectionId);
        if (layout == null || !(first == 1 || (first == 2 && sectionId == NATIONAL))) {
            return false;
        }
        boolean isShort = sectionId == NATIONAL && first == 1 && bits.remaining() < 2 * layout.length();
        return fieldsAllow(isShort ? SHORT_NATIONAL : layout)
                && (end == text.length() || (gpcAllows(text) && end == text.length()));
    }

    /** Each has one optional part at most, so the header's list of them is empty or holds a 1. */
    private boolean headedAllows(int sectionId, Text text) {
        boolean national = sectionId == NATIONAL;
        String layout = national ? HEADED_NATIONAL : HEADED_LAYOUT_BY_ID.get(sectionId);
        int version = bits.read(6);
        int optionalParts = bits.read(12);
        bits.require(optionalParts == 0 || (optionalParts == 1 && !bits.flag() && bits.fibonacci() == 1));
        if (layout == null || version != (national ? HEADED_NATIONAL_VERSION : 1) || !bits.isSound()) {
            return false;
        }
        openNextPart(text);
        bits.skip(6); // the MSPA's version
        if (!fieldsAllow(layout) || (national && bits.remaining() < SIGNATORY_BITS)) {
            return false;
        }
        return end == text.length() ? optionalParts == 0 : optionalPartAllows(sectionId, text);
    }

    private boolean optionalPartAllows(int sectionId, Text text) {
        if (sectionId == NATIONAL || sectionId == MARYLAND) {
            return gpcAllows(text) && end == text.length();
        }
        openNextPart(text);
        return fieldsAllow(SENSITIVE_DATA) && end == text.length();
    }

    private boolean gpcAllows(Text text) {
        openNextPart(text);
        return bits.read(2) == GPC_SUBSECTION && !bits.flag() && bits.isSound();
    }

    /** Past the last part, there is an empty one. */
    private void openNextPart(Text text) {
        int from = Math.min(end + 1, text.length());
        end = text.find('.', from);
        bits.open(text, from, end);
    }

    private boolean fieldsAllow(String layout) {
        for (int i = 0; i < layout.length(); i++) {
            if (!fieldAllows(layout.charAt(i), bits.read(2))) {
                return false;
            }
        }
        return bits.isSound();
    }

    private static boolean fieldAllows(char letter, int value) {
        return switch (value) {
            case 0 -> true;
            case 1 -> letter == 'n' || letter == 'm' || letter == '-';
            case 2 -> letter == 'o' || letter == '-';
            default -> false;
        };
    }

    private static String layout(String groups) {
        return groups.replace(" ", "") + MSPA;
    }
}
