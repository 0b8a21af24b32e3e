package org.tamberlane.campaign.codec;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Factor;
import org.tamberlane.campaign.Fees;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.Naming;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.Pricing;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.Targeting.DeviceType;
import org.tamberlane.campaign.UserRules;

/**
 * Campaigns and offers as bytes, for the log, snapshots and the feed to bidders. Equal values give equal bytes. Decoding
 * throws {@link IllegalArgumentException} for bytes that are damaged or of another format.
 */
public final class CampaignCodec {
    private static final int FORMAT = 1;
    private static final int USUAL_OFFER_BYTES = 2048;
    private static final int USUAL_SETTINGS_BYTES = 128;
    private static final Campaign.Status[] STATUSES = Campaign.Status.values();
    private static final Campaign.Pacing[] PACINGS = Campaign.Pacing.values();
    private static final DeviceType[] DEVICE_TYPES = DeviceType.values();

    private CampaignCodec() {}

    /** Its offer's bytes, and then its other settings. */
    public static byte[] encode(PackedCampaign packed) {
        Campaign campaign = packed.outline();
        var out = new ByteSink(packed.offer().length + USUAL_SETTINGS_BYTES);
        out.putEncoded(packed.offer(), 0);
        out.putText(campaign.advertiser());
        out.putByte(campaign.status().ordinal());
        out.putLong(campaign.dailyBudget().nanoUsd());
        out.putOptional(campaign.totalBudget(), (sink, total) -> sink.putLong(total.nanoUsd()));
        out.putByte(campaign.pacing().ordinal());
        out.putLong(campaign.version());
        out.putAdded(AddedField.ORDER, Objects.requireNonNullElse(campaign.order(), ""), "", ByteSink::putText);
        out.putAdded(AddedField.NAMING, campaign.naming(), Naming.NONE, GroupCodec::putNaming);
        return out.toBytes();
    }

    public static byte[] encode(Offer offer) {
        var out = new ByteSink(USUAL_OFFER_BYTES);
        putOutline(out, offer);
        putTargeting(out, offer.targeting());
        out.putList(offer.creatives(), CreativeCodec::put);
        out.putAdded(
                AddedField.MODIFIERS,
                offer.pricing().modifiers(),
                List.<Pricing.Modifier>of(),
                (sink, all) -> sink.putList(all, CampaignCodec::putModifier));
        out.putAdded(AddedField.SEATS, offer.seats(), Offer.NO_SEATS, CampaignCodec::putSeats);
        return out.toBytes();
    }

    /** Checks all of the bytes, but leaves the targeting and the creatives encoded. */
    public static PackedCampaign decodeCampaign(byte[] bytes) {
        return getCampaign(new ByteSource(bytes), bytes);
    }

    /** Whether a shard of this format may store all the fields that it sets. */
    public static boolean fits(PackedCampaign campaign, int format) {
        if (format >= AddedField.NEWEST_FORMAT) {
            return true;
        }
        byte[] bytes = encode(campaign);
        var in = new ByteSource(bytes);
        try {
            getCampaign(in, bytes);
        } catch (IllegalArgumentException unreadable) {
            // Builds of formats 7 and 8 stored an offer unread, so their entries must replay as they did.
            if (format < AddedField.USERS.format) {
                throw unreadable;
            }
        }
        return format >= in.leastFormat();
    }

    private static PackedCampaign getCampaign(ByteSource in, byte[] bytes) {
        Offer outline = getOutline(in);
        in.skip(source -> getDetails(source, outline));
        byte[] offer = Arrays.copyOf(bytes, in.position());
        var campaign = new Campaign(
                outline,
                in.getText(),
                in.getEnum(STATUSES),
                new Money(in.getLong()),
                in.getOptional(source -> new Money(source.getLong())),
                in.getEnum(PACINGS),
                in.getLong(),
                in.getAdded(AddedField.ORDER, Optional.<String>empty(), source -> Optional.of(source.getText()))
                        .orElse(null),
                in.getAdded(AddedField.NAMING, Naming.NONE, GroupCodec::getNaming));
        checkEnd(in, bytes);
        return new PackedCampaign(campaign, offer);
    }

    public static Offer decodeOffer(byte[] bytes) {
        var in = new ByteSource(bytes);
        Offer offer = getDetails(in, getOutline(in));
        checkEnd(in, bytes);
        return offer;
    }

    /** An offer without its targeting and creatives, which are not read. */
    public static Offer decodeOutline(byte[] offer) {
        return getOutline(new ByteSource(offer));
    }

    /** Steps over the other lists without building them. */
    public static List<Integer> decodeHoursOfWeek(byte[] offer) {
        var in = new ByteSource(offer);
        getOutline(in);
        in.skip(source -> getTargeting(source, _ -> List.of()));
        return in.getInts();
    }

    /** The same, for what it asks of users. */
    public static UserRules decodeUserRules(byte[] offer) {
        return atUserRules(offer).getAdded(AddedField.USERS, UserRules.NONE, UserRulesCodec::get);
    }

    private static ByteSource atUserRules(byte[] offer) {
        var in = new ByteSource(offer);
        getOutline(in);
        in.skip(source -> getTargeting(source, _ -> List.of()));
        in.skip(ByteSource::getInts);
        return in;
    }

    /** How many of an encoded offer's first bytes {@link #decodeOutline} needs. */
    public static int outlineLength(byte[] offer) {
        var in = new ByteSource(offer);
        getOutline(in);
        return in.position();
    }

    /** Whether two encoded offers differ in nothing but their prices. */
    public static boolean sameButForPrice(byte[] one, byte[] other) {
        Offer outline = decodeOutline(one);
        return one.length == other.length
                && outline.equals(decodeOutline(other).withBidCpm(outline.bidCpm()))
                && sameDetails(one, other);
    }

    /** Whether two encoded offers go on alike after their outlines. It reads none of that if they are one array. */
    public static boolean sameDetails(byte[] one, byte[] other) {
        return Arrays.equals(one, other)
                || Arrays.equals(one, outlineLength(one), one.length, other, outlineLength(other), other.length);
    }

    /** The same offer, encoded, in another time zone. */
    public static byte[] withZone(byte[] offer, String zoneName) {
        return replaceOutline(offer, decodeOutline(offer).withZone(zoneName));
    }

    /** The same offer, encoded, with what one of its groups adds for bidders. */
    public static byte[] within(byte[] offer, Group group) {
        byte[] inFlight = replaceOutline(offer, decodeOutline(offer).within(group.startTime(), group.endTime()));
        return group.caps().isEmpty() ? inFlight : withUserRules(inFlight, rules -> rules.within(group));
    }

    public static byte[] withUserRules(byte[] offer, UnaryOperator<UserRules> change) {
        ByteSource in = atUserRules(offer);
        var out = new ByteSink(offer.length + USUAL_SETTINGS_BYTES);
        out.putEncoded(Arrays.copyOf(offer, in.position()), 0);
        UserRules rules = in.getAdded(AddedField.USERS, UserRules.NONE, UserRulesCodec::get);
        out.putAdded(AddedField.USERS, change.apply(rules), UserRules.NONE, UserRulesCodec::put);
        out.putEncoded(offer, in.position());
        return out.toBytes();
    }

    /** An encoded offer's targeting and creatives, under another outline. */
    static byte[] replaceOutline(byte[] offer, Offer outline) {
        var in = new ByteSource(offer);
        getOutline(in);
        var out = new ByteSink(offer.length + USUAL_SETTINGS_BYTES);
        putOutline(out, outline);
        out.putEncoded(offer, in.position());
        return out.toBytes();
    }

    static void checkEnd(ByteSource in, byte[] bytes) {
        if (in.position() < bytes.length) {
            throw new IllegalArgumentException("bytes follow the end of the campaign");
        }
    }

    private static void putOutline(ByteSink out, Offer offer) {
        out.putByte(FORMAT);
        out.putText(offer.id());
        out.putLong(offer.bidCpm().nanoUsd());
        out.putText(offer.zoneName());
        out.putOptional(offer.startTime(), CampaignCodec::putTime);
        out.putOptional(offer.endTime(), CampaignCodec::putTime);
        Pricing pricing = offer.pricing();
        out.putAdded(
                AddedField.STRATEGY,
                pricing.strategy(),
                Pricing.Strategy.FIXED,
                (sink, each) -> sink.putByte(each.ordinal()));
        out.putAdded(AddedField.MIN_CPM, pricing.minCpm().nanoUsd(), 0L, ByteSink::putLong);
        out.putAdded(AddedField.MODEL, pricing.model(), "", ByteSink::putText);
        out.putAdded(AddedField.FEES, pricing.fees().packed(), 0L, ByteSink::putLong);
    }

    private static Offer getOutline(ByteSource in) {
        int format = in.getByte();
        if (format != FORMAT) {
            throw new IllegalArgumentException("unknown campaign format " + format);
        }
        return new Offer(
                in.getText(),
                new Money(in.getLong()),
                in.getText(),
                in.getOptional(CampaignCodec::getTime),
                in.getOptional(CampaignCodec::getTime),
                Targeting.EVERYTHING,
                List.of(),
                new Pricing(
                        in.getAdded(
                                AddedField.STRATEGY,
                                Pricing.Strategy.FIXED,
                                source -> source.getEnum(Pricing.Strategy.values())),
                        new Money(in.getAdded(AddedField.MIN_CPM, 0L, ByteSource::getLong)),
                        in.getAdded(AddedField.MODEL, "", ByteSource::getText),
                        List.of(),
                        Fees.of(in.getAdded(AddedField.FEES, 0L, ByteSource::getLong))),
                Offer.NO_SEATS);
    }

    private static Offer getDetails(ByteSource in, Offer outline) {
        Offer offer = outline.withDetails(getTargeting(in), in.getList(CreativeCodec::get));
        return offer.withModifiers(in.getAdded(
                        AddedField.MODIFIERS, List.of(), source -> source.getList(CampaignCodec::getModifier)))
                .withSeats(in.getAdded(AddedField.SEATS, Offer.NO_SEATS, CampaignCodec::getSeats));
    }

    private static void putSeats(ByteSink out, SortedMap<String, String> seats) {
        out.putList(List.copyOf(seats.entrySet()), (sink, seat) -> {
            sink.putText(seat.getKey());
            sink.putText(seat.getValue());
        });
    }

    private static SortedMap<String, String> getSeats(ByteSource in) {
        SortedMap<String, String> seats = new TreeMap<>();
        in.getList(source -> Map.entry(source.getText(), source.getText()))
                .forEach(seat -> seats.put(seat.getKey(), seat.getValue()));
        return seats;
    }

    private static void putModifier(ByteSink out, Pricing.Modifier modifier) {
        putTargeting(out, modifier.targeting());
        out.putInt(modifier.factor().millionths());
    }

    private static Pricing.Modifier getModifier(ByteSource in) {
        return new Pricing.Modifier(getTargeting(in), new Factor(in.getInt()));
    }

    static void putTime(ByteSink out, Instant time) {
        out.putLong(time.toEpochMilli());
    }

    static Instant getTime(ByteSource in) {
        return Instant.ofEpochMilli(in.getLong());
    }

    private static void putTargeting(ByteSink out, Targeting targeting) {
        out.putTexts(targeting.countries());
        out.putTexts(targeting.blockedCountries());
        out.putTexts(targeting.regions());
        out.putTexts(targeting.cities());
        out.putList(targeting.deviceTypes(), (sink, type) -> sink.putByte(type.ordinal()));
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
        out.putAdded(AddedField.USERS, targeting.users(), UserRules.NONE, UserRulesCodec::put);
    }

    private static Targeting getTargeting(ByteSource in) {
        return getTargeting(in, ByteSource::getInts);
    }

    private static Targeting getTargeting(ByteSource in, Function<ByteSource, List<Integer>> getHours) {
        return new Targeting(
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getList(source -> source.getEnum(DEVICE_TYPES)),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                in.getTexts(),
                getHours.apply(in),
                in.getAdded(AddedField.USERS, UserRules.NONE, UserRulesCodec::get));
    }
}
