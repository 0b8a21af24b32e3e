package org.tamberlane.auction.response;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.rules.Declarations;
import org.tamberlane.campaign.Creative;

/** The parts of a bid that depend only on the creative, written once when its campaign is indexed. Immutable. */
public final class AdText {
    /** Markup may hold this where the billing URL belongs, as in a VAST {@code Impression} element. */
    public static final String BILLING_URL_MACRO = "${TAMBERLANE_BILLING_URL}";

    public final String creativeId;

    /** The fixed fields, each after a comma, ending inside the string of {@code adm}. */
    final byte[] fields;

    /** What follows each billing macro in the markup. The part before the first is the end of {@link #fields}. */
    final List<AfterMacro> markupRest;

    final @Nullable NativeMarkup nativeMarkup;

    /**
     * A stretch of escaped markup.
     *
     * @param urlIsLiteral whether the macro before it stands where XML and HTML decode no entities
     */
    record AfterMacro(boolean urlIsLiteral, byte[] markup) {}

    public AdText(String campaignId, Creative creative) {
        creativeId = creative.id();
        JsonOutput out = new JsonOutput();
        writeDeclarations(campaignId, creative, out);
        String markup = switch (creative.format()) {
            case Creative.Banner banner -> {
                out.raw(",\"mtype\":1");
                yield banner.markup();
            }
            case Creative.Video video -> writeMedia(2, video.media(), out);
            case Creative.Audio audio -> writeMedia(3, audio.media(), out);
            case Creative.Native _ -> {
                out.raw(",\"mtype\":4");
                yield "";
            }
        };
        int macro = markup.indexOf(BILLING_URL_MACRO);
        fields = out.raw(",\"adm\":\"")
                .escaped(macro < 0 ? markup : markup.substring(0, macro))
                .toByteArray();
        markupRest = splitAtMacros(markup, macro);
        nativeMarkup = creative.format() instanceof Creative.Native parts ? new NativeMarkup(parts) : null;
    }

    private static void writeDeclarations(String campaignId, Creative creative, JsonOutput out) {
        out.raw(",\"cid\":").quoted(campaignId).raw(",\"crid\":").quoted(creative.id());
        out.raw(",\"adomain\":[").quoted(creative.domain()).raw(']');
        if (!creative.categories().isEmpty()) {
            out.raw(",\"cattax\":").number(creative.categoryTaxonomy());
            out.raw(",\"cat\":").array(creative.categories(), out::quoted);
        }
        writeCodes("attr", Declarations.attributes(creative), out);
        writeCodes("apis", Declarations.apis(creative), out);
        if (creative.language() != null) {
            out.raw(",\"language\":").quoted(creative.language());
        }
        if (creative.appBundle() != null) {
            out.raw(",\"bundle\":").quoted(creative.appBundle());
        }
    }

    private static void writeCodes(String name, List<Integer> codes, JsonOutput out) {
        if (!codes.isEmpty()) {
            out.raw(',').quoted(name).raw(':').array(codes, code -> out.number(code.longValue()));
        }
    }

    private static String writeMedia(int markupType, Creative.Media media, JsonOutput out) {
        out.raw(",\"mtype\":").number(markupType);
        out.raw(",\"dur\":").number(media.durationSeconds());
        out.raw(",\"protocol\":").number(media.protocol());
        return media.markup();
    }

    private static List<AfterMacro> splitAtMacros(String markup, int firstMacro) {
        List<AfterMacro> parts = new ArrayList<>();
        int macro = firstMacro;
        while (macro >= 0) {
            int from = macro + BILLING_URL_MACRO.length();
            int next = markup.indexOf(BILLING_URL_MACRO, from);
            boolean literal = markup.lastIndexOf("<![CDATA[", macro) > markup.lastIndexOf("]]>", macro)
                    || markup.lastIndexOf("<script", macro) > markup.lastIndexOf("</script", macro);
            String stretch = markup.substring(from, next < 0 ? markup.length() : next);
            parts.add(new AfterMacro(literal, new JsonOutput().escaped(stretch).toByteArray()));
            macro = next;
        }
        return List.copyOf(parts);
    }
}
