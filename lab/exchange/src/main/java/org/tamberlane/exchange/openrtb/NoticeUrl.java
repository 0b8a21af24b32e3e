package org.tamberlane.exchange.openrtb;

import java.math.BigDecimal;

/** Turns a bid's {@code burl} or {@code lurl} into the path and query to call, which any bidder takes. */
public final class NoticeUrl {
    static final String PRICE_MACRO = "${AUCTION_PRICE}";

    private static final String LOST_TO_HIGHER_BID = "102";

    private NoticeUrl() {}

    public static String win(String burl, long clearingNanoUsd) {
        return path(burl)
                .replace(PRICE_MACRO, BigDecimal.valueOf(clearingNanoUsd, 6).toPlainString());
    }

    public static String loss(String lurl) {
        return path(lurl).replace("${AUCTION_LOSS}", LOST_TO_HIGHER_BID).replace(PRICE_MACRO, "");
    }

    public static String path(String url) {
        return url.substring(Math.max(0, url.indexOf('/', url.indexOf("//") + 2)));
    }
}
