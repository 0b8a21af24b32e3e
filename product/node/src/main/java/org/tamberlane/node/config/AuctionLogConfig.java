package org.tamberlane.node.config;

import java.math.BigDecimal;
import java.nio.file.Path;

/**
 * The fleet file's {@code auction_log}.
 *
 * @param dir holds a folder for each bidder on the machine
 * @param maxBytes of each such folder
 */
public record AuctionLogConfig(Path dir, BigDecimal bidSample, BigDecimal noBidSample, long maxBytes) {
    private static final long LEAST_BYTES = 10_000;

    public Path folderOf(String bidder) {
        return dir.resolve(bidder);
    }

    static AuctionLogConfig read(Setting log) {
        log.allowing("dir", "bid_sample", "no_bid_sample", "max_bytes");
        long maxBytes = log.get("max_bytes")
                .or(10_000_000_000L, s -> Long.parseLong(s.matching("[1-9][0-9]{0,15}", "a number of bytes")));
        log.get("max_bytes").require(maxBytes >= LEAST_BYTES, "must be at least " + LEAST_BYTES);
        return new AuctionLogConfig(
                log.get("dir").file(),
                log.get("bid_sample").or(BigDecimal.ONE, AuctionLogConfig::share),
                log.get("no_bid_sample").or(new BigDecimal("0.01"), AuctionLogConfig::share),
                maxBytes);
    }

    private static BigDecimal share(Setting setting) {
        var share = new BigDecimal(setting.matching("[0-9](\\.[0-9]{1,9})?([eE]-[0-9])?", "a share from 0 to 1"));
        setting.require(share.compareTo(BigDecimal.ONE) <= 0, "must be a share from 0 to 1");
        return share;
    }
}
