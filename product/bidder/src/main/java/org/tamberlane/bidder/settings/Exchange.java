package org.tamberlane.bidder.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.tamberlane.auction.key.OwnCodes;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.auction.notice.PriceFormat;
import org.tamberlane.auction.notice.PriceUnit;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.command.UserError;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.http.framing.Request;
import org.tamberlane.node.config.BillingConfig;
import org.tamberlane.node.config.ExchangeConfig;

/** One exchange's settings, in the form that serving it needs. */
public final class Exchange {
    private static final String BEARER = "bearer ";
    private static final long NEEDED_NANOS = 50_000_000;
    private static final long STALL_MARGIN_NANOS = 20_000_000;
    private static final int LEAST_MARGIN_PARTS = 10;

    private final ExchangeSettings auction;
    private final long allowanceNanos;
    private final boolean expectsNotices;
    private final BillingConfig billing;
    private final String keyHeader;
    private final List<byte[]> keys;

    public Exchange(
            ExchangeSettings auction,
            long allowanceNanos,
            String keyHeader,
            List<String> keys,
            boolean expectsNotices) {
        this(auction, allowanceNanos, keyHeader, keys, expectsNotices, BillingConfig.DEFAULT);
    }

    public Exchange(
            ExchangeSettings auction,
            long allowanceNanos,
            String keyHeader,
            List<String> keys,
            boolean expectsNotices,
            BillingConfig billing) {
        this.billing = billing;
        this.expectsNotices = expectsNotices;
        this.auction = auction;
        this.allowanceNanos = allowanceNanos;
        this.keyHeader = keyHeader.toLowerCase(Locale.ROOT);
        this.keys = keys.stream().map(key -> key.getBytes(UTF_8)).toList();
    }

    static Exchange of(ExchangeConfig config, int tcfVendorId) {
        try {
            List<PriceCipher> pairs = config.priceEncryption().stream()
                    .map(keys -> new PriceCipher(
                            keys.encryptionKey().text(), keys.integrityKey().text()))
                    .toList();
            PriceCipher cipher = pairs.isEmpty() ? null : PriceCipher.anyOf(pairs);
            var auction = new ExchangeSettings(
                    config.name(),
                    config.seat(),
                    config.bidExt(),
                    Math.toIntExact(config.defaultTmax().toMillis()),
                    config.finalLosses(),
                    new PriceFormat(
                            config.priceMacro(),
                            PriceUnit.valueOf(config.priceUnit().name()),
                            cipher,
                            config.verificationMacro()),
                    new PrivacyTerms(
                            tcfVendorId,
                            config.statesGdpr(),
                            config.users().eidSources(),
                            config.users().usesUserId() ? UserHasher.scopeOf(config.name()) : 0),
                    new OwnCodes(config.categoryMap()),
                    config.rules());
            return new Exchange(
                    auction,
                    config.networkAllowance().toNanos(),
                    config.keyHeader(),
                    config.keys().stream().map(key -> key.text()).toList(),
                    config.expectsNotices(),
                    config.billing());
        } catch (IllegalArgumentException e) {
            throw new UserError("exchange " + config.name() + ": " + e.getMessage(), e);
        }
    }

    public String name() {
        return auction.name();
    }

    public boolean expectsNotices() {
        return expectsNotices;
    }

    public BillingConfig billing() {
        return billing;
    }

    public ExchangeSettings auction() {
        return auction;
    }

    /**
     * The time from a request's arrival to the last moment at which its bid is sent. It always stops short of the
     * deadline, since a send takes time, and further where there is time to spare, since the processor may stall in it.
     */
    public long biddingTimeNanos(int tmaxMillis) {
        long limitNanos = tmaxMillis * 1_000_000L - allowanceNanos;
        long spareNanos = Math.max(limitNanos / LEAST_MARGIN_PARTS, limitNanos - NEEDED_NANOS);
        return limitNanos - Math.min(spareNanos, STALL_MARGIN_NANOS);
    }

    /**
     * The time that a connection takes beyond the allowance, as when a load balancer has sent it to another region. That is all
     * of a round trip that is longer than the allowance, which is then left for its jitter.
     */
    public long detourNanos(long roundTripNanos) {
        return roundTripNanos > allowanceNanos ? roundTripNanos : 0;
    }

    /** After so long in a queue, a request is nearly too old for a usual bid, and is not worth reading. */
    public long longestWaitNanos() {
        return biddingTimeNanos(auction.defaultTmaxMillis()) / 10 * 9;
    }

    /** Whether this, from a URL, is one of the exchange's keys. */
    public boolean isUrlKey(@Nullable String offered) {
        return isKey(offered) || (offered != null && isKey(percentDecoded(offered)));
    }

    /** Whether the request has one of the exchange's keys in its key header, or as a bearer token. */
    public boolean hasKeyHeader(Request request) {
        for (int i = 0; i < keys.size(); i++) {
            if (request.hasSecret(keyHeader, "", keys.get(i))
                    || request.hasSecret("authorization", BEARER, keys.get(i))) {
                return true;
            }
        }
        return false;
    }

    private boolean isKey(@Nullable String offered) {
        if (offered == null) {
            return false;
        }
        byte[] bytes = offered.getBytes(UTF_8);
        boolean found = false;
        for (byte[] key : keys) {
            found |= MessageDigest.isEqual(key, bytes);
        }
        return found;
    }

    private static @Nullable String percentDecoded(String text) {
        try {
            return URLDecoder.decode(text, UTF_8);
        } catch (IllegalArgumentException notPercentEncoded) {
            return null;
        }
    }
}
