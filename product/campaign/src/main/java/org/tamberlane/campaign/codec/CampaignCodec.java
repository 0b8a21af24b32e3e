package org.tamberlane.campaign.codec;

import java.nio.BufferUnderflowException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.Targeting.DeviceType;

/**
 * Campaigns and offers as bytes, for the log, snapshots and the feed to bidders. Equal values give equal bytes. Decoding
 * throws {@link IllegalArgumentException} for bytes that are damaged or of another format.
 */
public final class CampaignCodec {
    private static final int FORMAT = 1;

    private CampaignCodec() {}

    public static byte[] encode(Campaign campaign) {
        return encode(out -> {
            putOffer(out, campaign.offer());
            out.putText(campaign.advertiser());
            out.putByte(campaign.status().ordinal());
            out.putLong(campaign.dailyBudget().nanos());
            out.putOptional(campaign.totalBudget(), total -> out.putLong(total.nanos()));
            out.putByte(campaign.pacing().ordinal());
            out.putLong(campaign.version());
        });
    }

    public static byte[] encode(Offer offer) {
        return encode(out -> putOffer(out, offer));
    }

    public static Campaign decodeCampaign(byte[] bytes) {
        return decode(
                bytes,
                in -> new Campaign(
                        getOffer(in),
                        in.getText(),
                        in.getEnum(Campaign.Status.values()),
                        new Money(in.getLong()),
                        in.getOptional(() -> new Money(in.getLong())),
                        in.getEnum(Campaign.Pacing.values()),
                        in.getLong()));
    }

    public static Offer decodeOffer(byte[] bytes) {
        return decode(bytes, CampaignCodec::getOffer);
    }

    private static byte[] encode(Consumer<ByteSink> put) {
        var out = new ByteSink();
        out.putByte(FORMAT);
        put.accept(out);
        return out.toBytes();
    }

    private static <T> T decode(byte[] bytes, Function<ByteSource, T> get) {
        try {
            var in = new ByteSource(bytes);
            int format = in.getByte();
            if (format != FORMAT) {
                throw new IllegalArgumentException("unknown campaign format " + format);
            }
            T value = get.apply(in);
            if (!in.exhausted()) {
                throw new IllegalArgumentException("bytes follow the end of the campaign");
            }
            return value;
        } catch (BufferUnderflowException | DateTimeException e) {
            throw new IllegalArgumentException("damaged campaign", e);
        }
    }

    private static void putOffer(ByteSink out, Offer offer) {
        out.putText(offer.id());
        out.putLong(offer.bidCpm().nanos());
        out.putText(offer.zoneName());
        out.putOptional(offer.startTime(), time -> out.putLong(time.toEpochMilli()));
        out.putOptional(offer.endTime(), time -> out.putLong(time.toEpochMilli()));
        putTargeting(out, offer.targeting());
        out.putList(offer.creatives(), creative -> CreativeCodec.put(out, creative));
    }

    private static Offer getOffer(ByteSource in) {
        return new Offer(
                in.getText(),
                new Money(in.getLong()),
                in.getText(),
                in.getOptional(() -> Instant.ofEpochMilli(in.getLong())),
                in.getOptional(() -> Instant.ofEpochMilli(in.getLong())),
                getTargeting(in),
                in.getList(() -> CreativeCodec.get(in)));
    }

    private static void putTargeting(ByteSink out, Targeting targeting) {
        out.putTexts(targeting.countries());
        out.putTexts(targeting.blockedCountries());
        out.putTexts(targeting.regions());
        out.putTexts(targeting.cities());
        out.putList(targeting.deviceTypes(), type -> out.putByte(type.ordinal()));
        out.putTexts(targeting.operatingSystems());
        out.putTexts(targeting.properties());
        out.putTexts(targeting.blockedProperties());
        out.putTexts(targeting.categories());
        out.putTexts(targeting.blockedCategories());
        out.putTexts(targeting.segments());
        out.putTexts(targeting.blockedSegments());
        out.putTexts(targeting.exchanges());
        out.putTexts(targeting.deals());
        out.putInts(targeting.hoursOfWeek());
    }

    private static Targeting getTargeting(ByteSource in) {
        return new Targeting(
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getList(() -> in.getEnum(DeviceType.values())),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getInts());
    }
}
