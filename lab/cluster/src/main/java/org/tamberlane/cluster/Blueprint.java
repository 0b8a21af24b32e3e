package org.tamberlane.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.ClusterFile;
import org.tamberlane.command.Durations;
import org.tamberlane.command.Ports;
import org.tamberlane.node.config.AuctionLogConfig;
import org.tamberlane.node.config.ExchangeConfig;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Yaml;
import org.tamberlane.node.setup.Credentials;

/** Lays out a new cluster in a folder: its nodes and ports, fleet file, credentials and plan. */
final class Blueprint {
    static final String FLEET_FILE = "fleet.yaml";
    static final String HOST = "127.0.0.1";

    private static final int LEASE_SECONDS = 10;

    /** A node, and the port that its exchanges or other nodes dial. */
    private record Place(String name, Role role, int region, int httpPort, int servicePort, int raftPort) {}

    private final ClusterSpec spec;
    private final Ports ports = new Ports();
    private final List<Place> places = new ArrayList<>();

    private Blueprint(ClusterSpec spec) {
        this.spec = spec;
        for (int index = 0; index < spec.ledgers(); index++) {
            place(Role.LEDGER, index % spec.regions(), index / spec.regions() + 1);
        }
        for (Role role : List.of(Role.BROKER, Role.BIDDER)) {
            for (int region = 0; region < spec.regions(); region++) {
                for (int number = 1; number <= (role == Role.BROKER ? spec.brokers() : spec.bidders()); number++) {
                    place(role, region, number);
                }
            }
        }
        for (int region = 0; region < spec.regions() && spec.profiles(); region++) {
            place(Role.PROFILES, region, 1);
        }
    }

    /** Writes everything but {@code cluster.json}, whose content it returns. */
    static ClusterFile write(Path dir, ClusterSpec spec) throws IOException {
        Blueprint blueprint = new Blueprint(spec);
        Yaml.write(dir.resolve(FLEET_FILE), blueprint.fleet());
        Credentials.createMissing(FleetConfig.read(dir.resolve(FLEET_FILE)));
        Credentials.createForLoopback(
                FleetConfig.read(dir.resolve(FLEET_FILE)),
                dir.resolve(LocalHttps.CERT_FILE),
                dir.resolve(LocalHttps.KEY_FILE));
        blueprint.plan().write(dir);
        ClusterFile cluster = blueprint.clusterFile(FleetConfig.read(dir.resolve(FLEET_FILE)));
        var wiring = new Wiring(dir, blueprint.ports);
        wiring.links(cluster).stream().filter(link -> !link.isLookUp()).forEach(wiring::lay);
        wiring.save(() -> {});
        return cluster;
    }

    /** The options of {@code cluster up} that give this shape. */
    static Map<String, String> optionsOf(ClusterSpec spec) {
        return Map.ofEntries(
                entry("--regions", String.valueOf(spec.regions())),
                entry("--bidders", String.valueOf(spec.bidders())),
                entry("--brokers", String.valueOf(spec.brokers())),
                entry("--ledgers", String.valueOf(spec.ledgers())),
                entry("--shards", String.valueOf(spec.shards())),
                entry("--bidder-threads", String.valueOf(spec.bidderThreads())),
                entry("--rtt", spec.rtt().toString()),
                entry("--win-window", Durations.format(spec.winWindow())),
                entry("--horizon", Durations.format(spec.horizon())),
                entry("--exchanges", absolute(spec.exchanges())),
                entry(OtherBuild.OPTION, absolute(spec.servers())),
                entry("--profiles", spec.profiles() ? "true" : ""),
                entry("--profile-store", String.join(",", spec.profileStores())),
                entry("--auction-log", spec.auctionLog() ? "true" : ""),
                entry("--https", spec.https() ? "true" : ""),
                entry("--states-gdpr", spec.statesGdpr() ? "true" : ""));
    }

    private static String absolute(@Nullable Path path) {
        return path == null ? "" : path.toAbsolutePath().normalize().toString();
    }

    private void place(Role role, int region, int number) {
        String name = regionName(region) + "-" + role + "-" + number;
        Place place = new Place(name, role, region, ports.take(), ports.take(), role == Role.LEDGER ? ports.take() : 0);
        places.add(place);
    }

    private ObjectNode fleet() {
        ObjectNode fleet = JsonNodeFactory.instance
                .objectNode()
                .put("version", 1)
                .put("shards", spec.shards())
                .put("win_window", Durations.format(spec.winWindow()))
                .put("horizon", Durations.format(spec.horizon()))
                .put("data_dir", "data");
        fleet.putObject("tls")
                .put("ca_file", "secrets/ca.pem")
                .put("cert_file", "secrets/{role}.pem")
                .put("key_file", "secrets/{role}.key");
        fleet.putObject("signing")
                .put("sign_with", 1)
                .putArray("keys")
                .addObject()
                .put("id", 1)
                .put("file", "secrets/signing-1");
        fleet.putArray("admin_tokens")
                .addObject()
                .put("name", "admin")
                .put("role", "operate")
                .put("file", "secrets/admin-token");
        if (spec.auctionLog()) {
            fleet.putObject("auction_log").put("dir", "auction-log").put("no_bid_sample", 1);
        }
        fleet.putArray("exchanges").addAll(LocalExchanges.settings(spec.exchanges(), spec.statesGdpr()));
        if (spec.profiles()) {
            fleet.put("user_key_file", "secrets/user-key");
        }
        fleet.putObject("bidders").put("threads", spec.bidderThreads());
        for (Place place : places) {
            if (place.role() != Role.BIDDER) {
                ObjectNode node = fleet.withArray(place.role() == Role.PROFILES ? "profiles" : place.role() + "s")
                        .addObject()
                        .put("name", place.name())
                        .put("region", regionName(place.region()))
                        .put("host", HOST)
                        .put("http_port", place.httpPort())
                        .put("link_port", place.servicePort());
                if (place.role() == Role.LEDGER) {
                    node.put("raft_port", place.raftPort());
                }
            }
        }
        for (String region : spec.regionNames()) {
            Place firstBidder = places.stream()
                    .filter(place -> place.role() == Role.BIDDER
                            && regionName(place.region()).equals(region))
                    .findFirst()
                    .orElseThrow();
            ObjectNode settings = fleet.withArray("regions")
                    .addObject()
                    .put("name", region)
                    .put("notice_url", url(firstBidder.servicePort()));
            int index = spec.regionNames().indexOf(region);
            if (index < spec.profileStores().size()) {
                settings.put("profile_store", spec.profileStores().get(index));
            }
            settings.putObject("routes");
            settings.putObject("node_routes");
        }
        return fleet;
    }

    private Plan plan() {
        Map<String, Plan.Launch> launches = new LinkedHashMap<>();
        for (Place place : places) {
            List<String> arguments = place.role() == Role.BIDDER
                    ? List.of("--http-port=" + place.httpPort(), "--bid-port=" + place.servicePort())
                    : List.of();
            launches.put(
                    place.name(), new Plan.Launch(arguments, spec.javaOptions().getOrDefault(place.role(), "")));
        }
        return new Plan(Plan.VERSION, optionsOf(spec), launches, ports.take(), List.of());
    }

    private ClusterFile clusterFile(FleetConfig fleet) {
        AuctionLogConfig log = fleet.auctionLog();
        List<ClusterFile.Node> nodes = places.stream()
                .map(place -> new ClusterFile.Node(
                        place.name(),
                        place.role().toString(),
                        regionName(place.region()),
                        0,
                        fleet.dataDir().resolve(place.name()).toString(),
                        url(place.httpPort()),
                        place.role() == Role.LEDGER ? url(place.httpPort()) : null,
                        place.role() == Role.BIDDER ? bidUrls(fleet, place.servicePort()) : null,
                        place.role() == Role.BIDDER && log != null
                                ? log.folderOf(place.name()).toString()
                                : null))
                .toList();
        String token = fleet.adminTokens().getFirst().secret().text();
        return new ClusterFile(token, LEASE_SECONDS, spec.winWindow().toSeconds(), null, nodes);
    }

    private static Map<String, String> bidUrls(FleetConfig fleet, int port) {
        Map<String, String> urls = new LinkedHashMap<>();
        for (ExchangeConfig exchange : fleet.exchanges()) {
            String key = URLEncoder.encode(exchange.keys().getFirst().text(), UTF_8);
            urls.put(exchange.name(), url(port) + "/bid/" + exchange.name() + "?key=" + key);
        }
        return urls;
    }

    private String regionName(int region) {
        return spec.regionNames().get(region);
    }

    private static String url(int port) {
        return "http://" + HOST + ":" + port;
    }
}
