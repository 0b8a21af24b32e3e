package org.tamberlane.auction.response;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.rules.Declarations;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Protocols;

/**
 * The parts of a campaign's bids that depend only on the creative, written once when it is indexed. Immutable.
 *
 * <p>They lie in one array, which spares the collector and the cache. It starts with where each creative's pieces start,
 * and where the last one's end. A piece is a length and that many bytes. The first is the creative's id. The second holds
 * the fixed fields, each after a comma, and ends inside the string of {@code adm}. Each further one is what follows a
 * billing macro in the markup.
 */
public final class AdTexts {
    private static final String MACRO = Creative.BILLING_MACRO;

    private static final ThreadLocal<JsonOutput> SCRATCH = ThreadLocal.withInitial(JsonOutput::new);

    private static final VarHandle INT_AT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final byte[] BLANK_INT = new byte[Integer.BYTES];

    private final byte[] bytes;

    /** By creative, if any is native. */
    private final @Nullable NativeMarkup @Nullable [] nativeMarkups;

    public AdTexts(String campaignId, List<Creative> creatives) {
        JsonOutput out = SCRATCH.get();
        out.clear();
        for (int i = 0; i <= creatives.size(); i++) {
            out.raw(BLANK_INT);
        }
        @Nullable NativeMarkup[] markups = null;
        for (int i = 0; i < creatives.size(); i++) {
            INT_AT.set(out.bytes(), i * Integer.BYTES, out.length());
            writePieces(campaignId, creatives.get(i), out);
            if (creatives.get(i).format() instanceof Creative.Native parts) {
                markups = markups != null ? markups : new NativeMarkup[creatives.size()];
                markups[i] = new NativeMarkup(parts);
            }
        }
        INT_AT.set(out.bytes(), creatives.size() * Integer.BYTES, out.length());
        bytes = out.toByteArray();
        nativeMarkups = markups;
    }

    /** Points {@code id} at the creative's id, and returns it. */
    public Text creativeId(int creative, Text id) {
        int piece = intAt(creative * Integer.BYTES);
        return id.view(bytes, piece + Integer.BYTES, intAt(piece));
    }

    /** Appends the creative's fields and its markup, short of the closing quote. */
    void write(int creative, JsonOutput winUrl, JsonOutput out) {
        int fields = after(intAt(creative * Integer.BYTES));
        int end = intAt((creative + 1) * Integer.BYTES);
        for (int piece = fields; piece < end; piece = after(piece)) {
            if (piece > fields) {
                out.raw(winUrl.bytes(), 0, winUrl.length());
            }
            out.raw(bytes, piece + Integer.BYTES, intAt(piece));
        }
    }

    @Nullable
    NativeMarkup nativeMarkup(int creative) {
        return nativeMarkups == null ? null : nativeMarkups[creative];
    }

    private int intAt(int offset) {
        return (int) INT_AT.get(bytes, offset);
    }

    private int after(int piece) {
        return piece + Integer.BYTES + intAt(piece);
    }

    private static void writePieces(String campaignId, Creative creative, JsonOutput out) {
        int piece = openPiece(out);
        closePiece(piece, out.raw(creative.id().getBytes(UTF_8)));
        piece = openPiece(out);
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
        out.raw(",\"adm\":\"");
        int from = 0;
        for (int macro = markup.indexOf(MACRO); macro >= 0; macro = markup.indexOf(MACRO, from)) {
            closePiece(piece, out.escaped(markup.substring(from, macro)));
            piece = openPiece(out);
            from = macro + MACRO.length();
        }
        closePiece(piece, out.escaped(markup.substring(from)));
    }

    private static int openPiece(JsonOutput out) {
        return out.raw(BLANK_INT).length() - Integer.BYTES;
    }

    private static void closePiece(int piece, JsonOutput out) {
        INT_AT.set(out.bytes(), piece, out.length() - piece - Integer.BYTES);
    }

    private static void writeDeclarations(String campaignId, Creative creative, JsonOutput out) {
        out.raw(",\"cid\":").quoted(campaignId).raw(",\"crid\":").quoted(Crid.of(campaignId, creative));
        out.raw(",\"adomain\":[").quoted(ascii(creative.domain())).raw(']');
        List<String> categories = Entries.categoriesOf(creative);
        if (!categories.isEmpty()) {
            out.raw(",\"cattax\":").number(creative.categoryTaxonomy());
            out.raw(",\"cat\":").array(categories, out::quoted);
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

    /** Exchanges hold it against their own lists, which name international domains in ASCII. */
    private static String ascii(String domain) {
        String host = Entries.isAscii(domain) ? "" : PropertyNames.host(domain);
        return host.isEmpty() ? domain : host;
    }

    private static void writeCodes(String name, List<Integer> codes, JsonOutput out) {
        if (!codes.isEmpty()) {
            out.raw(',').quoted(name).raw(':').array(codes, code -> out.number(code.longValue()));
        }
    }

    private static String writeMedia(int markupType, Creative.Media media, JsonOutput out) {
        out.raw(",\"mtype\":").number(markupType);
        out.raw(",\"dur\":").number(Durations.of(media).longestSeconds());
        int protocol = Protocols.needed(media);
        out.raw(",\"protocol\":").number(protocol == Protocols.UNKNOWN ? media.protocol() : protocol);
        return media.markup();
    }
}
