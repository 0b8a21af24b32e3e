package org.tamberlane.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Role;
import picocli.CommandLine.Option;

/**
 * The shape of a new local cluster. Bidders and brokers are counted for each region, ledger nodes for the whole.
 *
 * @param exchanges a file of exchanges to add to the two built-in ones
 * @param statesGdpr whether the built-in exchanges have {@code states_gdpr} set
 * @param https whether the bidders speak HTTPS
 * @param servers another build, whose nodes run in place of this one's
 * @param profileStores the address of each of the first regions' Valkey or Redis
 * @param javaOptions further JVM options, separated by spaces
 */
public record ClusterSpec(
        int regions,
        int bidders,
        int brokers,
        int ledgers,
        int shards,
        int bidderThreads,
        RoundTrip rtt,
        Duration winWindow,
        Duration horizon,
        @Nullable Path exchanges,
        boolean statesGdpr,
        boolean https,
        boolean auctionLog,
        @Nullable Path servers,
        boolean profiles,
        List<String> profileStores,
        Map<Role, String> javaOptions) {

    private static final List<String> REGION_NAMES =
            List.of("us-east", "us-west", "eu-west", "ap-south", "sa-east", "ap-east", "eu-north", "af-south");

    public ClusterSpec {
        requireRange("--regions", regions, REGION_NAMES.size());
        requireRange("--bidders", bidders, 200);
        requireRange("--brokers", brokers, 8);
        requireRange("--ledgers", ledgers, 9);
        if (profileStores.size() > regions) {
            throw new UserError("--profile-store names more stores than there are regions");
        }
    }

    public static Builder builder() {
        return new Builder();
    }

    List<String> regionNames() {
        return REGION_NAMES.subList(0, regions);
    }

    private static void requireRange(String option, int value, int most) {
        if (value < 1 || value > most) {
            throw new UserError(option + " must be from 1 to " + most + ", not " + value);
        }
    }

    /** Also the options of {@code cluster up}, as a picocli mixin. */
    public static final class Builder {
        @Option(names = "--regions", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private int regions = 4;

        @Option(names = "--bidders", paramLabel = "N", description = "In each region. Default: ${DEFAULT-VALUE}.")
        private int bidders = 1;

        @Option(names = "--brokers", paramLabel = "N", description = "In each region. Default: ${DEFAULT-VALUE}.")
        private int brokers = 1;

        @Option(
                names = "--ledgers",
                paramLabel = "N",
                description = "In all. Default: 5, or 3 with fewer than four regions.")
        private @Nullable Integer ledgers;

        @Option(names = "--shards", paramLabel = "N", description = "Of the ledger. Default: ${DEFAULT-VALUE}.")
        private int shards = 1;

        @Option(
                names = "--bidder-threads",
                paramLabel = "N",
                description = "In each bidder. Default here: ${DEFAULT-VALUE}.")
        private int bidderThreads = Runtime.getRuntime().availableProcessors() > 8 ? 2 : 1;

        @Option(
                names = "--rtt",
                paramLabel = "MS",
                description = "Round trips between regions, or 0. Default: ${DEFAULT-VALUE}.")
        private String rtt = "70-150";

        @Option(
                names = "--win-window",
                paramLabel = "DURATION",
                description = "How long a bid awaits its win. Default: 300s.")
        private Duration winWindow = Duration.ofMinutes(5);

        @Option(
                names = "--horizon",
                paramLabel = "DURATION",
                description = "How long a late notice is still taken. Default: 1h.")
        private Duration horizon = Duration.ofHours(1);

        @Option(
                names = "--exchanges",
                paramLabel = "FILE",
                description = "More exchanges: a YAML or JSON list, as under 'exchanges' in a fleet file.")
        private @Nullable Path exchanges;

        @Option(
                names = "--states-gdpr",
                description = "Sets states_gdpr on the built-in exchanges, as the load generator's requests need.")
        private boolean statesGdpr;

        @Option(
                names = "--https",
                description = "Bidders speak HTTPS, with a certificate from the cluster's own authority.")
        private boolean https;

        @Option(names = "--auction-log", description = "Bidders log every bid, no-bid, notice and click.")
        private boolean auctionLog;

        @Option(
                names = "--servers",
                paramLabel = "DIR",
                description = "Runs the nodes of another checkout or unpacked release.")
        private @Nullable Path servers;

        @Option(
                names = "--profiles",
                description = "Starts a profiles node in each region, for frequency caps and audiences.")
        private boolean profiles;

        @Option(
                names = "--profile-store",
                paramLabel = "HOST:PORT",
                split = ",",
                description = "A running Valkey or Redis for each region in turn. It implies --profiles.")
        private List<String> profileStores = new ArrayList<>();

        private final Map<Role, String> javaOptions = new EnumMap<>(Role.class);

        public Builder regions(int regions) {
            this.regions = regions;
            return this;
        }

        public Builder bidders(int bidders) {
            this.bidders = bidders;
            return this;
        }

        public Builder brokers(int brokers) {
            this.brokers = brokers;
            return this;
        }

        public Builder ledgers(int ledgers) {
            this.ledgers = ledgers;
            return this;
        }

        public Builder shards(int shards) {
            this.shards = shards;
            return this;
        }

        public Builder bidderThreads(int bidderThreads) {
            this.bidderThreads = bidderThreads;
            return this;
        }

        public Builder rtt(String rtt) {
            this.rtt = rtt;
            return this;
        }

        public Builder winWindow(Duration winWindow) {
            this.winWindow = winWindow;
            return this;
        }

        public Builder horizon(Duration horizon) {
            this.horizon = horizon;
            return this;
        }

        public Builder exchanges(Path exchanges) {
            this.exchanges = exchanges;
            return this;
        }

        public Builder statesGdpr() {
            statesGdpr = true;
            return this;
        }

        public Builder auctionLog() {
            auctionLog = true;
            return this;
        }

        public Builder https(boolean https) {
            this.https = https;
            return this;
        }

        public Builder servers(@Nullable Path servers) {
            this.servers = servers;
            return this;
        }

        public Builder profiles(List<String> stores) {
            profiles = true;
            profileStores = stores;
            return this;
        }

        public Builder javaOptions(Role role, String options) {
            javaOptions.put(role, options);
            return this;
        }

        public ClusterSpec build() {
            return new ClusterSpec(
                    regions,
                    bidders,
                    brokers,
                    Objects.requireNonNullElse(ledgers, regions >= 4 ? 5 : 3),
                    shards,
                    bidderThreads,
                    RoundTrip.parse(rtt),
                    winWindow,
                    horizon,
                    exchanges,
                    statesGdpr,
                    https,
                    auctionLog,
                    servers,
                    profiles || !profileStores.isEmpty(),
                    List.copyOf(profileStores),
                    Map.copyOf(javaOptions));
        }
    }
}
