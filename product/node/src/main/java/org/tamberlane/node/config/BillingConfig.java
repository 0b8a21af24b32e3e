package org.tamberlane.node.config;

import java.time.Duration;
import java.util.List;

/**
 * How late an exchange bills, and how it tells of losses meanwhile.
 *
 * @param secondsByFormat its {@code billing_window} for banner, video, audio and native ads
 * @param mostSeconds the fleet's {@code max_billing_window}
 * @param hasFeedback whether its requests report earlier bids' losses
 */
public record BillingConfig(List<Integer> secondsByFormat, int mostSeconds, boolean hasFeedback) {
    public static final BillingConfig DEFAULT = new BillingConfig(List.of(0, 0, 0, 0), 6 * 3_600, false);

    private static final List<String> FORMATS = List.of("banner", "video", "audio", "native");

    public int seconds(int format) {
        return secondsByFormat.get(format);
    }

    static BillingConfig read(Setting exchange, Setting maxWindow) {
        Setting window = exchange.get("billing_window");
        boolean byFormat = !window.isAbsent() && window.value().isObject();
        if (byFormat) {
            window.allowing(FORMATS.toArray(String[]::new));
        }
        return new BillingConfig(
                FORMATS.stream()
                        .map(format -> (byFormat ? window.get(format) : window).or(0, BillingConfig::wholeSeconds))
                        .toList(),
                maxWindow.or(DEFAULT.mostSeconds, BillingConfig::wholeSeconds),
                exchange.get("bid_feedback").or(false, Setting::flag));
    }

    private static int wholeSeconds(Setting window) {
        Duration length = window.duration("1s", "24h");
        window.require(length.toMillisPart() == 0, "must be whole seconds");
        return (int) length.toSeconds();
    }
}
