package org.tamberlane.campaign.json;

import static org.tamberlane.campaign.json.TargetingJson.putList;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Creative.Asset;
import org.tamberlane.campaign.Creative.Audio;
import org.tamberlane.campaign.Creative.Banner;
import org.tamberlane.campaign.Creative.Data;
import org.tamberlane.campaign.Creative.Image;
import org.tamberlane.campaign.Creative.Media;
import org.tamberlane.campaign.Creative.Native;
import org.tamberlane.campaign.Creative.Title;
import org.tamberlane.campaign.Creative.Video;

/** Writes one creative, leaving out what has its default. */
final class CreativeWriter {
    private CreativeWriter() {}

    static void write(Creative creative, ObjectNode json) {
        json.put("id", creative.id());
        switch (creative.format()) {
            case Banner banner -> writeBanner(banner, json.put("type", "banner"));
            case Video video -> writeVideo(video, json.put("type", "video"));
            case Audio audio -> writeMedia(audio.media(), json.put("type", "audio"));
            case Native ad -> writeNative(ad, json.put("type", "native"));
        }
        json.put("domain", creative.domain());
        putList(json, "categories", creative.categories());
        if (creative.categoryTaxonomy() != 1) {
            json.put("category_taxonomy", creative.categoryTaxonomy());
        }
        putList(json, "attributes", creative.attributes());
        if (!creative.secure()) {
            json.put("secure", false);
        }
        if (creative.language() != null) {
            json.put("language", creative.language());
        }
        if (creative.appBundle() != null) {
            json.put("app_bundle", creative.appBundle());
        }
        ServingJson.write(creative.serving(), json);
    }

    private static void writeBanner(Banner banner, ObjectNode json) {
        putList(json, "sizes", banner.sizes());
        json.put("markup", banner.markup());
        putList(json, "mimes", banner.mimes());
        putList(json, "apis", banner.apis());
        if (banner.bannerType() != 0) {
            json.put("banner_type", banner.bannerType());
        }
    }

    private static void writeVideo(Video video, ObjectNode json) {
        putList(json, "sizes", video.sizes());
        writeMedia(video.media(), json);
        if (!video.linear()) {
            json.put("linear", false);
        }
        if (video.skippable()) {
            json.put("skippable", true);
        }
    }

    private static void writeMedia(Media media, ObjectNode json) {
        json.put("markup", media.markup());
        putList(json, "mimes", media.mimes());
        json.put("duration", media.durationSeconds()).put("protocol", media.protocol());
        if (media.bitrateKbps() != 0) {
            json.put("bitrate", media.bitrateKbps());
        }
        putList(json, "apis", media.apis());
    }

    private static void writeNative(Native ad, ObjectNode json) {
        ArrayNode assets = json.putArray("assets");
        ad.assets().forEach(asset -> writeAsset(asset, assets.addObject()));
        json.put("link", ad.link());
        putList(json, "impression_trackers", ad.impressionTrackers());
    }

    private static void writeAsset(Asset asset, ObjectNode json) {
        switch (asset) {
            case Title title -> json.put("type", "title").put("text", title.text());
            case Image image ->
                json.put("type", "image")
                        .put("image_type", image.imageType())
                        .put("url", image.url())
                        .put("width", image.size().width())
                        .put("height", image.size().height());
            case Data data ->
                json.put("type", "data").put("data_type", data.dataType()).put("text", data.text());
        }
    }
}
