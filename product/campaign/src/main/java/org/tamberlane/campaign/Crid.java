package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;

/**
 * The id under which exchanges review, cache and block an ad: the user's id, a dash, and a digest of the ad and its
 * campaign. What is digested must never change, or every ad would go back into review. For one thread.
 */
public final class Crid {
    private static final int DIGEST_BYTES = 8;

    private final MessageDigest digest = sha256();

    public String of(String campaignId, Creative creative) {
        add(campaignId, creative.domain(), creative.categories(), creative.categoryTaxonomy());
        add(creative.attributes(), String.valueOf(creative.language()), String.valueOf(creative.appBundle()));
        switch (creative.format()) {
            case Creative.Banner banner -> add("banner", banner.markup(), banner.sizes(), banner.apis());
            case Creative.Video video ->
                add("video", video.sizes(), video.skippable()).add(video.media());
            case Creative.Audio audio -> add("audio").add(audio.media());
            case Creative.Native ad -> {
                add("native", ad.link(), ad.impressionTrackers());
                ad.assets().forEach(this::add);
            }
        }
        if (!creative.serving().clickUrl().isEmpty()) {
            add(creative.serving().clickUrl());
        }
        if (!creative.serving().clickDomains().isEmpty()) {
            add("click_domains", creative.serving().clickDomains());
        }
        if (creative.serving().fullCrid()) {
            add("delivery", delivery(creative));
        }
        return creative.id() + "-" + HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES);
    }

    /** What it declares of how it is delivered. A crid covers this only once it has been edited, so that older ads keep theirs. */
    public static List<Object> delivery(Creative creative) {
        return List.of(
                creative.secure(),
                switch (creative.format()) {
                    case Creative.Banner banner -> List.of(folded(banner.mimes()), banner.bannerType());
                    case Creative.Video video -> List.of(delivery(video.media()), video.linear());
                    case Creative.Audio audio -> delivery(audio.media());
                    case Creative.Native _ -> List.of();
                });
    }

    private static List<Object> delivery(Creative.Media media) {
        return List.of(folded(media.mimes()), media.bitrateKbps());
    }

    private static List<String> folded(Collection<String> mimes) {
        return mimes.stream()
                .map(mime -> mime.toLowerCase(Locale.ROOT))
                .sorted()
                .toList();
    }

    public static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private void add(Creative.Media media) {
        add(media.markup(), media.durationSeconds(), media.protocol(), media.apis());
    }

    private void add(Creative.Asset asset) {
        switch (asset) {
            case Creative.Title title -> add("title", title.text());
            case Creative.Image image -> add("image", image.imageType(), image.url(), image.size());
            case Creative.Data data -> add("data", data.dataType(), data.text());
        }
    }

    /** No text holds a zero byte, so it marks where each ends. */
    private Crid add(Object... parts) {
        for (Object part : parts) {
            if (part instanceof List<?> list) {
                add(list.toArray());
            } else {
                digest.update(String.valueOf(part).getBytes(UTF_8));
            }
            digest.update((byte) 0);
        }
        return this;
    }
}
