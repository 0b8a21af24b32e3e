package org.tamberlane.admin;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.admin.campaigns.BidderRoom;
import org.tamberlane.admin.campaigns.BulkGate;
import org.tamberlane.admin.campaigns.BulkRoutes;
import org.tamberlane.admin.campaigns.CampaignRoutes;
import org.tamberlane.admin.campaigns.CreativeRoutes;
import org.tamberlane.admin.campaigns.ModelRoutes;
import org.tamberlane.admin.console.ConsoleRoutes;
import org.tamberlane.admin.delivery.DeliveryRoutes;
import org.tamberlane.admin.delivery.Funnels;
import org.tamberlane.admin.delivery.SearchRoutes;
import org.tamberlane.admin.finance.ChangeRoutes;
import org.tamberlane.admin.finance.GroupSpend;
import org.tamberlane.admin.finance.RateRoutes;
import org.tamberlane.admin.finance.SpendRoutes;
import org.tamberlane.admin.finance.WinRoutes;
import org.tamberlane.admin.fleet.BiddingRoutes;
import org.tamberlane.admin.fleet.FleetBoard;
import org.tamberlane.admin.fleet.FleetView;
import org.tamberlane.admin.fleet.NodeRoutes;
import org.tamberlane.admin.fleet.Replicas;
import org.tamberlane.admin.fleet.StopSwitches;
import org.tamberlane.admin.groups.GroupRoutes;
import org.tamberlane.admin.groups.ShareKeeper;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.admin.http.Carriers;
import org.tamberlane.admin.http.OtherNodes;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Router;
import org.tamberlane.admin.http.Stalls;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.admin.users.StoreBoard;
import org.tamberlane.admin.users.UserRoutes;
import org.tamberlane.books.shares.ShareSurvey;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.job.Job;
import org.tamberlane.node.web.WebRequest;
import org.tamberlane.node.web.WebServer;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;

/** The admin API, which every ledger node serves. It blocks, so its server needs a thread for each request. */
public final class AdminApi implements WebServer.Handler {
    private final List<Route> routes;
    private final Router router;
    private final Admission admission;
    private final OtherNodes otherNodes;
    private final StoreBoard stores = new StoreBoard();
    private final FleetBoard board = new FleetBoard();
    private final Funnels funnels;
    private final Supplier<FleetConfig> fleet;
    private final Seen seen;

    final Stalls stalls;
    private final StopSwitches switches;
    private final ShareKeeper shares;
    private final Supplier<FleetView> view;
    private final List<ScheduledExecutorService> tickers = new CopyOnWriteArrayList<>();

    /** {@code fleet} gives the configuration now in force, so that tokens can change without a restart. */
    public AdminApi(List<? extends Shard> shardsInOrder, Supplier<FleetConfig> fleet, Replicas replicas) {
        this(shardsInOrder, fleet, replicas, new Admission(), System::nanoTime);
    }

    AdminApi(
            List<? extends Shard> shardsInOrder,
            Supplier<FleetConfig> fleet,
            Replicas replicas,
            Admission admission,
            LongSupplier nanoClock) {
        var shards = new Shards(List.copyOf(shardsInOrder));
        this.fleet = fleet;
        this.admission = admission;
        seen = new Seen(shards.all());

        stalls = new Stalls(nanoClock, seen::forCall);
        switches = new StopSwitches(shards);
        shares = new ShareKeeper(shards, replicas::leadsFirstShard);
        funnels = new Funnels(shards, InstantSource.system());
        view = () -> new FleetView(fleet.get(), replicas, board, stores);
        var gates = BulkGate.forEach(shards);
        var bidders = new BidderRoom(shards, board::liveBidders);
        routes = Stream.of(
                        new CampaignRoutes(shards, gates, bidders).routes(),
                        new BulkRoutes(shards, gates, bidders).routes(),
                        new CreativeRoutes(shards).routes(),
                        new GroupRoutes(GroupId.Kind.ADVERTISER, shards, shares).routes(),
                        new GroupRoutes(GroupId.Kind.ORDER, shards, shares).routes(),
                        new GroupSpend(GroupId.Kind.ADVERTISER, shards, shares::level).routes(),
                        new GroupSpend(GroupId.Kind.ORDER, shards, shares::level).routes(),
                        new RateRoutes(shards).routes(),
                        new ModelRoutes(shards, gates, bidders).routes(),
                        new SpendRoutes(shards).routes(),
                        new WinRoutes(shards).routes(),
                        new UserRoutes(shards, stores, fleet).routes(),
                        new ChangeRoutes(shards).routes(),
                        new BiddingRoutes(shards, switches, fleet).routes(),
                        new NodeRoutes(shards, board, view, replicas.leaders(), fleet).routes(),
                        new DeliveryRoutes(shards, funnels, board, view, fleet).routes(),
                        new SearchRoutes(shards).routes(),
                        ConsoleRoutes.routes(),
                        List.of(Route.resource("/v1/openapi.yaml", "application/yaml", AdminApi.class, "openapi.yaml")))
                .flatMap(List::stream)
                .toList();
        otherNodes = new OtherNodes(fleet.get(), fleet);
        router = new Router(routes, () -> fleet.get().adminTokens(), admission, seen::forCall, stalls);
    }

    @Override
    public void handle(WebRequest request) throws IOException {
        if (!otherNodes.prepare(request)) {
            router.handle(request);
            // So that a stall which follows hides no write that was just answered.
            stalls.tick();
        }
    }

    /** Serves more routes under the same tokens and headers, with limits of their own. */
    public WebServer.Handler serve(List<Route> more) {
        return new Router(more, () -> fleet.get().adminTokens(), new Admission(), seen::forCall, stalls)::handle;
    }

    public StoreBoard stores() {
        return stores;
    }

    /** Takes a broker's status, and never blocks. */
    public void hear(StatusFrame status) {
        status.nodes().forEach(board::hear);
        status.matches().forEach(funnels::hear);
    }

    /** The brokers and bidders that this node has heard in the last few seconds. */
    public List<NodeReport> liveNodes() {
        return board.liveNodes();
    }

    /** Starts digesting what is heard, watching for stalls, finishing half-made turns of the stop switch, and moving groups' shares. */
    public void start() {
        var carriers = new Carriers(admission);
        var _ = new Job("funnels", newTicker(), Duration.ofSeconds(1), this::tick).startLater();
        repeat("stalls", Stalls.TICK_MILLIS, () -> {
            stalls.tick();
            carriers.adjust();
        });
        repeat("stop-switches", StopSwitches.MEND_MILLIS, switches::mend);
        repeat("group-copies", ShareSurvey.EVERY_MILLIS, shares::copy);
        repeat("group-shares", ShareSurvey.EVERY_MILLIS, shares::divide);
    }

    private void repeat(String job, long pauseMillis, Runnable step) {
        new Job(job, newTicker(), Duration.ofMillis(pauseMillis), step).start();
    }

    /** Each job has a thread, so that waiting for the books never looks like a stall. A pool's would wake each other. */
    private ScheduledExecutorService newTicker() {
        tickers.add(Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("status").factory()));
        return tickers.getLast();
    }

    public void stop() {
        tickers.forEach(ScheduledExecutorService::shutdown);
    }

    void tick() {
        board.tick();
        List<String> unknown = view.get().unknownRegions();
        board.recordTraffic(unknown);
        funnels.tick(unknown.isEmpty());
    }

    List<Route> routes() {
        return routes;
    }
}
