package org.tamberlane.node.config;

import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;

/**
 * The fleet file, checked and with its defaults filled in. Every node reads the same one.
 *
 * @param horizon how long after its bid, or after its long billing window, a notice is still taken
 * @param winRetention how long the win log keeps a win
 * @param adminHttps if present, ledger nodes serve HTTPS in place of HTTP
 * @param bidHttps if present, bidders serve HTTPS on their bid port
 * @param dataDir holds a folder for each node on the machine, under the node's name
 * @param userKey under which users' ids are hashed
 * @param tcfVendorId our id in the IAB's Global Vendor List, or 0
 * @param cookieDomain under which browsers keep their id, if not only for the host that they called
 */
public record FleetConfig(
        int shards,
        Duration winWindow,
        Duration horizon,
        Duration winRetention,
        Path dataDir,
        TlsFiles tls,
        @Nullable HttpsFiles adminHttps,
        @Nullable HttpsFiles bidHttps,
        List<RegionConfig> regions,
        List<LedgerConfig> ledgers,
        List<BrokerConfig> brokers,
        List<ProfilesConfig> profiles,
        @Nullable Secret userKey,
        BidderTemplate bidders,
        List<ExchangeConfig> exchanges,
        @Nullable AuctionLogConfig auctionLog,
        int tcfVendorId,
        @Nullable String cookieDomain,
        Signing signing,
        List<AdminToken> adminTokens) {

    public static final String NAME_FORM = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
    public static final String NAME_RULE = "up to 63 letters, digits, dots, dashes or underscores";

    /** Throws a {@link UserError} that names the setting at fault. */
    public static FleetConfig read(Path file) {
        return FleetReader.read(file);
    }

    public RegionConfig region(String name) {
        return regions.stream()
                .filter(region -> region.name().equals(name))
                .findFirst()
                .orElseThrow(() -> unknown(
                        "region", name, regions.stream().map(RegionConfig::name).toList()));
    }

    /** Whether this node's admin API would take tokens in clear from other machines. */
    public boolean exposesAdminTokens(LedgerConfig ledger) {
        InetAddress address = ledger.listenOn(ledger.httpPort()).resolve().getAddress();
        return adminHttps == null && (address == null || !address.isLoopbackAddress());
    }

    public static String plainAdminRefusal(LedgerConfig ledger) {
        return "admin_https: " + ledger.name() + " listens on " + ledger.listen()
                + ", where admin tokens would cross the network in clear. It starts only with admin_https set,"
                + " or with --admin-plain-http";
    }

    public LedgerConfig ledger(String name) {
        return named("ledger node", name, ledgers);
    }

    public BrokerConfig broker(String name) {
        return named("broker", name, brokers);
    }

    public ProfilesConfig profilesNode(String name) {
        return named("profiles node", name, profiles);
    }

    public Optional<ProfilesConfig> profilesIn(String region) {
        return profiles.stream().filter(node -> node.region().equals(region)).findFirst();
    }

    /** Those that this fleet has nodes in. */
    public List<Role> roles() {
        return Stream.of(Role.values())
                .filter(role -> role != Role.PROFILES || !profiles.isEmpty())
                .toList();
    }

    public List<BrokerConfig> brokersIn(String region) {
        return brokers.stream().filter(broker -> broker.region().equals(region)).toList();
    }

    /** The address that a node dials to reach {@code target}. */
    public Address route(NodeConfig from, Address target) {
        RegionConfig region = region(from.region());
        return region.routesByNode()
                .getOrDefault(from.name(), Map.of())
                .getOrDefault(target, region.routes().getOrDefault(target, target));
    }

    /** The secrets that a node in this role reads, apart from its TLS key. */
    public List<Secret> secretsOf(Role role) {
        List<Secret> secrets = new ArrayList<>();
        switch (role) {
            case LEDGER -> adminTokens.forEach(token -> secrets.add(token.secret()));
            case BROKER, PROFILES -> {}
            case BIDDER -> {
                signing.keys().forEach(key -> secrets.add(key.secret()));
                for (ExchangeConfig exchange : exchanges) {
                    secrets.addAll(exchange.keys());
                    for (ExchangeConfig.PriceEncryption encryption : exchange.priceEncryption()) {
                        secrets.addAll(List.of(encryption.encryptionKey(), encryption.integrityKey()));
                    }
                }
            }
        }
        if (userKey != null && (role == Role.LEDGER || role == Role.BIDDER)) {
            secrets.add(userKey);
        }
        return secrets;
    }

    /** Throws a {@link UserError} if a node in this role would hash users' ids under another key than the fleet's. */
    public void requireUserKey(Role role) {
        if (userKey != null && secretsOf(role).contains(userKey)) {
            signing.fingerprints().requireUserKey(userKey);
        }
    }

    private static <T extends NodeConfig> T named(String kind, String name, List<T> nodes) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        unknown(kind, name, nodes.stream().map(NodeConfig::name).toList()));
    }

    private static UserError unknown(String kind, String name, List<String> known) {
        return new UserError(
                "the fleet file has no " + kind + " named " + name + "; it has " + String.join(", ", known));
    }
}
