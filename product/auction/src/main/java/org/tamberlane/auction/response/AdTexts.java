package org.tamberlane.auction.response;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Fit;
import org.tamberlane.auction.text.Output;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.meaning.Declarations;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Protocols;
import org.tamberlane.campaign.meaning.Vast;

/**
 * The parts of a campaign's bids that depend only on the creative, written once when it is indexed. They end its row: where its {@link TextPool}
 * and each creative's {@link Template}s start, then those templates, then the pool. A creative's first template is its id, and the next has the fixed fields
 * and the markup, short of its closing quote. Any more are a {@link NativeMarkup}. An instance writes them, for one thread.
 */
public final class AdTexts {
    private final Clauses out;
    private final TextPool pool = new TextPool();
    private final Template template;
    private final Crid crid = new Crid();

    public AdTexts(Clauses out) {
        this.out = out;
        template = new Template(out, pool);
    }

    /** Ends the row that starts at word 0. */
    public void write(Offer offer) {
        int starts = out.size();
        List<Creative> creatives = offer.creatives();
        pool.clear();
        for (int i = 0; i <= creatives.size(); i++) {
            out.add(0);
        }
        for (int i = 0; i < creatives.size(); i++) {
            int start = out.size();
            write(offer.id(), creatives.get(i));
            out.words()[starts + 1 + i] = Clauses.pack(start, out.size());
        }
        int poolStart = out.size();
        pool.writeTo(out);
        out.words()[starts] = Clauses.pack(poolStart, out.size());
    }

    /** Roughly the most bytes that the fit's creative can take. */
    public static long size(long[] words, int row, Fit fit, NativeSlot slot) {
        long templates = range(words, row, 1 + fit.creativeIndex);
        int fixed = Clauses.end(words, row + Clauses.high(templates));
        int next = Clauses.end(words, fixed);
        int end = row + Clauses.low(templates);
        return Template.size(words, fixed) + (next < end ? NativeMarkup.size(words, next, end, slot) : 0);
    }

    public static void fillCreativeId(long[] words, int row, Fit fit, Output<?> id) {
        int start = row + Clauses.high(range(words, row, 1 + fit.creativeIndex));
        Template.fill(words, start, row + Clauses.high(range(words, row, 0)), 0, id);
    }

    /** Appends the creative's fields to a response that stops inside a string. {@code url} is as in {@link Template#fill}. */
    public static void fill(long[] words, int row, Fit fit, NativeSlot slot, long url, JsonOutput response) {
        int pool = row + Clauses.high(range(words, row, 0));
        long templates = range(words, row, 1 + fit.creativeIndex);
        int next = Template.fill(words, Clauses.end(words, row + Clauses.high(templates)), pool, url, response);
        if (next < row + Clauses.low(templates)) {
            NativeMarkup.fill(words, fit.ad, next, slot, pool, url, response);
        }
    }

    /** A start in the row, above its end. */
    private static long range(long[] words, int row, int part) {
        return words[CampaignRules.texts(words, row) + part];
    }

    private void write(String campaignId, Creative creative) {
        template.open().raw(creative.id().getBytes(UTF_8));
        template.close();
        JsonOutput text = template.open();
        Declarations declared = Declarations.of(creative);
        writeDeclarations(campaignId, creative, declared, text);
        String markup = switch (creative.format()) {
            case Creative.Banner banner -> {
                text.raw(",\"mtype\":1");
                yield banner.markup();
            }
            case Creative.Video video -> writeMedia(2, video.media(), declared.vast(), text);
            case Creative.Audio audio -> writeMedia(3, audio.media(), declared.vast(), text);
            case Creative.Native _ -> {
                text.raw(",\"mtype\":4");
                yield "";
            }
        };
        text.raw(",\"adm\":\"");
        template.markup(markup, false);
        template.close();
        if (creative.format() instanceof Creative.Native ad) {
            NativeMarkup.write(ad, template);
        }
    }

    private void writeDeclarations(String campaignId, Creative creative, Declarations declared, JsonOutput out) {
        out.raw("\",\"cid\":").quoted(campaignId).raw(",\"crid\":").quoted(crid.of(campaignId, creative));
        out.raw(",\"adomain\":[").quoted(ascii(creative.domain())).raw(']');
        List<String> categories = Entries.categoriesOf(creative);
        if (!categories.isEmpty()) {
            out.raw(",\"cattax\":").number(creative.categoryTaxonomy());
            out.raw(",\"cat\":").array(categories, out::quoted);
        }
        writeCodes("attr", declared.attributes(), out);
        writeCodes("apis", declared.apis(), out);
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

    private static String writeMedia(int markupType, Creative.Media media, Vast vast, JsonOutput out) {
        out.raw(",\"mtype\":").number(markupType);
        out.raw(",\"dur\":").number(Durations.of(media, vast).longestSeconds());
        int protocol = Protocols.needed(media, vast);
        out.raw(",\"protocol\":").number(protocol == Protocols.UNKNOWN ? media.protocol() : protocol);
        return media.markup();
    }
}
