package org.tamberlane.auction.response;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Declarations;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Protocols;

/**
 * The parts of a campaign's bids that depend only on the creative, written once when it is indexed. They end its row: first
 * where each creative's {@link Template}s start, and then those. One is the creative's id, and the next has the fixed fields
 * and the markup, short of its closing quote. Any more are a {@link NativeMarkup}. An instance writes them, for one thread.
 */
public final class AdTexts {
    private final Clauses out;
    private final Template template;
    private final Crid crid = new Crid();

    public AdTexts(Clauses out) {
        this.out = out;
        template = new Template(out);
    }

    /** Ends the row that starts at word 0. */
    public void write(Offer offer) {
        int starts = out.size();
        List<Creative> creatives = offer.creatives();
        for (int i = 0; i < creatives.size(); i++) {
            out.add(0);
        }
        for (int i = 0; i < creatives.size(); i++) {
            int start = out.size();
            write(offer.id(), creatives.get(i));
            out.words()[starts + i] = (long) (out.size() - start) << Integer.SIZE | start;
        }
    }

    /** Roughly how many bytes the bid's creative takes. */
    public static long size(Bid bid) {
        return Long.BYTES * (entry(bid) >>> Integer.SIZE);
    }

    public static void fillCreativeId(Bid bid, JsonOutput id) {
        Template.fill(bid.page(), bid.row() + (int) entry(bid), 0, 0, id);
    }

    /** Appends the creative's fields to a response that stops inside a string. The billing URL is a range of it. */
    static void fill(Bid bid, int urlFrom, int urlTo, JsonOutput response) {
        long[] words = bid.page();
        long entry = entry(bid);
        int start = bid.row() + (int) entry;
        int next = Template.fill(words, Clauses.end(words, start), urlFrom, urlTo, response);
        if (next < start + (int) (entry >>> Integer.SIZE)) {
            NativeMarkup.fill(words, bid.fit.ad, next, bid.imp().nativeSlot, urlFrom, urlTo, response);
        }
    }

    /** The length of its templates above their start in the row. */
    private static long entry(Bid bid) {
        long[] words = bid.page();
        return words[CampaignRules.texts(words, bid.row()) + bid.fit.creativeIndex];
    }

    private void write(String campaignId, Creative creative) {
        template.open().raw(creative.id().getBytes(UTF_8));
        template.close();
        JsonOutput text = template.open();
        writeDeclarations(campaignId, creative, text);
        String markup = switch (creative.format()) {
            case Creative.Banner banner -> {
                text.raw(",\"mtype\":1");
                yield banner.markup();
            }
            case Creative.Video video -> writeMedia(2, video.media(), text);
            case Creative.Audio audio -> writeMedia(3, audio.media(), text);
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

    private void writeDeclarations(String campaignId, Creative creative, JsonOutput out) {
        out.raw("\",\"cid\":").quoted(campaignId).raw(",\"crid\":").quoted(crid.of(campaignId, creative));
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
