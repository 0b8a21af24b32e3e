package org.tamberlane.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.admin.campaigns.BulkRoutes;
import org.tamberlane.admin.campaigns.CampaignRoutes;
import org.tamberlane.admin.finance.BudgetChangeRoutes;
import org.tamberlane.admin.finance.SpendRoutes;
import org.tamberlane.admin.finance.WinRoutes;
import org.tamberlane.admin.fleet.BiddingRoutes;
import org.tamberlane.admin.http.Route;
import org.tamberlane.admin.http.Router;
import org.tamberlane.node.config.FleetConfig;

/** The admin API, which every ledger node serves. It blocks, so its server needs a thread for each request. */
public final class AdminApi implements HttpHandler {
    private final List<Route> routes;
    private final Router router;

    /** {@code fleet} gives the configuration now in force, so that tokens can change without a restart. */
    public AdminApi(List<? extends Shard> shardsInOrder, Supplier<FleetConfig> fleet) {
        var shards = new Shards(List.copyOf(shardsInOrder));
        routes = Stream.of(
                        new CampaignRoutes(shards).routes(),
                        new BulkRoutes(shards).routes(),
                        new SpendRoutes(shards, InstantSource.system()).routes(),
                        new WinRoutes(shards).routes(),
                        new BudgetChangeRoutes(shards).routes(),
                        new BiddingRoutes(shards, fleet).routes(),
                        List.of(Route.resource("/v1/openapi.yaml", "application/yaml", AdminApi.class, "openapi.yaml")))
                .flatMap(List::stream)
                .toList();
        router = new Router(routes, () -> fleet.get().adminTokens());
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        router.handle(exchange);
    }

    List<Route> routes() {
        return routes;
    }
}
