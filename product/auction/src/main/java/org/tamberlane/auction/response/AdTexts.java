package org.tamberlane.auction.response;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.settings.ExtMember;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Macro;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Serving;
import org.tamberlane.campaign.meaning.ClickDomains;
import org.tamberlane.campaign.meaning.Declarations;
import org.tamberlane.campaign.meaning.Durations;
import org.tamberlane.campaign.meaning.Entries;
import org.tamberlane.campaign.meaning.PropertyNames;
import org.tamberlane.campaign.meaning.Protocols;
import org.tamberlane.campaign.meaning.TrackerPlaces;
import org.tamberlane.campaign.meaning.Vast;

/**
 * The parts of a campaign's bids that depend only on the creative, written once when it is indexed. They end its row: where its {@link TextPool}
 * and each creative's {@link Template}s start, then those templates, then the pool. A creative's first template is its id. Those of its optional
 * texts follow, and then one with the fixed fields and the markup, short of its closing quote. Any more are a {@link NativeMarkup}. An instance writes them, for one thread, and an {@link AdView} reads them.
 */
public final class AdTexts {
    static final int MARKUP = 0;

    /** These go with the first creative. The operand is the seat's place in the campaign's list. */
    static final int SEAT = 1;

    // The operand of these is the registration's place in the creative's list.
    static final int AD_ID = 2;
    static final int EXT_MEMBER = 3;

    /** No template, but the key of the next member's name. */
    private static final int EXT_NAME = 4;

    static final int DISCLOSURE = 5;
    static final int CLICK_URL = 6;
    static final int CLICK_DOMAINS = 7;

    // The creatives of our wrapper, which only track. A bar stands for the address that a player calls.
    private static final String TRACKING =
            "<TrackingEvents><Tracking event=\"start\"><![CDATA[|?event=start]]></Tracking>"
                    + "<Tracking event=\"complete\"><![CDATA[|?event=complete]]></Tracking></TrackingEvents>";
    private static final String LINEAR_TRACKERS = "<Creative><Linear>" + TRACKING
            + "<VideoClicks><ClickTracking><![CDATA[|?event=click]]></ClickTracking></VideoClicks></Linear></Creative>";
    private static final String OVERLAY_TRACKERS = "<Creative><NonLinearAds>" + TRACKING
            + "<NonLinear><NonLinearClickTracking><![CDATA[|?event=click]]></NonLinearClickTracking></NonLinear></NonLinearAds></Creative>";

    private final Clauses out;
    private final TextPool pool = new TextPool();
    private final Template template;

    public AdTexts(Clauses out) {
        this.out = out;
        template = new Template(out, pool);
    }

    /** Ends the row that starts at word 0. */
    public void write(Offer offer, List<String> crids) {
        int starts = out.size();
        List<Creative> creatives = offer.creatives();
        pool.clear();
        for (int i = 0; i <= creatives.size(); i++) {
            out.add(0);
        }
        for (int i = 0; i < creatives.size(); i++) {
            int start = out.size();
            template.open().raw(creatives.get(i).id().getBytes(UTF_8));
            template.close();
            if (i == 0) {
                writeSeats(offer);
            }
            writeServing(creatives.get(i).serving());
            writeClickDomains(creatives.get(i));
            write(offer.id(), crids.get(i), creatives.get(i));
            out.words()[starts + 1 + i] = Clauses.pack(start, out.size());
        }
        int poolStart = out.size();
        pool.writeTo(out);
        out.words()[starts] = Clauses.pack(poolStart, out.size());
    }

    private void writeSeats(Offer offer) {
        int place = 0;
        for (String seat : offer.seats().values()) {
            template.open(SEAT, place++).quoted(seat);
            template.close();
        }
    }

    private void writeServing(Serving serving) {
        for (int place = 0; place < serving.exchanges().size(); place++) {
            writeRegistration(serving.exchanges().get(place), place);
        }
        if (serving.dsa().isStated()) {
            template.open(DISCLOSURE, 0)
                    .raw("\"behalf\":")
                    .quoted(serving.dsa().behalf())
                    .raw(",\"paid\":")
                    .quoted(serving.dsa().paid());
            template.close();
        }
        template.clicks = !serving.clickUrl().isEmpty();
        if (template.clicks) {
            template.open(CLICK_URL, 0).raw(serving.clickUrl());
            template.close();
        }
    }

    private void writeClickDomains(Creative creative) {
        if (template.clicks
                && creative.servedTexts().stream().anyMatch(text -> text.contains(Macro.CLICK_PREFIX.text()))) {
            template.open(CLICK_DOMAINS, 0).raw(ClickDomains.digests(creative));
            template.close();
        }
    }

    private void writeRegistration(Serving.Registration registration, int place) {
        if (!registration.adId().isEmpty()) {
            template.open(AD_ID, place).quoted(registration.adId());
            template.close();
        }
        for (ExtMember member : ExtMember.allOf(registration.ext())) {
            int name = out.open(EXT_NAME, place);
            out.add(member.nameKey());
            out.close(name);
            template.open(EXT_MEMBER, place).raw(member.json());
            template.close();
        }
    }

    private void write(String campaignId, String crid, Creative creative) {
        JsonOutput text = template.open();
        Declarations declared = Declarations.of(creative);
        text.raw("\",\"cid\":").quoted(campaignId).raw(",\"crid\":").quoted(crid);
        writeDeclarations(creative, declared, text);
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
        if (creative.format() instanceof Creative.Banner) {
            int place = TrackerPlaces.inHtml(markup);
            template.markup(markup.substring(0, place), false);
            template.gap(Gaps.Gap.PIXEL);
            template.markup(markup.substring(place), false);
        } else if (!creative.serving().vastUrl().isEmpty() && markup.endsWith(Protocols.WRAPPER_END)) {
            writeWrapper(markup, creative.format() instanceof Creative.Video video && !video.linear());
        } else {
            writeVast(markup);
        }
        template.close();
        if (creative.format() instanceof Creative.Native ad) {
            NativeMarkup.write(ad, template);
        }
    }

    /** The trackers are no part of the stored markup, which would give every wrapped ad another {@code crid}. */
    private void writeWrapper(String markup, boolean isOverlay) {
        writeVast(markup.substring(0, markup.length() - Protocols.WRAPPER_END.length()));
        String[] parts = (isOverlay ? OVERLAY_TRACKERS : LINEAR_TRACKERS).split("\\|", -1);
        for (int i = 0; i < parts.length; i++) {
            if (i > 0) {
                template.gap(Gaps.PLAYED_URL);
            }
            template.markup(parts[i], false);
        }
        template.markup(Protocols.WRAPPER_END, false);
    }

    private void writeVast(String markup) {
        int from = 0;
        for (int place : TrackerPlaces.inVast(markup)) {
            template.markup(markup.substring(from, place), false);
            template.gap(Gaps.Gap.IMPRESSION);
            from = place;
        }
        template.markup(markup.substring(from), false);
    }

    private static void writeDeclarations(Creative creative, Declarations declared, JsonOutput out) {
        if (!creative.serving().previewUrl().isEmpty()) {
            out.raw(",\"iurl\":").quoted(creative.serving().previewUrl());
        }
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
