package org.tamberlane.auction.response;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.rules.Declarations;
import org.tamberlane.campaign.Creative;

/** The parts of a bid that depend only on the creative, written once when its campaign is indexed. Immutable. */
public final class AdText {
    /** Markup may hold this where the billing URL belongs, as in a VAST {@code Impression} element. */
    private static final String MACRO = "${TAMBERLANE_BILLING_URL}";

    private static final Pattern AT_MACRO = Pattern.compile(MACRO, Pattern.LITERAL);

    private static final ThreadLocal<JsonOutput> SCRATCH = ThreadLocal.withInitial(JsonOutput::new);

    public final String creativeId;

    /** The fixed fields, each after a comma, ending inside the string of {@code adm}. */
    final byte[] fields;

    /** What follows each billing macro in the markup. The part before the first is the end of {@link #fields}. */
    final List<byte[]> markupRest;

    final @Nullable NativeMarkup nativeMarkup;

    public AdText(String campaignId, Creative creative) {
        creativeId = creative.id();
        JsonOutput out = SCRATCH.get();
        out.clear();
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
        String[] stretches = markup.contains(MACRO) ? AT_MACRO.split(markup, -1) : new String[] {markup};
        fields = out.raw(",\"adm\":\"").escaped(stretches[0]).toByteArray();
        markupRest = stretches.length == 1
                ? List.of()
                : Stream.of(stretches)
                        .skip(1)
                        .map(text -> new JsonOutput().escaped(text).toByteArray())
                        .toList();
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
}
