package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.escrow.token.Tokens.Purpose;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * Writes and reads the URLs of what moves no money, for one thread: {@code /click/TOKEN}, and {@code /report/TOKEN} for a loss
 * that is not final. A click's token has its page in place of the request's id, so any bidder can redirect it, and only there.
 */
public final class EventUrls {
    public static final String CLICK = "click";
    public static final String REPORT = "report";

    private final Tokens tokens;
    private final Token token = new Token();
    private final String reportStart;
    private final String clickStart;
    private final String escapedClickStart;

    EventUrls(Settings settings) {
        tokens = settings.newTokens();
        reportStart = settings.noticeUrl() + "/" + REPORT + "/";
        clickStart = settings.noticeUrl() + "/" + CLICK + "/";
        escapedClickStart = URLEncoder.encode(clickStart, UTF_8);
    }

    /** An exchange's macro becomes an address of its own, of which ours is a parameter. */
    public void writeClick(Token bid, Output<?> page, String exchangesMacro, Output<?> out) {
        trimmed(bid).requestIdText().set(page.bytes(), 0, page.length());
        out.raw(exchangesMacro)
                .raw(exchangesMacro.isEmpty() ? clickStart : escapedClickStart)
                .raw(tokens.sign(Purpose.CLICK, token));
    }

    void writeReport(Token bid, Output<?> out) {
        out.raw(reportStart).raw(tokens.sign(Purpose.REPORT, trimmed(bid)));
    }

    /** Null unless it is ours. Valid until the next call. */
    public @Nullable Token read(Target target) {
        try {
            return tokens.verify(
                    target.kind().equals(CLICK) ? Purpose.CLICK : Purpose.REPORT,
                    target.bytes(),
                    target.nameFrom(),
                    target.nameTo());
        } catch (NewerFormatException _) {
            return null;
        }
    }

    public static String pageOf(Token click) {
        return click.requestIdText().toString();
    }

    private Token trimmed(Token bid) {
        token.copy(bid);
        token.trimForLoss();
        return token;
    }
}
