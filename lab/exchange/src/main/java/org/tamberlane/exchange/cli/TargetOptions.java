package org.tamberlane.exchange.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.net.TlsClient;
import org.tamberlane.exchange.play.Target;
import org.tamberlane.exchange.record.Bidder;
import picocli.CommandLine.Option;

/** Bidders named by their URLs, in place of a local cluster's. */
final class TargetOptions {
    @Option(
            names = "--bid-url",
            paramLabel = "[REGION=]URL",
            description =
                    "A bidder's bid URL, in place of --dir; repeat it for each bidder and exchange. The last part of its path names the exchange.")
    private List<String> bidUrls = new ArrayList<>();

    @Option(
            names = "--notice-url",
            paramLabel = "[REGION=]URL",
            description = "A further bidder that gets only notices, such as one in another region.")
    private List<String> noticeUrls = new ArrayList<>();

    /** Empty if no bid URL was given. */
    List<Target> targets(@Nullable Path caFile) {
        if (bidUrls.isEmpty() && !noticeUrls.isEmpty()) {
            throw new UserError("--notice-url goes with --bid-url");
        }
        var urlsByBidder = new LinkedHashMap<Bidder, Map<String, String>>();
        for (String option : bidUrls) {
            String path = url(option).split("\\?", 2)[0];
            urlsByBidder
                    .computeIfAbsent(bidder(option), _ -> new LinkedHashMap<>())
                    .put(path.substring(path.lastIndexOf('/') + 1), url(option));
        }
        var targets = new LinkedHashMap<Bidder, Target>();
        urlsByBidder.forEach(
                (bidder, urls) -> targets.put(bidder, Target.of(bidder, urls, () -> new TlsClient(caFile))));
        for (String option : noticeUrls) {
            targets.putIfAbsent(
                    bidder(option),
                    Target.of(bidder(option), Map.of("", url(option)), () -> new TlsClient(caFile))
                            .forNoticesOnly());
        }
        return List.copyOf(targets.values());
    }

    private static Bidder bidder(String option) {
        InetSocketAddress address = Target.address(url(option));
        String region = hasRegion(option) ? option.substring(0, option.indexOf('=')) : "default";
        return new Bidder(address.getHostString() + ":" + address.getPort(), region);
    }

    private static String url(String option) {
        return hasRegion(option) ? option.substring(option.indexOf('=') + 1) : option;
    }

    private static boolean hasRegion(String option) {
        return option.matches("[\\w.-]+=.*");
    }
}
