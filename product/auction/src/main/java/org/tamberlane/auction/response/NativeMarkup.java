package org.tamberlane.auction.response;

import java.util.List;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.NativeSlot;
import org.tamberlane.auction.request.WantedAsset;
import org.tamberlane.auction.response.Gaps.Gap;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.NativeAssets;
import org.tamberlane.campaign.Creative;

/**
 * A native ad's markup, which depends on the request because assets go under the ids that it gave them. It has a {@link
 * Template} for its link with event trackers, one for its link with the older trackers, and one for each asset.
 */
final class NativeMarkup {
    private static final String WRAPPED_START = json("{'native':{'ver':'1.0','assets':");
    private static final String START = json("{'ver':'1.2','assets':");
    private static final String ASSET_ID = json("{'id':");

    private NativeMarkup() {}

    static void write(Creative.Native ad, Template template) {
        writeLink(
                ad,
                "eventtrackers",
                "{'event':1,'method':1,'url':'",
                "'}",
                Gap.ONLY_EVENT_TRACKER,
                Gap.NEXT_EVENT_TRACKER,
                template);
        writeLink(ad, "imptrackers", "'", "'", Gap.ONLY_OLDER_TRACKER, Gap.NEXT_OLDER_TRACKER, template);
        for (Creative.Asset asset : ad.assets()) {
            JsonOutput text = template.open();
            switch (asset) {
                case Creative.Title title -> {
                    text.raw(json(",'title':{'text':'"));
                    template.words(title.text());
                    text.raw(json("'}}"));
                }
                case Creative.Data data -> {
                    text.raw(json(",'data':{'type':" + data.dataType() + ",'value':'"));
                    template.words(data.text());
                    text.raw(json("'}}"));
                }
                case Creative.Image image -> {
                    text.raw(json(",'img':{'type':" + image.imageType() + ",'url':'"));
                    template.markup(image.url(), true);
                    text.raw(json("','w':" + image.size().width() + ",'h':"
                            + image.size().height() + "}}"));
                }
            }
            template.close();
        }
    }

    /** {@code ad} is where its rules start, and {@code first} its templates. The rest is as in {@link Template#fill}. */
    static void fill(
            long[] words, int ad, int first, NativeSlot slot, Context request, int pool, Gaps gaps, JsonOutput out) {
        int olderLink = Clauses.end(words, first);
        out.raw(slot.wrapped ? WRAPPED_START : START);
        char separator = '[';
        for (int i = 0; i < slot.assets.size(); i++) {
            WantedAsset wanted = slot.assets.get(i);
            int asset = NativeAssets.find(words, ad, wanted, request);
            if (asset != NativeAssets.NONE) {
                int template = olderLink;
                for (int skipped = 0; skipped <= asset; skipped++) {
                    template = Clauses.end(words, template);
                }
                Template.fill(
                        words,
                        template,
                        pool,
                        gaps,
                        out.raw(separator).raw(ASSET_ID).number(wanted.id));
                separator = ',';
            }
        }
        Template.fill(words, slot.takesEventPixels ? first : olderLink, pool, gaps, out);
        out.raw(slot.wrapped ? "}}" : "}");
    }

    /** The most bytes that {@link #fill} appends, for the templates in a range. */
    static long size(long[] words, int first, int end, NativeSlot slot, boolean withTracker, Context request) {
        int olderLink = Clauses.end(words, first);
        long largest = 0;
        for (int asset = Clauses.end(words, olderLink); asset < end; asset = Clauses.end(words, asset)) {
            largest = Math.max(largest, Template.size(words, asset, withTracker, request));
        }
        return Template.size(words, slot.takesEventPixels ? first : olderLink, withTracker, request)
                + largest * slot.assets.size();
    }

    private static void writeLink(
            Creative.Native ad, String list, String before, String after, Gap only, Gap next, Template template) {
        JsonOutput text = template.open().raw(json("],'link':{'url':'"));
        template.markup(ad.link(), true);
        text.raw(json("'}"));
        List<String> trackers = ad.impressionTrackers();
        for (int i = 0; i < trackers.size(); i++) {
            text.raw(json((i == 0 ? ",'" + list + "':[" : ",") + before));
            template.markup(trackers.get(i), true);
            text.raw(json(after));
        }
        template.gap(trackers.isEmpty() ? only : next);
        text.raw(trackers.isEmpty() ? "" : "]");
        template.close();
    }

    /** JSON inside a string, from text that has an apostrophe for each quote. */
    private static String json(String text) {
        return text.replace("'", "\\\"");
    }
}
