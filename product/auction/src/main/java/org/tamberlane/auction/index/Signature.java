package org.tamberlane.auction.index;

import it.unimi.dsi.fastutil.HashCommon;
import org.tamberlane.auction.request.BannerSlot;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.rules.Audience;
import org.tamberlane.auction.rules.CampaignRules;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.rules.Opportunity;
import org.tamberlane.campaign.Creative;
import org.tamberlane.campaign.Offer;

/**
 * A lossy summary of formats, countries, device types and the kind of sale in 56 bits. A campaign whose signature shares no bit with an
 * imp's in one of those four parts can't match it, which rules out most campaigns without a look at their rules.
 */
final class Signature {

    /** In none of the parts. Set for a campaign whose {@link Fingerprints} are worth a look too. */
    static final long HAS_FINGERPRINTS = 1 << 5;

    private static final long VIDEO = 1;
    private static final long AUDIO = 1 << 1;
    private static final long NATIVE = 1 << 2;
    private static final long OPEN_AUCTION = 1 << 3;
    private static final long DEAL = 1 << 4;
    private static final int SIZES_SHIFT = 6;
    private static final int SIZE_BITS = 17;
    private static final int DEVICES_SHIFT = SIZES_SHIFT + SIZE_BITS;
    private static final int COUNTRIES_SHIFT = 32;
    private static final int COUNTRY_BITS = 24;
    private static final int TAG_SHIFT = COUNTRIES_SHIFT + COUNTRY_BITS;

    private static final long ANY_SIZE = ((1L << SIZE_BITS) - 1) << SIZES_SHIFT;
    private static final long FORMATS = VIDEO | AUDIO | NATIVE | ANY_SIZE;
    private static final long DEVICES = (long) Audience.ANY_DEVICE << DEVICES_SHIFT;
    private static final long COUNTRIES = ((1L << COUNTRY_BITS) - 1) << COUNTRIES_SHIFT;

    private Signature() {}

    /** Whether a posting has the key's {@link #tag} and shares a bit with the imp in each part. It has one branch, as it is hard to predict. */
    static boolean fits(long posting, long key, long imp) {
        long shared = posting & imp;
        long anyEmpty = ((shared & FORMATS) - 1)
                | ((shared & COUNTRIES) - 1)
                | ((shared & DEVICES) - 1)
                | ((shared & (OPEN_AUCTION | DEAL)) - 1);
        return (anyEmpty | -((posting ^ tag(key)) >>> TAG_SHIFT)) >= 0;
    }

    /** The formats have a bit each, from the lowest: banner, video, audio and native. */
    static boolean hasAnyFormat(long signature, int formats) {
        return (signature & ((formats & 1) * ANY_SIZE | formats >>> 1)) != 0;
    }

    /** A posting fills the word's other bits with some of its key, to tell it from the other keys of its bucket. */
    static long tag(long key) {
        return key >>> 24 << TAG_SHIFT;
    }

    /** For an offer whose row starts at word 0. */
    static long of(Offer offer, long[] words) {
        long signature = (long) Audience.deviceBits(offer.targeting().deviceTypes()) << DEVICES_SHIFT;
        signature |= offer.targeting().deals().isEmpty() ? OPEN_AUCTION : DEAL;
        int countries = CampaignRules.find(Audience.COUNTRIES, words, 0);
        if (countries < 0) {
            signature |= COUNTRIES;
        } else {
            for (int at = countries + 1; at < Clauses.end(words, countries); at++) {
                signature |= countryBit(words[at]);
            }
        }
        for (Creative creative : offer.creatives()) {
            signature |= formatBits(creative.format());
        }
        return signature;
    }

    static long of(Opportunity opportunity) {
        Imp imp = opportunity.imp;
        Context context = opportunity.request.context;
        long signature = (long) Audience.deviceBit(context.deviceType) << DEVICES_SHIFT
                | countryBit(context.place().country)
                | (opportunity.hasOpenAuction() ? OPEN_AUCTION : 0)
                | (opportunity.marketplace.deals.size() > 0 ? DEAL : 0)
                | (imp.video.offered ? VIDEO : 0)
                | (imp.audio.offered ? AUDIO : 0)
                | (imp.nativeSlot.offered ? NATIVE : 0);
        for (int i = 0; imp.banner.offered && i < imp.banner.formats.size(); i++) {
            BannerSlot.Format format = imp.banner.formats.get(i);
            signature |= format.isRatio() ? ANY_SIZE : sizeBit(format.width, format.height);
        }
        return signature;
    }

    private static long formatBits(Creative.Format format) {
        return switch (format) {
            case Creative.Banner banner -> {
                long bits = 0;
                for (Creative.Size size : banner.sizes()) {
                    bits |= sizeBit(size.width(), size.height());
                }
                yield bits;
            }
            case Creative.Video _ -> VIDEO;
            case Creative.Audio _ -> AUDIO;
            case Creative.Native _ -> NATIVE;
        };
    }

    private static long sizeBit(int width, int height) {
        int hash = HashCommon.mix(width << 16 ^ height);
        return 1L << (SIZES_SHIFT + (hash >>> 1) % SIZE_BITS);
    }

    private static long countryBit(long country) {
        return 1L << (COUNTRIES_SHIFT + (((country & 0xffff) * COUNTRY_BITS) >>> 16));
    }
}
