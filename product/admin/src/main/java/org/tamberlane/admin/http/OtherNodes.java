package org.tamberlane.admin.http;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tamberlane.admin.shard.Position;
import org.tamberlane.node.config.Address;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.web.WebRequest;

/** Tells a client where else to try, and lets a console call every ledger node. A page elsewhere reads nothing without a token. */
public record OtherNodes(FleetConfig atStart, Supplier<FleetConfig> fleet) {
    public static final String HEADER = "Admin-Nodes";

    /** An ad may load anything, but has no origin, and only the console may frame it. */
    private static final String PREVIEW_POLICY = "sandbox allow-scripts; frame-ancestors 'self'";

    /** Sets an answer's headers. Returns true if the request was a browser's preflight, which is then answered. */
    public boolean prepare(WebRequest request) throws IOException {
        FleetConfig now = fleet.get();
        List<String> origins = origins(now);
        String listed = String.join(" ", origins);
        request.setAnswerHeader(HEADER, listed);
        request.setAnswerHeader(
                "Content-Security-Policy",
                request.path().equals("/console/preview.html")
                        ? PREVIEW_POLICY
                        : "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; connect-src 'self' "
                                + listed);
        String origin = request.header("Origin").orElse("");
        boolean preflight = request.method().equals("OPTIONS");
        if (origin.isEmpty()
                || !(preflight
                        || origins.contains(origin)
                        || Router.tokenOf(request, now.adminTokens()).isPresent())) {
            return false;
        }
        request.setAnswerHeader("Access-Control-Allow-Origin", origin);
        if (!preflight) {
            request.setAnswerHeader(
                    "Access-Control-Expose-Headers",
                    String.join(", ", HEADER, Router.ROLE_HEADER, Router.SCOPE_HEADER, Position.HEADER));
            return false;
        }
        request.setAnswerHeader("Access-Control-Allow-Methods", "GET, PUT, PATCH, DELETE");
        request.setAnswerHeader(
                "Access-Control-Allow-Headers",
                String.join(
                        ", ",
                        "Authorization",
                        "Content-Type",
                        "If-None-Match",
                        EditKeys.HEADER,
                        Position.FENCE_HEADER));
        request.setAnswerHeader("Access-Control-Max-Age", "600");
        request.answer(204, 0);
        return true;
    }

    /** A new port or scheme waits for its node's restart, so the old one is listed too. A host that was left is not. */
    private List<String> origins(FleetConfig now) {
        Stream<String> earlier = atStart.ledgers().stream()
                .filter(was -> now.ledgers().stream()
                        .anyMatch(
                                is -> is.name().equals(was.name()) && is.host().equals(was.host())))
                .map(ledger -> origin(atStart, ledger));
        return Stream.concat(earlier, now.ledgers().stream().map(ledger -> origin(now, ledger)))
                .distinct()
                .toList();
    }

    private static String origin(FleetConfig fleet, LedgerConfig ledger) {
        return (fleet.adminHttps() == null ? "http://" : "https://") + new Address(ledger.host(), ledger.httpPort());
    }
}
