package org.tamberlane.admin.http;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;

/** Tells a client where else to try, and lets a console that one ledger node served call the others, and nothing else. */
public record OtherNodes(Supplier<FleetConfig> fleet) {
    public static final String HEADER = "Admin-Nodes";

    /** Sets an answer's headers. Returns true if the request was a browser's preflight, which is then answered. */
    public boolean prepare(HttpExchange exchange) throws IOException {
        FleetConfig now = fleet.get();
        String scheme = now.adminHttps() == null ? "http://" : "https://";
        List<String> origins = now.ledgers().stream()
                .map(ledger -> scheme + new Address(ledger.host(), ledger.httpPort()))
                .toList();
        String listed = String.join(" ", origins);
        Headers answer = exchange.getResponseHeaders();
        answer.set(HEADER, listed);
        answer.set(
                "Content-Security-Policy",
                "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self' "
                        + listed);
        String origin = exchange.getRequestHeaders().getFirst("Origin");
        if (origin == null || !origins.contains(origin)) {
            return false;
        }
        answer.set("Access-Control-Allow-Origin", origin);
        answer.set("Access-Control-Expose-Headers", HEADER);
        if (!exchange.getRequestMethod().equals("OPTIONS")) {
            return false;
        }
        answer.set("Access-Control-Allow-Methods", "GET, PUT, PATCH");
        answer.set("Access-Control-Allow-Headers", "Authorization, " + EditKeys.HEADER);
        answer.set("Access-Control-Max-Age", "600");
        exchange.sendResponseHeaders(204, -1);
        exchange.close();
        return true;
    }
}
