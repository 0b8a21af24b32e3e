package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.campaign.Macro;
import org.tamberlane.campaign.meaning.ClickDomains;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.token.ClickIds;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.escrow.token.Tokens.Purpose;
import org.tamberlane.escrow.wire.NewerFormatException;

/**
 * Writes and reads the URLs of what moves no money, for one thread: {@code /click/TOKEN}, {@code /report/TOKEN} for a loss that
 * is not final, {@code /conversion/ID} and {@code /played/ID}. A click's token has its page in place of the request's id, and
 * its {@link ClickDomains} in place of the imp's. So any bidder can redirect it, and only there.
 */
public final class EventUrls {
    public static final String CLICK = "click";
    public static final String REPORT = "report";
    public static final String CONVERSION = "conversion";
    public static final String PLAYED = "played";

    private static final String ESCAPED_JOINT = URLEncoder.encode(Destinations.JOINT, UTF_8);

    private final Settings settings;
    private final Tokens tokens;
    private final ClickIds clickIds;
    private final Token token = new Token();
    private final String reportStart;
    private final String playedStart;
    private final String clickStart;
    private final String escapedClickStart;
    private boolean lastMayBeOurs;

    /** It shares the notices' tokens, whose keys and buffers a bid's billing URL has just brought into the cache. */
    EventUrls(Settings settings, Tokens tokens) {
        this.settings = settings;
        this.tokens = tokens;
        clickIds = new ClickIds(
                settings.signingSecretsById(),
                settings.signingKeyId(),
                settings.exchangesByName().keySet());
        reportStart = settings.noticeUrl() + "/" + REPORT + "/";
        playedStart = settings.noticeUrl() + "/" + PLAYED + "/";
        clickStart = settings.noticeUrl() + "/" + CLICK + "/";
        escapedClickStart = URLEncoder.encode(clickStart, UTF_8);
    }

    // The next three take a token with only what a ShownBid needs.

    /** An exchange's macro becomes an address of its own, of which ours is a parameter. */
    public void writeClick(Token shown, Output<?> page, Output<?> domains, String exchangesMacro, Output<?> out) {
        shown.requestIdText().set(page.bytes(), 0, page.length());
        shown.impIdText().set(domains.bytes(), 0, domains.length());
        out.raw(exchangesMacro)
                .raw(exchangesMacro.isEmpty() ? clickStart : escapedClickStart)
                .raw(tokens.sign(Purpose.CLICK, shown));
    }

    public void writeClickId(Token shown, Output<?> out) {
        out.raw(clickIds.sign(ClickIds.Purpose.CONVERSION, shown));
    }

    public void writePlayed(Token shown, Output<?> out) {
        out.raw(playedStart).raw(clickIds.sign(ClickIds.Purpose.PLAYED, shown));
    }

    public static void writeClickJoint(String exchangesMacro, Output<?> out) {
        out.raw(exchangesMacro.isEmpty() ? Destinations.JOINT : ESCAPED_JOINT);
    }

    void writeReport(Token bid, Output<?> out) {
        token.copy(bid);
        token.trimForLoss();
        out.raw(reportStart).raw(tokens.sign(Purpose.REPORT, token));
    }

    /** For a click or a report. Null unless it is ours. Valid until the next call. */
    public @Nullable Token read(Target target) {
        try {
            Token verified = tokens.verify(
                    target.kind().equals(CLICK) ? Purpose.CLICK : Purpose.REPORT,
                    target.bytes(),
                    target.nameFrom(),
                    target.nameTo());
            lastMayBeOurs = verified == null && mayLackKey(tokens.lastNamedOtherKey());
            return verified;
        } catch (NewerFormatException _) {
            lastMayBeOurs = true;
            return null;
        }
    }

    /** For a conversion or a player's call. Null unless it is known to be ours. */
    public @Nullable ShownBid readId(Target target) {
        ClickIds.Purpose purpose =
                target.kind().equals(CONVERSION) ? ClickIds.Purpose.CONVERSION : ClickIds.Purpose.PLAYED;
        ShownBid verified = clickIds.verify(purpose, target.bytes(), target.nameFrom(), target.nameTo());
        lastMayBeOurs = verified == null && mayLackKey(clickIds.lastNamedOtherKey());
        return verified;
    }

    /** Whether another bidder may know what {@link #read} or {@link #readId} has just refused. */
    public boolean lastMayBeOurs() {
        return lastMayBeOurs;
    }

    private boolean mayLackKey(boolean namedOtherKey) {
        return !settings.hasEveryKey()
                || (namedOtherKey && !settings.pinsAreCurrent().getAsBoolean());
    }

    /** Where a click leads. The ids in its page are filled only now, which spares every bid a signature. */
    public String destinationOf(Token click, String target) {
        String appended = Destinations.within(click.impIdText(), target);
        if (appended != null) {
            return appended;
        }
        String page = click.requestIdText().toString();
        return !page.contains("${")
                ? page
                : page.replace(Macro.BID_ID.text(), ShownBid.of(click).id())
                        .replace(
                                Macro.CLICK_ID.text(),
                                new String(clickIds.sign(ClickIds.Purpose.CONVERSION, click), UTF_8));
    }
}
