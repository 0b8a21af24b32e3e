package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.notice.LossReason;
import org.tamberlane.auction.notice.NoticeMultiplier;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.campaign.Conversion;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.BidField;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.FeedbackTokens;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.escrow.token.Tokens.Purpose;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * Writes and reads notice URLs, for one thread: {@code /win/TOKEN?price=MACRO} and {@code /loss/TOKEN?reason=MACRO}.
 * A win of more or less than one impression adds {@code ;qty=MACRO}, and one at an exchange that marks its scanner's calls
 * {@code ;scan=MACRO}. An encrypted price adds its {@link SealedPriceKeys sealed keys}, a {@code ;seal=} for each pair. They have no ampersand, so they stand unescaped in XML.
 */
public final class NoticeUrls {
    public static final String WIN = "win";
    public static final String LOSS = "loss";

    private static final byte[] PRICE = "?price=".getBytes(ISO_8859_1);
    private static final byte[] REASON = ("?reason=" + LossReason.MACRO).getBytes(ISO_8859_1);

    /** Ends the last value, so that digits which a script appends to the URL are no part of it. No reader needs it. */
    private static final String END = ";end";

    private final Settings settings;
    private final boolean maySign;
    private final Tokens tokens;
    private final FeedbackTokens feedback;
    private final EventUrls events;
    private final SealedPriceKeys priceKeys;
    private final byte[] winStart;
    private final byte[] lossStart;

    public NoticeUrls(Settings settings) {
        this.settings = settings;
        maySign = settings.maySign();
        tokens = settings.newTokens();
        feedback = new FeedbackTokens(settings.signingSecretsById(), settings.signingKeyId());
        events = new EventUrls(settings, tokens);
        priceKeys = new SealedPriceKeys(settings);
        winStart = (settings.noticeUrl() + "/" + WIN + "/").getBytes(ISO_8859_1);
        lossStart = (settings.noticeUrl() + "/" + LOSS + "/").getBytes(ISO_8859_1);
    }

    public void writeWin(Token token, PriceFormat price, Output<?> out) {
        token.priceTerms = price.terms();
        byte[] signed = tokens.sign(Purpose.WIN, token);
        out.raw(winStart).raw(signed).raw(PRICE).raw(price.macro());
        if (token.quantityMillionths() != Imp.ONE_IN_MILLIONTHS) {
            out.raw(";qty=" + NoticeMultiplier.MACRO);
        }
        if (price.verificationMacro() != null) {
            out.raw(";scan=").raw(price.verificationMacro());
        }
        if (price.cipher() != null) {
            priceKeys.write(price.cipher(), signed, out);
        }
        out.raw(END);
    }

    /** For an exchange whose losses are final, reported or both. Trims the token. */
    public void writeLoss(Token token, ExchangeSettings exchange, Output<?> out) {
        if (exchange.finalLosses()) {
            writeLoss(token, out);
        } else {
            events.writeReport(token, out);
            out.raw(REASON);
        }
        if (exchange.rules().reportsLosses()) {
            out.raw(";min=${AUCTION_MIN_TO_WIN}");
        }
        out.raw(END);
    }

    public boolean maySign() {
        return maySign;
    }

    public EventUrls events() {
        return events;
    }

    /** Trims the token. */
    public void writeLoss(Token token, Output<?> out) {
        token.trimForLoss();
        out.raw(lossStart).raw(tokens.sign(Purpose.LOSS, token)).raw(REASON);
    }

    /** Null if the URL settles a bid, which {@link #notice} then has until the next call. Otherwise, why it does not. */
    public @Nullable NoticeOutcome read(Target target, long wallMillis) {
        Purpose purpose = target.kind().equals(WIN) ? Purpose.WIN : Purpose.LOSS;
        Token token;
        try {
            token = tokens.verify(purpose, target.bytes(), target.nameFrom(), target.nameTo());
        } catch (NewerFormatException _) {
            // One of our keys signed it, and a later version can read it.
            return NoticeOutcome.UNSAVED;
        }
        if (token == null) {
            boolean mayBeOurs = !settings.hasEveryKey()
                    || (tokens.lastNamedOtherKey() && !settings.pinsAreCurrent().getAsBoolean());
            return mayBeOurs ? NoticeOutcome.UNSAVED : NoticeOutcome.NOT_OURS;
        }
        int from = target.valueFrom(purpose == Purpose.WIN ? "price" : "reason");
        int to = target.valueTo(from);
        // A test bid reserves nothing.
        if (token.reservedNanoUsd() == 0
                || (purpose == Purpose.LOSS && !LossReason.meansLost(target.bytes(), from, to))) {
            return NoticeOutcome.NOT_BILLABLE;
        }
        if (purpose == Purpose.LOSS) {
            token.setFees(0).setOutcome(Notice.Kind.FINAL_LOSS, 0, token.bidTimeMillis(), wallMillis);
            return null;
        }
        return readWin(token, target, from, to, wallMillis);
    }

    /** For the losses that come in bid requests. */
    public FeedbackTokens feedback() {
        return feedback;
    }

    public NoticeFields notice() {
        return tokens.lastVerified();
    }

    private @Nullable NoticeOutcome readWin(Token token, Target target, int priceFrom, int priceTo, long wallMillis) {
        byte[] terms = target.bytes();
        int quantityFrom = target.attachedValueFrom("qty", priceTo);
        int quantityTo = target.valueTo(quantityFrom);
        long stated = NoticeMultiplier.millionths(terms, quantityFrom, quantityTo);
        long millionths = stated > 0 ? stated : token.quantityMillionths();
        PriceFormat price = priceFormatOf(token);
        long cpmNanoUsd = PriceFormat.UNREADABLE;
        if (price != null) {
            int scanFrom = target.attachedValueFrom("scan", quantityTo);
            cpmNanoUsd = price.read(terms, priceFrom, priceTo);
            if (cpmNanoUsd == PriceFormat.AUDIT || price.marksScan(terms, scanFrom, target.valueTo(scanFrom))) {
                return NoticeOutcome.NOT_BILLABLE;
            }
            if (cpmNanoUsd == PriceFormat.UNREADABLE && price.cipher() != null) {
                PriceCipher ofBid = priceKeys.open(target, target.valueTo(scanFrom));
                cpmNanoUsd = new PriceFormat(price.macro(), price.unit(), ofBid).read(terms, priceFrom, priceTo);
            }
        }
        if (stated == 0) {
            // It bills nothing, or stands in for a number that is not known yet, as a price of zero does.
            token.setOutcome(Notice.Kind.UNPRICED_WIN, 0, token.bidTimeMillis(), wallMillis)
                    .setStated(token.statesZero ? Notice.ZERO_MULTIPLIER : 0);
            return null;
        }
        if (cpmNanoUsd < 0) {
            long costNanoUsd = atBid(token.mediaNanoUsd(), millionths, token);
            token.setOutcome(Notice.Kind.UNPRICED_WIN, costNanoUsd, token.bidTimeMillis(), wallMillis)
                    .setBilled(atBid(token.get(BidField.FOREIGN_COST), millionths, token));
        } else {
            long billedNanos = Conversion.billNanos(cpmNanoUsd, millionths);
            boolean inDollars = token.get(BidField.FOREIGN_COST) == 0;
            long costNanoUsd = inDollars ? billedNanos : converted(cpmNanoUsd, millionths, token);
            token.setOutcome(kindOf(cpmNanoUsd, stated, token), costNanoUsd, token.bidTimeMillis(), wallMillis)
                    .setBilled(inDollars ? 0 : billedNanos);
            if (token.statesPrice && stated == NoticeMultiplier.UNSTATED) {
                token.setPrice(cpmNanoUsd, inDollars ? Rates.OF_DOLLAR : token.ratePicoUsd);
            }
        }
        token.setStated(statedForBooks(stated, token));
        return null;
    }

    private static Notice.Kind kindOf(long cpmNanoUsd, long statedMillionths, Token token) {
        // A price under the least is a deep discount or a wrong unit. Zero may stand in for one that is not known yet.
        if (cpmNanoUsd == 0 || cpmNanoUsd < token.leastCpmNanoUsd) {
            return Notice.Kind.UNPRICED_WIN;
        }
        boolean isFinal = statedMillionths > 0 || token.quantityMillionths() == Imp.ONE_IN_MILLIONTHS;
        return isFinal ? Notice.Kind.WIN : Notice.Kind.WIN_WITHOUT_MULTIPLIER;
    }

    /** Zero wherever the cost says all, which keeps the usual wins small. */
    private static long statedForBooks(long millionths, Token win) {
        if (win.kind() == Notice.Kind.WIN) {
            return millionths > 0 && millionths < win.quantityMillionths() ? millionths : 0;
        }
        if (millionths > 0) {
            return millionths;
        }
        boolean hasOwnBill = win.billedNanos() != 0
                && (win.billedNanos() != win.get(BidField.FOREIGN_COST) || win.costNanoUsd() != win.mediaNanoUsd());
        return hasOwnBill ? Notice.NO_MULTIPLIER : 0;
    }

    /** Null if neither the token nor the settings say. */
    private @Nullable PriceFormat priceFormatOf(Token token) {
        Exchange exchange = settings.exchangesByName().get(token.exchange());
        PriceFormat present = exchange == null ? null : exchange.auction().price();
        return token.priceTerms == 0
                ? present
                : Objects.requireNonNullElse(present, PriceFormat.STANDARD).under(token.priceTerms);
    }

    /** A token of 0.3.0-beta.2 has no rate, but only its bid in both currencies. */
    private static long converted(long cpmNanos, long millionths, Token token) {
        return token.ratePicoUsd != 0
                ? Conversion.costNanos(cpmNanos, millionths, token.ratePicoUsd)
                : Rates.scaleUp(
                        token.reservedNanoUsd(),
                        Conversion.billNanos(cpmNanos, millionths),
                        token.get(BidField.FOREIGN_COST));
    }

    /** One of the bid's amounts, for the impressions won. */
    private static long atBid(long amount, long millionths, Token token) {
        return millionths == token.quantityMillionths()
                ? amount
                : Rates.scaleUp(amount, millionths, token.quantityMillionths());
    }
}
