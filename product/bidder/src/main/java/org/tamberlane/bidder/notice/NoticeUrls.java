package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.tamberlane.auction.Bid.BEYOND_ANY_BUDGET;
import static org.tamberlane.auction.Bid.costNanoUsd;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import java.util.regex.Pattern;
import org.tamberlane.auction.json.JsonOutput;
import org.tamberlane.auction.notice.LossReason;
import org.tamberlane.auction.notice.NoticeMultiplier;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.request.Imp;
import org.tamberlane.bidder.route.Target;
import org.tamberlane.bidder.settings.Exchange;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.escrow.token.Tokens.Purpose;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * Writes and reads notice URLs, for one thread: {@code /win/TOKEN?price=MACRO} and {@code /loss/TOKEN?reason=MACRO}.
 * A win of more or less than one impression adds {@code ;qty=MACRO}. They have no ampersand, so they stand unescaped in XML.
 */
public final class NoticeUrls {
    public static final String WIN = "win";
    public static final String LOSS = "loss";

    /** What a notice URL asks for. */
    public sealed interface Reading {
        record Settle(Notice notice) implements Reading {}

        enum Nothing implements Reading {
            NOT_OURS,
            /** Signed by one of our keys, in a format that only a later version can read. */
            TOO_NEW,
            /** An audit rendering, a test bid, or a loss notice that reports no loss. */
            NOT_BILLABLE
        }
    }

    private static final Pattern BEFORE_MULTIPLIER = Pattern.compile("(?i)(;|%3B)qty(=|%3D)");

    private static final byte[] PRICE = "?price=".getBytes(ISO_8859_1);
    private static final byte[] REASON = ("?reason=" + LossReason.MACRO).getBytes(ISO_8859_1);

    private final Settings settings;
    private final Tokens tokens;
    private final byte[] winStart;
    private final byte[] lossStart;

    public NoticeUrls(Settings settings) {
        this.settings = settings;
        tokens = settings.newTokens();
        winStart = (settings.noticeUrl() + "/" + WIN + "/").getBytes(ISO_8859_1);
        lossStart = (settings.noticeUrl() + "/" + LOSS + "/").getBytes(ISO_8859_1);
    }

    public void writeWin(Token token, String priceMacro, JsonOutput out) {
        out.raw(winStart).raw(tokens.sign(Purpose.WIN, token)).raw(PRICE).raw(priceMacro);
        if (token.quantityMillionths != Imp.ONE_IN_MILLIONTHS) {
            out.raw(";qty=" + NoticeMultiplier.MACRO);
        }
    }

    /** Trims the token. */
    public void writeLoss(Token token, JsonOutput out) {
        token.trimForLoss();
        out.raw(lossStart).raw(tokens.sign(Purpose.LOSS, token)).raw(REASON);
    }

    public Reading read(Target target, long wallMillis) {
        Purpose purpose = target.kind().equals(WIN) ? Purpose.WIN : Purpose.LOSS;
        byte[] text = target.name().getBytes(ISO_8859_1);
        Token verified;
        try {
            verified = tokens.verify(purpose, text, 0, text.length);
        } catch (NewerFormatException _) {
            return Reading.Nothing.TOO_NEW;
        }
        if (verified == null) {
            return Reading.Nothing.NOT_OURS;
        }
        Bid bid = verified.bid();
        if (bid.reservedNanoUsd() == 0) {
            return Reading.Nothing.NOT_BILLABLE;
        }
        if (purpose == Purpose.LOSS) {
            byte[] reason =
                    Objects.requireNonNullElse(target.parameter("reason"), "").getBytes(ISO_8859_1);
            return LossReason.meansLost(reason, 0, reason.length)
                    ? new Reading.Settle(new Notice(Notice.Kind.FINAL_LOSS, bid, 0, wallMillis))
                    : Reading.Nothing.NOT_BILLABLE;
        }
        return readWin(verified, Objects.requireNonNullElse(target.parameter("price"), ""), wallMillis);
    }

    private Reading readWin(Token token, String terms, long wallMillis) {
        Bid bid = token.bid();
        String[] priceAndMultiplier = BEFORE_MULTIPLIER.split(terms, 2);
        byte[] multiplier = (priceAndMultiplier.length > 1 ? priceAndMultiplier[1] : "").getBytes(ISO_8859_1);
        long stated = NoticeMultiplier.millionths(multiplier, 0, multiplier.length);
        long millionths = stated > 0 ? stated : bid.quantityMillionths();
        Notice.Kind priced = stated > 0 || bid.quantityMillionths() == Imp.ONE_IN_MILLIONTHS
                ? Notice.Kind.WIN
                : Notice.Kind.WIN_WITHOUT_MULTIPLIER;
        // An exchange that has left the fleet file takes its price unit with it.
        Exchange exchange = settings.exchangesByName().get(bid.exchange());
        byte[] price = priceAndMultiplier[0].getBytes(ISO_8859_1);
        long cpmNanoUsd = exchange == null
                ? PriceFormat.UNREADABLE
                : exchange.auction().price().read(price, 0, price.length);
        if (cpmNanoUsd == PriceFormat.AUDIT) {
            return Reading.Nothing.NOT_BILLABLE;
        }
        if (cpmNanoUsd < 0 || cpmNanoUsd < token.leastCpmNanoUsd) {
            return new Reading.Settle(
                    new Notice(Notice.Kind.UNPRICED_WIN, bid, costAtBidNanoUsd(millionths, bid), wallMillis));
        }
        // Zero may only stand in for a price that is not known yet, so a later notice can correct it.
        Notice.Kind kind = cpmNanoUsd == 0 ? Notice.Kind.WIN_WITHOUT_MULTIPLIER : priced;
        return new Reading.Settle(new Notice(kind, bid, costNanoUsd(cpmNanoUsd, millionths), wallMillis));
    }

    /** What the impressions won cost at the price bid. */
    private static long costAtBidNanoUsd(long millionths, Bid bid) {
        return BigDecimal.valueOf(bid.reservedNanoUsd())
                .multiply(BigDecimal.valueOf(millionths))
                .divide(BigDecimal.valueOf(bid.quantityMillionths()), 0, RoundingMode.CEILING)
                .min(BEYOND_ANY_BUDGET)
                .longValueExact();
    }
}
