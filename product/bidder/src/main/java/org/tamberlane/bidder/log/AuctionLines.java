package org.tamberlane.bidder.log;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.tamberlane.escrow.message.Bid.idPrefix;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.tamberlane.auction.Bid;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.key.Countries;
import org.tamberlane.auction.notice.MacroText;
import org.tamberlane.auction.notice.NoticeMultiplier;
import org.tamberlane.auction.request.BidRequest;
import org.tamberlane.auction.request.Context;
import org.tamberlane.auction.request.Deal;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.rules.Clauses;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Rates;
import org.tamberlane.campaign.Targeting;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.ShownBid;

/** Writes one thread's lines of the {@link AuctionLog}. What is not known is left out, and so are test requests. */
public final class AuctionLines {
    @SuppressWarnings("ImmutableEnumChecker")
    private enum Member {
        REQUEST_ID,
        CREATIVE,
        FORMAT,
        DEAL,
        FLOOR_CPM,
        PRICE_CPM,
        REASON,
        MULTIPLIER,
        CREATIVE_STATUS_CODE,
        MIN_TO_WIN_CPM,
        BID_ID,
        EXCHANGE,
        IMP_ID,
        COUNTRY,
        PROPERTY,
        SIZE;

        /** From the comma to the colon. */
        final byte[] start = (",\"" + Json.name(this) + "\":").getBytes(US_ASCII);
    }

    private static final List<String> FORMATS = List.of("banner", "video", "audio", "native");
    /** Members, by their codes. */
    private static final Int2ObjectMap<String> DEVICE_TYPES =
            new Int2ObjectOpenHashMap<>(Stream.of(Targeting.DeviceType.values())
                    .collect(Collectors.toMap(
                            Targeting.DeviceType::code, type -> ",\"device_type\":\"" + Json.name(type) + "\"")));

    private static final DateTimeFormatter SECOND =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final AuctionLog log;
    private final LineBuffer buffer;
    private final Supplier<Rates> rates;
    private final double bidShare;
    private final double noBidShare;
    private final String regionMember;
    private final String bidEnd;
    private final String noBidEnd;

    private final JsonOutput line = new JsonOutput();
    private final Output.Plain property = new Output.Plain();
    private final Output.Plain bidId = new Output.Plain();
    private final Text term = new Text();
    private final CRC32C hash = new CRC32C();
    private final Map<Enum<?>, String> names = new HashMap<>();
    private long second = -1;
    private String secondText = "";
    private long stampMillis = -1;

    /** From the end of the event's name to the end of the time. */
    private final Output.Plain stamp = new Output.Plain();

    AuctionLines(AuctionLog log, LineBuffer buffer, Supplier<Rates> rates) {
        this.log = log;
        this.buffer = buffer;
        this.rates = rates;
        bidShare = log.config.bidSample().doubleValue();
        noBidShare = log.config.noBidSample().doubleValue();
        regionMember = ",\"region\":\"" + log.region + "\"";
        bidEnd = ",\"sample\":" + log.config.bidSample().toPlainString() + "}\n";
        noBidEnd = ",\"sample\":" + log.config.noBidSample().toPlainString() + "}\n";
    }

    /** Appends a bid's line if it is in the sample. {@link #add} it once the bid has been sent. */
    public void writeBid(Bid bid, String exchange, JsonOutput out) {
        bidId.clear();
        bid.reservation().writeBidId(bidId);
        if (bid.test() || !isSampled()) {
            return;
        }
        writeBidId(start("bid", exchange, bid.wallMillis(), out));
        field(Member.REQUEST_ID, out).quoted(bid.requestId());
        writeImp(bid.context(), bid.imp(), out);
        Output<?> creative = bid.creativeId();
        field(Member.CREATIVE, out.raw(log.namesBySlot[bid.slot()]))
                .quoted(term.view(creative.bytes(), 0, creative.length()));
        word(Member.FORMAT, FORMATS.get(Clauses.code(bid.page()[bid.fit.ad])), out);
        writeSize(bid.fit.width, bid.fit.height, out);
        Deal deal = bid.deal();
        if (deal != null) {
            field(Member.DEAL, out).quoted(deal.id);
        }
        price(Member.FLOOR_CPM, Math.max(0, bid.fit.floorCpmNanoUsd), out);
        price(Member.PRICE_CPM, bid.cpmNanoUsd(), out);
        out.raw(bidEnd);
    }

    public void add(Output<?> lines) {
        if (lines.length() > 0) {
            buffer.add(lines);
        }
    }

    /** The same for a no-bid. */
    public void writeNoBid(BidRequest request, String exchange, Enum<?> reason, JsonOutput out) {
        if (request.test || ThreadLocalRandom.current().nextDouble() >= noBidShare) {
            return;
        }
        field(Member.REQUEST_ID, start("no_bid", exchange, System.currentTimeMillis(), out))
                .quoted(request.id);
        word(Member.REASON, names.computeIfAbsent(reason, Json::name), out);
        if (request.imps.size() > 0) {
            Imp imp = request.imps.get(0);
            writeImp(request.context, imp, out);
            if (imp.offersAnyFormat()) {
                word(
                        Member.FORMAT,
                        FORMATS.get(imp.banner.offered ? 0 : imp.video.offered ? 1 : imp.audio.offered ? 2 : 3),
                        out);
            }
            if (imp.banner.offered) {
                writeSize(imp.banner.formats.get(0).width, imp.banner.formats.get(0).height, out);
            }
            price(Member.FLOOR_CPM, imp.floor.inDollars() ? Math.max(0, imp.floor.flatCpmNanoUsd) : -1, out);
        }
        out.raw(noBidEnd);
    }

    /** A win or a final loss, with the URL that brought it. */
    public void notice(NoticeFields notice, Target target) {
        if (notice.isLoss()) {
            loss(notice, target);
            return;
        }
        identify(notice);
        startOutcome("win", notice);
        long millionths = billedMillionths(notice, target);
        price(
                Member.PRICE_CPM,
                Rates.scaleDown(notice.costNanoUsd(), 1000 * Imp.ONE_IN_MILLIONTHS, Math.max(1, millionths)),
                line);
        if (millionths != Imp.ONE_IN_MILLIONTHS) {
            field(Member.MULTIPLIER, line).nanoUsdAsDecimal(1000 * millionths);
        }
        add(line.raw("}\n"));
    }

    public void loss(NoticeFields bid, Target target) {
        int from = target.valueFrom("reason");
        int to = target.valueTo(from);
        long reason = number(target, from, 0);
        if (reason != 0 && startLoss(bid)) {
            if (reason > 0) {
                field(Member.REASON, line).number(reason);
            }
            endLoss(bid, number(target, target.attachedValueFrom("min", to), 9));
        }
    }

    /** A loss that came in a later request, with Google's code for it. */
    public void feedback(NoticeFields bid, int creativeStatusCode, long leastToWinNanos) {
        if (startLoss(bid)) {
            field(Member.CREATIVE_STATUS_CODE, line).number(creativeStatusCode);
            endLoss(bid, leastToWinNanos);
        }
    }

    private void endLoss(NoticeFields bid, long leastToWinNanos) {
        long rate = rates.get().of(log.exchangeOf(bid).currency());
        long nanoUsd = leastToWinNanos < 0 || rate == Rates.MISSING
                ? -1
                : Rates.scaleUp(leastToWinNanos, rate, Rates.OF_DOLLAR);
        price(
                Member.MIN_TO_WIN_CPM,
                leastToWinNanos < Decimals.MAX && nanoUsd <= Conversion.MOST_CPM_NANOS ? nanoUsd : -1,
                line);
        add(line.raw("}\n"));
    }

    public void click(NoticeFields bid) {
        identify(bid);
        startOutcome("click", bid);
        add(line.raw("}\n"));
    }

    /** What a player tells of our wrapper: a click, a start or a completion. */
    public void played(String event, ShownBid bid) {
        line.clear();
        word(Member.BID_ID, bid.id(), start(event, bid.exchange(), System.currentTimeMillis(), line));
        add(line.raw("}\n"));
    }

    private boolean startLoss(NoticeFields bid) {
        identify(bid);
        if (!isSampled()) {
            return false;
        }
        startOutcome("loss", bid);
        return true;
    }

    private void identify(NoticeFields bid) {
        bidId.clear();
        bidId.raw(idPrefix(bid.shard(), bid.epoch(), bid.lease(), bid.thread())).base36(bid.number());
    }

    /** By the bid's id, so that a bid and its loss are both in or both out, at any two bidders. */
    private boolean isSampled() {
        if (bidShare == 1) {
            return true;
        }
        hash.reset();
        hash.update(bidId.bytes(), 0, bidId.length());
        return (HashCommon.murmurHash3(hash.getValue()) >>> 11) * 0x1p-53 < bidShare;
    }

    private void startOutcome(String event, NoticeFields bid) {
        line.clear();
        String inFleet = log.exchangeOf(bid).name();
        writeBidId(start(event, inFleet.isEmpty() ? bid.exchange() : inFleet, System.currentTimeMillis(), line));
    }

    private JsonOutput start(String event, String exchange, long wallMillis, JsonOutput out) {
        if (wallMillis != stampMillis) {
            stamp(wallMillis);
        }
        out.raw("{\"event\":\"").raw(event).raw(stamp.bytes(), 0, stamp.length());
        word(Member.EXCHANGE, exchange, out);
        return out.raw(regionMember);
    }

    private void stamp(long wallMillis) {
        stampMillis = wallMillis;
        if (wallMillis / 1000 != second) {
            second = wallMillis / 1000;
            secondText = SECOND.format(Instant.ofEpochSecond(second));
        }
        stamp.clear();
        stamp.raw("\",\"time\":\"")
                .raw(secondText)
                .number(wallMillis / 100 % 10)
                .number(wallMillis / 10 % 10)
                .number(wallMillis % 10)
                .raw("Z\"");
    }

    private void writeBidId(JsonOutput out) {
        field(Member.BID_ID, out).quoted(term.view(bidId.bytes(), 0, bidId.length()));
    }

    private void writeImp(Context context, Imp imp, JsonOutput out) {
        field(Member.IMP_ID, out).quoted(imp.id);
        writeProperty(context, out);
        word(Member.COUNTRY, Countries.threeLetterCode(context.place().country), out);
        out.raw(DEVICE_TYPES.getOrDefault(context.deviceType, ""));
    }

    private void writeProperty(Context context, JsonOutput out) {
        property.clear();
        context.writeProperty(property);
        if (property.length() > 0) {
            field(Member.PROPERTY, out).quoted(term.view(property.bytes(), 0, property.length()));
        }
    }

    private static long billedMillionths(NoticeFields win, Target target) {
        int from = target.attachedValueFrom("qty", target.valueTo(target.valueFrom("price")));
        long stated = NoticeMultiplier.millionths(target.bytes(), from, target.valueTo(from));
        return stated == NoticeMultiplier.UNSTATED ? win.quantityMillionths() : stated;
    }

    /** Negative unless the URL has one there. */
    private long number(Target target, int from, int decimals) {
        term.view(target.bytes(), from, target.valueTo(from) - from);
        if (term.hasAnyOf("%")) {
            term.copy(MacroText.decode(target.bytes(), from, target.valueTo(from)));
        }
        return term.isEmpty() ? -1 : Decimals.scaled(term, decimals, true);
    }

    private static void writeSize(int width, int height, JsonOutput out) {
        if (width > 0 && height > 0) {
            field(Member.SIZE, out)
                    .raw('"')
                    .number(width)
                    .raw('x')
                    .number(height)
                    .raw('"');
        }
    }

    private static void price(Member name, long nanoUsd, JsonOutput out) {
        if (nanoUsd >= 0) {
            field(name, out).raw('"').nanoUsdAsDecimal(nanoUsd).raw('"');
        }
    }

    /** For ASCII that needs no escaping. */
    private static void word(Member name, String value, JsonOutput out) {
        if (!value.isEmpty()) {
            field(name, out).raw('"').raw(value).raw('"');
        }
    }

    private static JsonOutput field(Member name, JsonOutput out) {
        return out.raw(name.start);
    }
}
