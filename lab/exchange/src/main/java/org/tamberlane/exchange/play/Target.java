package org.tamberlane.exchange.play;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.net.Pool;
import org.tamberlane.exchange.net.Sockets;
import org.tamberlane.exchange.net.TlsClient;
import org.tamberlane.exchange.record.Bidder;

/**
 * A bidder's address, whom to trust there if it speaks HTTPS, and its bid path for each exchange. One without bid paths gets only notices.
 *
 * <p>Requests of the exchange whose losses are final go to the path named {@value #FINAL_LOSSES}, all others to the
 * path named {@value #DEFAULT} or else the first. A target with one path gets all requests there.
 */
public record Target(
        Bidder bidder, InetSocketAddress address, @Nullable TlsClient tls, Map<String, String> bidPaths) {
    public static final String DEFAULT = "default";
    public static final String FINAL_LOSSES = "final-losses";

    public static List<Target> of(ClusterFile cluster) {
        TlsClient tls = cluster.caFile() == null ? null : new TlsClient(Path.of(cluster.caFile()));
        return cluster.withRole("bidder").stream()
                .map(node ->
                        of(new Bidder(node.name(), node.region()), Objects.requireNonNull(node.bidUrls()), () -> tls))
                .toList();
    }

    public static Target of(Bidder bidder, Map<String, String> bidUrls, Supplier<@Nullable TlsClient> tls) {
        var paths = new TreeMap<String, String>();
        bidUrls.forEach((exchange, text) -> {
            URI url = url(text);
            paths.put(exchange, url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()));
        });
        String any = bidUrls.values().iterator().next();
        return new Target(bidder, address(any), isHttps(url(any)) ? tls.get() : null, paths);
    }

    public Target forNoticesOnly() {
        return new Target(bidder, address, tls, Map.of());
    }

    /** The same bidder, as played by a server on another address. */
    public Target at(InetSocketAddress other) {
        return new Target(bidder, other, tls, bidPaths);
    }

    Pool pool(Sockets sockets, Pool.Limits limits) {
        return new Pool(sockets, address, tls, limits);
    }

    public static InetSocketAddress address(String text) {
        URI url = url(text);
        var address =
                new InetSocketAddress(url.getHost(), url.getPort() >= 0 ? url.getPort() : isHttps(url) ? 443 : 80);
        if (address.isUnresolved()) {
            throw new UserError("unknown host " + url.getHost());
        }
        return address;
    }

    /** Leaves out the paths, which hold keys. */
    @Override
    public String toString() {
        return bidder.name();
    }

    String exchangeFor(boolean finalLosses) {
        if (finalLosses && bidPaths.containsKey(FINAL_LOSSES)) {
            return FINAL_LOSSES;
        }
        return bidPaths.containsKey(DEFAULT)
                ? DEFAULT
                : bidPaths.keySet().iterator().next();
    }

    private static boolean isHttps(URI url) {
        return "https".equals(url.getScheme());
    }

    private static URI url(String text) {
        try {
            URI url = new URI(text);
            if ((isHttps(url) || "http".equals(url.getScheme())) && url.getHost() != null) {
                return url;
            }
        } catch (URISyntaxException _) {
            // Reported below, without the text, which may hold a key.
        }
        throw new UserError("a bidder's URL must look like http://host:port/path or https://host:port/path");
    }
}
