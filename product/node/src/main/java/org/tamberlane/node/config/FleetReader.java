package org.tamberlane.node.config;

import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Value;

/** Turns the fleet file into a {@link FleetConfig}: its settings, their defaults and the rules between them. */
final class FleetReader {
    private static final String LOOPBACK = "127.0.0.1";
    private static final String DOMAIN_FORM = "\\.?[A-Za-z0-9-]{1,63}(\\.[A-Za-z0-9-]{1,63}){1,9}";
    private static final int LEAST_SIGNING_KEY_LENGTH = 32;
    private static final int LEAST_TOKEN_LENGTH = 16;

    private final Setting root;
    private final String listen;
    private final Path dataDir;
    private final Set<String> regionNames = new HashSet<>();
    private final Map<String, String> settingByClaim = new HashMap<>();

    private FleetReader(Setting root) {
        this.root = root;
        this.listen = root.get("listen").or(LOOPBACK, Setting::host);
        this.dataDir = root.get("data_dir").or(Path.of("/var/lib/tamberlane"), Setting::file);
    }

    static FleetConfig read(Path file) {
        Setting root = new Setting("", Yaml.read(file), file.toAbsolutePath().resolveSibling(""));
        root.allowing(
                "version",
                "shards",
                "win_window",
                "max_billing_window",
                "horizon",
                "win_retention",
                "listen",
                "data_dir",
                "tls",
                "admin_https",
                "bid_https",
                "regions",
                "ledgers",
                "brokers",
                "profiles",
                "user_key_file",
                "bidders",
                "exchanges",
                "auction_log",
                "tcf_vendor_id",
                "cookie_domain",
                "signing",
                "admin_tokens");
        Setting version = root.get("version");
        version.require(Yaml.inDigits(version.text()).equals("1"), "must be 1, not '" + version.text() + "'");
        return new FleetReader(root).fleet();
    }

    private FleetConfig fleet() {
        Duration winWindow = root.get("win_window").or(Duration.ofMinutes(5), s -> s.duration("1s", "6h"));
        root.get("win_window").require(winWindow.toMillisPart() == 0, "must be whole seconds");
        Duration horizon = root.get("horizon").or(Duration.ofHours(1), s -> s.duration("1s", "7d"));
        root.get("horizon").require(horizon.compareTo(winWindow) > 0, "must be longer than win_window");
        FleetConfig fleet = new FleetConfig(
                root.get("shards").or(1, s -> s.number(1, 64)),
                winWindow,
                horizon,
                root.get("win_retention").or(Duration.ofDays(35), s -> s.duration("1h", "3650d")),
                dataDir,
                tls(root.get("tls")),
                root.get("admin_https").optional(FleetReader::https),
                root.get("bid_https").optional(FleetReader::https),
                root.get("regions").list(this::region),
                root.get("ledgers").list(this::ledger),
                root.get("brokers").list(this::broker),
                root.get("profiles").or(List.of(), nodes -> nodes.list(this::profiles)),
                root.get("user_key_file").optional(file -> file.secret(LEAST_SIGNING_KEY_LENGTH)),
                bidders(root.get("bidders")),
                root.get("exchanges").list(this::exchange),
                root.get("auction_log").optional(AuctionLogConfig::read),
                root.get("tcf_vendor_id").or(0, s -> s.number(1, 65_535)),
                root.get("cookie_domain").optional(s -> s.matching(DOMAIN_FORM, "a domain such as ads.example")),
                signing(root.get("signing")),
                root.get("admin_tokens").list(this::adminToken));
        for (RegionConfig region : fleet.regions()) {
            root.get("brokers")
                    .require(!fleet.brokersIn(region.name()).isEmpty(), "has none in region " + region.name());
            root.get("profiles")
                    .require(
                            region.profileStore() == null
                                    || fleet.profilesIn(region.name()).isPresent(),
                            "has none to feed the profile_store of region " + region.name());
        }
        root.get("user_key_file")
                .require(fleet.profiles().isEmpty() || fleet.userKey() != null, "is required with profiles");
        requireOwnSecrets(fleet.adminTokens());
        return fleet;
    }

    /** A request is known only by its secret, so it would get the name and rights of the first. */
    private void requireOwnSecrets(List<AdminToken> tokens) {
        for (int at = 0; at < tokens.size(); at++) {
            AdminToken later = tokens.get(at);
            for (AdminToken earlier : tokens.subList(0, at)) {
                if (earlier.secret().holdsSameAs(later.secret())) {
                    throw root.get("admin_tokens")
                            .error("'%s' and '%s' hold the same secret; give each its own"
                                    .formatted(earlier.name(), later.name()));
                }
            }
        }
    }

    private static TlsFiles tls(Setting tls) {
        tls.allowing("ca_file", "cert_file", "key_file");
        return new TlsFiles(
                tls.get("ca_file").file(),
                tls.get("cert_file").file(),
                tls.get("key_file").file());
    }

    private static HttpsFiles https(Setting https) {
        https.allowing("cert_file", "key_file");
        return new HttpsFiles(
                https.path(),
                https.get("cert_file").file(),
                https.get("key_file").file());
    }

    private RegionConfig region(Setting region) {
        region.allowing("name", "notice_url", "routes", "node_routes", "profile_store");
        String name = uniqueName("region", region);
        regionNames.add(name);
        String noticeUrl = region.get("notice_url")
                .matching(
                        "https?://[A-Za-z0-9._:\\[\\]-]+(/[A-Za-z0-9._~-]+)*/?", "an http or https URL with no query");
        Map<String, Map<Address, Address>> routesByNode = new HashMap<>();
        for (String node : region.get("node_routes").keys()) {
            routesByNode.put(node, routes(region.get("node_routes").get(node)));
        }
        StoreConfig store = region.get("profile_store").optional(StoreConfig::read);
        if (store != null) {
            store.addresses().forEach(address -> claim("address " + address, region.get("profile_store")));
        }
        return new RegionConfig(
                name, noticeUrl.replaceAll("/$", ""), routes(region.get("routes")), Map.copyOf(routesByNode), store);
    }

    private static Map<Address, Address> routes(Setting setting) {
        Map<Address, Address> routes = new HashMap<>();
        for (String target : setting.keys()) {
            Setting route = setting.get(target);
            routes.put(route.address(target), route.address(route.text()));
        }
        return Map.copyOf(routes);
    }

    private LedgerConfig ledger(Setting node) {
        node.allowing("name", "region", "host", "listen", "http_port", "link_port", "raft_port", "data_dir");
        return new LedgerConfig(
                uniqueName("node", node),
                regionOf(node),
                node.get("host").urlHost(),
                listenOf(node),
                portOf(node, "http_port", 9001),
                portOf(node, "link_port", 9201),
                portOf(node, "raft_port", 9301),
                dataDirOf(node));
    }

    private BrokerConfig broker(Setting node) {
        node.allowing("name", "region", "host", "listen", "http_port", "link_port", "data_dir");
        return new BrokerConfig(
                uniqueName("node", node),
                regionOf(node),
                node.get("host").host(),
                listenOf(node),
                portOf(node, "http_port", 9002),
                portOf(node, "link_port", 9202),
                dataDirOf(node));
    }

    private ProfilesConfig profiles(Setting node) {
        node.allowing("name", "region", "host", "listen", "http_port", "link_port", "data_dir");
        claim("store of region " + regionOf(node), node.get("region"));
        return new ProfilesConfig(
                uniqueName("node", node),
                regionOf(node),
                node.get("host").host(),
                listenOf(node),
                portOf(node, "http_port", 9004),
                portOf(node, "link_port", 9204),
                dataDirOf(node));
    }

    private BidderTemplate bidders(Setting bidders) {
        bidders.allowing(
                "listen",
                "http_port",
                "bid_port",
                "threads",
                "idle_timeout",
                "max_connection_age",
                "drain_notice",
                "kernel_guard");
        BidderTemplate template = new BidderTemplate(
                bidders.get("listen").or(listen, Setting::host),
                bidders.get("http_port").or(9003, Setting::port),
                bidders.get("bid_port").or(9103, Setting::port),
                bidders.get("threads").or(0, s -> s.number(1, 256)),
                bidders.get("idle_timeout").or(Duration.ofMinutes(3), s -> s.duration("1s", "1d")),
                bidders.get("max_connection_age").or(Duration.ofSeconds(45), s -> s.duration("1s", "1d")),
                bidders.get("max_connection_age").or(false, _ -> true),
                bidders.get("drain_notice").or(Duration.ofSeconds(5), s -> s.duration("0s", "10m")),
                bidders.get("kernel_guard").or(true, Setting::flag));
        bidders.get("bid_port").require(template.bidPort() != template.httpPort(), "must differ from http_port");
        return template;
    }

    private ExchangeConfig exchange(Setting exchange) {
        ExchangeConfig config = ExchangeReader.read(
                ExchangeProfiles.fill(exchange),
                root.get("max_billing_window"),
                !root.get("auction_log").isAbsent());
        uniqueName("exchange", exchange);
        return config;
    }

    private Signing signing(Setting signing) {
        signing.allowing("sign_with", "keys", "fingerprints_file");
        List<SigningKey> keys = signing.get("keys").list(key -> {
            int id = key.allowing("id", "file").get("id").number(0, 255);
            claim("key id " + id, key.get("id"));
            return new SigningKey(id, key.get("file").secret(LEAST_SIGNING_KEY_LENGTH));
        });
        int signWith = signing.get("sign_with").number(0, 255);
        signing.get("sign_with")
                .require(
                        keys.stream().anyMatch(key -> key.id() == signWith),
                        "no key in signing.keys has id " + signWith);
        Path beside = signing.folder().resolve("signing.fingerprints");
        return new Signing(
                signWith,
                keys,
                Fingerprints.read(signing.get("fingerprints_file").or(beside, Setting::file)));
    }

    private AdminToken adminToken(Setting token) {
        token.allowing("name", "role", "file", "advertisers");
        // One that is there but blank must not give the token everything.
        List<String> advertisers = token.keys().contains("advertisers")
                ? token.get("advertisers").list(FleetReader::advertiser)
                : List.of();
        claim("token file " + token.get("file").file(), token.get("file"));
        return new AdminToken(
                uniqueName("token", token),
                token.get("role").choice(AdminToken.Role.class),
                token.get("file").secret(LEAST_TOKEN_LENGTH),
                Set.copyOf(advertisers));
    }

    /** As a campaign stores the name. */
    private static String advertiser(Setting name) {
        try {
            return new Value(TextNode.valueOf(name.text()), name.path()).line();
        } catch (InvalidFieldException e) {
            throw name.error(e.reason());
        }
    }

    private String regionOf(Setting node) {
        String region = node.get("region").text();
        node.get("region").require(regionNames.contains(region), "'" + region + "' is not listed under regions");
        return region;
    }

    private String listenOf(Setting node) {
        String host = node.get("host").host();
        String address = node.get("listen").or(listen, Setting::host);
        node.get("listen")
                .require(
                        isLoopback(host) || !isLoopback(address),
                        "is " + address + ", where no other machine can reach " + host
                                + "; set listen, here or for the whole fleet, to 0.0.0.0 or the node's own address");
        return address;
    }

    private static boolean isLoopback(String host) {
        return host.startsWith("127.") || host.equals("localhost") || host.equals("::1");
    }

    private int portOf(Setting node, String key, int fallback) {
        int port = node.get(key).or(fallback, Setting::port);
        claim("address " + new Address(node.get("host").host(), port), node.get(key));
        return port;
    }

    private Path dataDirOf(Setting node) {
        return node.get("data_dir").or(dataDir.resolve(node.get("name").name()), Setting::file);
    }

    private String uniqueName(String kind, Setting group) {
        String name = group.get("name").name();
        claim(kind + " name " + name, group.get("name"));
        return name;
    }

    private void claim(String thing, Setting claimant) {
        String earlier = settingByClaim.putIfAbsent(thing, claimant.path());
        claimant.require(earlier == null, "the " + thing + " is already taken by " + earlier);
    }
}
