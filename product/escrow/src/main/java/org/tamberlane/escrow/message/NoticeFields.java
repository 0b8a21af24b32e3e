package org.tamberlane.escrow.message;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.Windows;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.TextRange;

/** All that a {@link Notice} says, in an object that is filled again and again. */
public class NoticeFields {
    // A packed notice has a bit for each. Their order is part of the format: the likeliest to change are first.
    static final int NUMBER = 0;
    static final int STAMP = 1;
    static final int THREAD = 2;
    static final int LEASE = 3;
    static final int GENERATION = 4;
    static final int NOTICE_TIME = 5;
    /** Of a win, less its stamp. */
    static final int BID_TIME = 6;
    /** 1 unless a win costs what was bid, or a loss nothing. */
    static final int OTHER_COST = 7;

    static final int TAKEN_STAMP = 8;
    static final int TAKER = 9;
    static final int KIND = 10;
    static final int HAS_TEXTS = 11;
    static final int DAY = 12;
    static final int QUANTITY = 13;
    static final int FORWARDED = 14;
    static final int SHARD = 15;
    static final int EPOCH = 16;
    static final int SOURCE = 17;

    /** Its bit is {@link NoticeRun#RESTART}, so it holds no number. Those after it came with {@link Format#ADDED_NUMBERS}. */
    static final int RESTART = 18;

    static final int USER = 19;
    static final int CURRENCY = 20;
    static final int FOREIGN_COST = 21;
    static final int BILLED = 22;

    /** The first of those that came with {@link Format#OTHER_USERS}. They are set in order. */
    static final int OTHER_USERS = 23;

    static final int MOST_OTHER_USERS = 3;
    static final int STATED = OTHER_USERS + MOST_OTHER_USERS;

    // Of a StatedPrice.
    static final int STATED_CPM = STATED + 1;
    static final int STATED_RATE = STATED + 2;

    static final int FEES = STATED_RATE + 1;

    static final int NUMBERS = FEES + 1;

    // These are packed in ways of their own.
    static final int CAMPAIGN = NUMBERS;
    static final int RESERVED = NUMBERS + 1;

    static final Notice.Kind[] KINDS = Notice.Kind.values();

    private static final int MOST_EXCHANGES = 32;

    /** Those that are expected to be as in the notice before. */
    final long[] numbers = new long[NUMBERS];

    int campaign;
    long reservedNanoUsd;
    long costNanoUsd;

    private final TextRange exchange = new TextRange();
    private final TextRange creative = new TextRange();
    private final TextRange requestId = new TextRange();
    private final TextRange impId = new TextRange();
    private final List<byte[]> exchangeSpellings;
    private final List<String> exchangeNames;
    private byte[] copiedTexts = {};

    public NoticeFields() {
        exchangeSpellings = new ArrayList<>();
        exchangeNames = new ArrayList<>();
    }

    /** One for copies of another on its thread, with which it shares the names of exchanges. */
    public NoticeFields(NoticeFields other) {
        exchangeSpellings = other.exchangeSpellings;
        exchangeNames = other.exchangeNames;
    }

    /** Becomes a copy that stays as it is when the other changes. */
    public final void copy(NoticeFields other) {
        System.arraycopy(other.numbers, 0, numbers, 0, NUMBERS);
        campaign = other.campaign;
        reservedNanoUsd = other.reservedNanoUsd;
        costNanoUsd = other.costNanoUsd;
        if (other.textBytes() + textBytes() > 0) {
            if (other.textBytes() > copiedTexts.length) {
                copiedTexts = new byte[2 * other.textBytes()];
            }
            int at = copy(other.creative, creative, copy(other.exchange, exchange, 0));
            copy(other.impId, impId, copy(other.requestId, requestId, at));
        }
    }

    private int copy(TextRange from, TextRange to, int at) {
        System.arraycopy(from.bytes, from.from, copiedTexts, at, from.length());
        return to.set(copiedTexts, at, at + from.length()).to;
    }

    public final NoticeFields set(Notice notice) {
        Bid bid = notice.bid();
        setAccount(bid.shard(), bid.campaign(), bid.generation(), bid.day(), bid.epoch());
        setBid(bid.lease(), bid.thread(), bid.number(), bid.stampMillis(), bid.source());
        setAmounts(bid.reservedNanoUsd(), bid.quantityMillionths());
        numbers[FEES] = bid.fees();
        numbers[USER] = bid.user();
        for (int i = 0; i < MOST_OTHER_USERS; i++) {
            numbers[OTHER_USERS + i] =
                    i < bid.otherUsers().size() ? bid.otherUsers().get(i) : 0;
        }
        numbers[CURRENCY] = bid.foreign().currency();
        numbers[FOREIGN_COST] = bid.foreign().costNanos();
        exchange.set(bid.exchange());
        creative.set(bid.creative());
        requestId.set(bid.requestId());
        impId.set(bid.impId());
        return setOutcome(notice.kind(), notice.costNanoUsd(), bid.timeMillis(), notice.timeMillis())
                .setBilled(notice.billedNanos())
                .setStated(notice.statedMillionths())
                .setPrice(notice.price().cpmNanos(), notice.price().ratePicoUsd())
                .setTakenBy(notice.takenBy());
    }

    public final NoticeFields setAccount(int shard, int newCampaign, int generation, int day, long epoch) {
        numbers[SHARD] = shard;
        campaign = newCampaign;
        numbers[GENERATION] = generation;
        numbers[DAY] = day;
        numbers[EPOCH] = epoch;
        return this;
    }

    public final NoticeFields setBid(long lease, int thread, long number, long stampMillis, int source) {
        numbers[LEASE] = lease;
        numbers[THREAD] = thread;
        numbers[NUMBER] = number;
        numbers[STAMP] = stampMillis;
        numbers[SOURCE] = source;
        return this;
    }

    public final NoticeFields setAmounts(long newReservedNanoUsd, long quantityMillionths) {
        reservedNanoUsd = newReservedNanoUsd;
        numbers[QUANTITY] = quantityMillionths;
        numbers[FEES] = 0;
        return this;
    }

    /** See {@link Bid#fees}. Call it after {@link #setAmounts}. */
    public final NoticeFields setFees(long packed) {
        numbers[FEES] = packed;
        return this;
    }

    public final long fees() {
        return numbers[FEES];
    }

    /** See {@link Bid#mediaNanoUsd}. */
    public final long mediaNanoUsd() {
        return Fees.mediaWithinNanoUsd(numbers[FEES], reservedNanoUsd, numbers[QUANTITY]);
    }

    /** Call it once the bid, its amounts and its texts are set. */
    public final NoticeFields setOutcome(Notice.Kind kind, long newCostNanoUsd, long bidTimeMillis, long timeMillis) {
        numbers[KIND] = kind.ordinal();
        numbers[BILLED] = 0;
        numbers[STATED] = 0;
        setPrice(0, 0);
        costNanoUsd = newCostNanoUsd;
        numbers[OTHER_COST] = costNanoUsd == usualCostNanoUsd() ? 0 : 1;
        set(BidField.TIME, bidTimeMillis);
        numbers[NOTICE_TIME] = timeMillis;
        numbers[HAS_TEXTS] = textBytes() == 0 ? 0 : 1;
        return this;
    }

    /** Moves the time at which the notice came. */
    public final void correctTime(long byMillis) {
        numbers[NOTICE_TIME] += byMillis;
    }

    /** See {@link Notice#billedNanos}. Call it after {@link #setOutcome}. */
    public final NoticeFields setBilled(long nanos) {
        numbers[BILLED] = nanos;
        return this;
    }

    /** See {@link Notice#statedMillionths}. Call it after {@link #setOutcome}. */
    public final NoticeFields setStated(long millionths) {
        numbers[STATED] = millionths;
        return this;
    }

    /** See {@link Notice#price}. Call it after {@link #setOutcome}. */
    public final NoticeFields setPrice(long cpmNanos, long ratePicoUsd) {
        numbers[STATED_CPM] = cpmNanos;
        numbers[STATED_RATE] = ratePicoUsd;
        return this;
    }

    public final StatedPrice price() {
        return StatedPrice.of(numbers[STATED_CPM], numbers[STATED_RATE]);
    }

    public final long statedMillionths() {
        return numbers[STATED];
    }

    public final long billedNanos() {
        return numbers[BILLED];
    }

    public final long get(BidField field) {
        return switch (field.place) {
            case CAMPAIGN -> campaign;
            case RESERVED -> reservedNanoUsd;
            case BID_TIME -> bidTimeMillis();
            default -> numbers[field.place];
        };
    }

    public final void set(BidField field, long value) {
        switch (field.place) {
            case CAMPAIGN -> campaign = (int) value;
            case RESERVED -> reservedNanoUsd = value;
            case BID_TIME -> numbers[BID_TIME] = value - (isLoss() ? 0 : stampMillis());
            default -> numbers[field.place] = value;
        }
    }

    public final TextRange text(BidField field) {
        return switch (field) {
            case EXCHANGE -> exchange;
            case CREATIVE -> creative;
            case REQUEST_ID -> requestId;
            case IMP_ID -> impId;
            default -> throw new IllegalArgumentException(field + " is a number");
        };
    }

    public final NoticeFields setTakenBy(TakenBy takenBy) {
        numbers[TAKER] = takenBy.taker();
        numbers[TAKEN_STAMP] = takenBy.takenStampMillis();
        numbers[FORWARDED] = takenBy.forwarded() ? 1 : 0;
        return this;
    }

    /** As an object of its own. */
    public final Notice notice() {
        var bid = new Bid(
                shard(),
                campaign,
                generation(),
                day(),
                lease(),
                thread(),
                number(),
                stampMillis(),
                reservedNanoUsd,
                quantityMillionths(),
                bidTimeMillis(),
                exchange(),
                creative.toString(),
                requestId.toString(),
                impId.toString(),
                epoch(),
                source(),
                numbers[USER],
                ForeignBid.of((int) numbers[CURRENCY], numbers[FOREIGN_COST]),
                otherUsers(),
                numbers[FEES]);
        return new Notice(
                kind(),
                bid,
                costNanoUsd,
                timeMillis(),
                new TakenBy(taker(), takenStampMillis(), isForwarded()),
                numbers[BILLED],
                numbers[STATED],
                price());
    }

    private List<Long> otherUsers() {
        return numbers[OTHER_USERS] == 0
                ? List.of()
                : Arrays.stream(numbers, OTHER_USERS, OTHER_USERS + MOST_OTHER_USERS)
                        .filter(user -> user != 0)
                        .boxed()
                        .toList();
    }

    /** The oldest format whose readers drop none of it. */
    public final int leastFormat() {
        if (numbers[FEES] != 0) {
            return Format.REVISED;
        }
        if (isEvent()) {
            return Format.EVENTS;
        }
        if ((numbers[STATED_CPM] | numbers[STATED_RATE]) != 0) {
            return Format.STATED_PRICES;
        }
        if (numbers[STATED] != 0) {
            return Format.STATED_MULTIPLIERS;
        }
        if (numbers[OTHER_USERS] != 0) {
            return Format.OTHER_USERS;
        }
        long added = 0;
        for (int field = RESTART + 1; field < NUMBERS; field++) {
            added |= numbers[field];
        }
        return added == 0 ? Format.RECORDS : Format.ADDED_NUMBERS;
    }

    public final Notice.Kind kind() {
        return KINDS[(int) numbers[KIND]];
    }

    public final boolean isLoss() {
        return numbers[KIND] == Notice.Kind.FINAL_LOSS.ordinal();
    }

    /** Whether it is a click, a conversion or an addition, none of which moves money. */
    public final boolean isEvent() {
        return numbers[KIND] >= Notice.Kind.CLICK.ordinal();
    }

    /** All other notices go behind these, and may be shed. */
    public final boolean isWin() {
        return !isLoss() && !isEvent();
    }

    public final int shard() {
        return (int) numbers[SHARD];
    }

    public final int generation() {
        return (int) numbers[GENERATION];
    }

    public final int day() {
        return (int) numbers[DAY];
    }

    public final int thread() {
        return (int) numbers[THREAD];
    }

    public final int source() {
        return (int) numbers[SOURCE];
    }

    public final int campaign() {
        return campaign;
    }

    public final long lease() {
        return numbers[LEASE];
    }

    /** See {@link Bid#brokerLease}. */
    public final long brokerLease() {
        return Terms.brokerLease(lease());
    }

    public final long number() {
        return numbers[NUMBER];
    }

    public final long stampMillis() {
        return numbers[STAMP];
    }

    /** About when the bid was made. Its own stamp is later if it has a long billing window. */
    public final long permitStampMillis() {
        return Windows.permitStampMillis(generation(), stampMillis());
    }

    public final long quantityMillionths() {
        return numbers[QUANTITY];
    }

    public final long epoch() {
        return numbers[EPOCH];
    }

    public final long timeMillis() {
        return numbers[NOTICE_TIME];
    }

    public final long taker() {
        return numbers[TAKER];
    }

    public final long takenStampMillis() {
        return numbers[TAKEN_STAMP];
    }

    public final long bidTimeMillis() {
        return numbers[BID_TIME] + (isLoss() ? 0 : stampMillis());
    }

    public final long reservedNanoUsd() {
        return reservedNanoUsd;
    }

    public final long costNanoUsd() {
        return costNanoUsd;
    }

    public final boolean isForwarded() {
        return numbers[FORWARDED] == 1;
    }

    public final TextRange exchangeText() {
        return exchange;
    }

    public final TextRange creativeText() {
        return creative;
    }

    public final TextRange requestIdText() {
        return requestId;
    }

    public final TextRange impIdText() {
        return impId;
    }

    /** One of the last few comes back as the same object. */
    public final String exchange() {
        for (int i = 0; i < exchangeNames.size(); i++) {
            byte[] spelling = exchangeSpellings.get(i);
            if (exchange.is(spelling, 0, spelling.length)) {
                return exchangeNames.get(i);
            }
        }
        if (exchangeNames.size() == MOST_EXCHANGES) {
            exchangeNames.clear();
            exchangeSpellings.clear();
        }
        exchangeSpellings.add(Arrays.copyOfRange(exchange.bytes, exchange.from, exchange.to));
        exchangeNames.add(exchange.toString());
        return exchangeNames.getLast();
    }

    final int textBytes() {
        return exchange.length() + creative.length() + requestId.length() + impId.length();
    }

    final long usualCostNanoUsd() {
        return isLoss() ? 0 : mediaNanoUsd();
    }
}
