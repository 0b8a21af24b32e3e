package org.tamberlane.campaign.codec;

import java.util.List;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Creative.Asset;
import org.tamberlane.campaign.Creative.Audio;
import org.tamberlane.campaign.Creative.Banner;
import org.tamberlane.campaign.Creative.Data;
import org.tamberlane.campaign.Creative.Format;
import org.tamberlane.campaign.Creative.Image;
import org.tamberlane.campaign.Creative.Media;
import org.tamberlane.campaign.Creative.Native;
import org.tamberlane.campaign.Creative.Size;
import org.tamberlane.campaign.Creative.Title;
import org.tamberlane.campaign.Creative.Video;
import org.tamberlane.campaign.Macro;
import org.tamberlane.campaign.Serving;

/** The creatives within {@link CampaignCodec}'s format. */
final class CreativeCodec {
    private static final int BANNER = 1;
    private static final int VIDEO = 2;
    private static final int AUDIO = 3;
    private static final int NATIVE = 4;

    private static final int TITLE = 1;
    private static final int IMAGE = 2;
    private static final int DATA = 3;

    private CreativeCodec() {}

    static void put(ByteSink out, Creative creative) {
        out.putText(creative.id());
        putFormat(out, creative.format());
        out.putText(creative.domain());
        out.putTexts(creative.categories());
        out.putInt(creative.categoryTaxonomy());
        out.putInts(creative.attributes());
        out.putFlag(creative.secure());
        out.putOptional(creative.language(), ByteSink::putText);
        out.putOptional(creative.appBundle(), ByteSink::putText);
        putServing(out, creative.serving());
        boolean hasNewerMacros = Macro.needsFormat9(creative.serving().clickUrl())
                || creative.servedTexts().stream().anyMatch(Macro::needsFormat9);
        out.putAdded(AddedField.NEWER_MACROS, hasNewerMacros, false, ByteSink::putFlag);
    }

    static Creative get(ByteSource in) {
        var creative = new Creative(
                in.getText(),
                getFormat(in),
                in.getText(),
                in.getTexts(),
                in.getInt(),
                in.getInts(),
                in.getFlag(),
                in.getOptional(ByteSource::getText),
                in.getOptional(ByteSource::getText),
                getServing(in));
        var _ = in.getAdded(AddedField.NEWER_MACROS, false, ByteSource::getFlag);
        return creative;
    }

    private static void putServing(ByteSink out, Serving serving) {
        out.putAdded(
                AddedField.EXCHANGES,
                serving.exchanges(),
                List.<Serving.Registration>of(),
                (sink, all) -> sink.putList(all, CreativeCodec::putRegistration));
        out.putAdded(AddedField.DSA, serving.dsa(), Serving.Disclosure.NONE, (sink, dsa) -> {
            sink.putText(dsa.behalf());
            sink.putText(dsa.paid());
            sink.putFlag(dsa.renders());
        });
        out.putAdded(AddedField.WEIGHT, serving.weight(), 1, ByteSink::putInt);
        out.putAdded(AddedField.VAST_URL, serving.vastUrl(), "", ByteSink::putText);
        out.putAdded(AddedField.CLICK_URL, serving.clickUrl(), "", ByteSink::putText);
        out.putAdded(AddedField.PREVIEW_URL, serving.previewUrl(), "", ByteSink::putText);
        out.putAdded(AddedField.FULL_CRID, serving.fullCrid(), false, ByteSink::putFlag);
        out.putAdded(AddedField.CLICK_DOMAINS, serving.clickDomains(), List.<String>of(), ByteSink::putTexts);
    }

    private static Serving getServing(ByteSource in) {
        return new Serving(
                in.getAdded(AddedField.EXCHANGES, List.of(), source -> source.getList(CreativeCodec::getRegistration)),
                in.getAdded(
                        AddedField.DSA,
                        Serving.Disclosure.NONE,
                        source -> new Serving.Disclosure(source.getText(), source.getText(), source.getFlag())),
                in.getAdded(AddedField.WEIGHT, 1, ByteSource::getInt),
                in.getAdded(AddedField.VAST_URL, "", ByteSource::getText),
                in.getAdded(AddedField.CLICK_URL, "", ByteSource::getText),
                in.getAdded(AddedField.PREVIEW_URL, "", ByteSource::getText),
                in.getAdded(AddedField.FULL_CRID, false, ByteSource::getFlag),
                in.getAdded(AddedField.CLICK_DOMAINS, List.of(), ByteSource::getTexts));
    }

    private static void putRegistration(ByteSink out, Serving.Registration registration) {
        out.putText(registration.exchange());
        out.putByte(registration.status().ordinal());
        out.putText(registration.adId());
        out.putText(registration.ext());
        out.putText(registration.resetBy());
    }

    private static Serving.Registration getRegistration(ByteSource in) {
        return new Serving.Registration(
                in.getText(), in.getEnum(Serving.Approval.values()), in.getText(), in.getText(), in.getText());
    }

    private static void putFormat(ByteSink out, Format format) {
        switch (format) {
            case Banner banner -> {
                out.putByte(BANNER);
                out.putText(banner.markup());
                out.putList(banner.sizes(), CreativeCodec::putSize);
                out.putTexts(banner.mimes());
                out.putInts(banner.apis());
                out.putInt(banner.bannerType());
            }
            case Video video -> {
                out.putByte(VIDEO);
                putMedia(out, video.media());
                out.putList(video.sizes(), CreativeCodec::putSize);
                out.putFlag(video.linear());
                out.putFlag(video.skippable());
            }
            case Audio audio -> {
                out.putByte(AUDIO);
                putMedia(out, audio.media());
            }
            case Native ad -> {
                out.putByte(NATIVE);
                out.putList(ad.assets(), CreativeCodec::putAsset);
                out.putText(ad.link());
                out.putTexts(ad.impressionTrackers());
            }
        }
    }

    private static Format getFormat(ByteSource in) {
        return switch (in.getByte()) {
            case BANNER ->
                new Banner(in.getText(), in.getList(CreativeCodec::getSize), in.getTexts(), in.getInts(), in.getInt());
            case VIDEO -> new Video(getMedia(in), in.getList(CreativeCodec::getSize), in.getFlag(), in.getFlag());
            case AUDIO -> new Audio(getMedia(in));
            case NATIVE -> new Native(in.getList(CreativeCodec::getAsset), in.getText(), in.getTexts());
            default -> throw new IllegalArgumentException("unknown creative type");
        };
    }

    private static void putMedia(ByteSink out, Media media) {
        out.putText(media.markup());
        out.putTexts(media.mimes());
        out.putInt(media.durationSeconds());
        out.putInt(media.protocol());
        out.putInt(media.bitrateKbps());
        out.putInts(media.apis());
    }

    private static Media getMedia(ByteSource in) {
        return new Media(in.getText(), in.getTexts(), in.getInt(), in.getInt(), in.getInt(), in.getInts());
    }

    private static void putAsset(ByteSink out, Asset asset) {
        switch (asset) {
            case Title title -> {
                out.putByte(TITLE);
                out.putText(title.text());
            }
            case Image image -> {
                out.putByte(IMAGE);
                out.putInt(image.imageType());
                out.putText(image.url());
                putSize(out, image.size());
            }
            case Data data -> {
                out.putByte(DATA);
                out.putInt(data.dataType());
                out.putText(data.text());
            }
        }
    }

    private static Asset getAsset(ByteSource in) {
        return switch (in.getByte()) {
            case TITLE -> new Title(in.getText());
            case IMAGE -> new Image(in.getInt(), in.getText(), getSize(in));
            case DATA -> new Data(in.getInt(), in.getText());
            default -> throw new IllegalArgumentException("unknown asset type");
        };
    }

    private static void putSize(ByteSink out, Size size) {
        out.putInt(size.width());
        out.putInt(size.height());
    }

    private static Size getSize(ByteSource in) {
        return new Size(in.getInt(), in.getInt());
    }
}
