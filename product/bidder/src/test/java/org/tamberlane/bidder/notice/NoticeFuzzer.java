package org.tamberlane.bidder.notice;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.List;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.campaign.Rates;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;

/** A Jazzer target: no URL throws, none but our own tokens settle anything, and no price gives a negative cost. */
public final class NoticeFuzzer {
    private static final NoticeUrls URLS = new NoticeUrls(Samples.SETTINGS);
    private static final List<Bid> BIDS = List.of(
            Samples.bid(1, "plain", 1_000_000),
            Samples.bid(2, "plain", 1_000_000_000_000L),
            Samples.bid(3, "encrypted", 1_000_000));
    private static final List<String> WIN_TOKENS =
            BIDS.stream().map(bid -> token(Tokens.Purpose.WIN, bid)).toList();
    private static final String LOSS_TOKEN = token(Tokens.Purpose.LOSS, BIDS.getFirst());

    private NoticeFuzzer() {}

    public static void fuzzerTestOneInput(byte[] input) {
        String text = new String(input, ISO_8859_1);
        check(text);
        check("/win/" + Base64.getUrlEncoder().withoutPadding().encodeToString(input));
        check("/loss/" + LOSS_TOKEN + "?reason=" + text);
        for (String token : WIN_TOKENS) {
            check("/win/" + token + "?price=" + text);
        }
        byte[] altered = WIN_TOKENS.getFirst().getBytes(ISO_8859_1);
        for (int i = 0; i + 1 < input.length; i += 2) {
            altered[Math.floorMod(input[i], altered.length)] = input[i + 1];
        }
        check("/win/" + new String(altered, ISO_8859_1));
    }

    private static void check(String url) {
        Target target = Target.parse(url);
        if (URLS.read(target, 0) == null) {
            Notice notice = URLS.notice().notice();
            boolean isLoss = notice.kind() == Notice.Kind.FINAL_LOSS;
            assertThat(isLoss ? List.of(LOSS_TOKEN) : WIN_TOKENS).contains(target.name());
            assertThat(notice.costNanoUsd()).isBetween(0L, Rates.LARGEST);
        }
    }

    private static String token(Tokens.Purpose purpose, Bid bid) {
        return new String(Samples.SETTINGS.newTokens().sign(purpose, Token.of(bid, 0)), ISO_8859_1);
    }
}
