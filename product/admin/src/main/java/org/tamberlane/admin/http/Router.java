package org.tamberlane.admin.http;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.admin.http.Problem.Status;
import org.tamberlane.admin.shard.Seen;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.node.config.AdminToken;
import org.tamberlane.node.port.ConnectionLimit.Reading;
import org.tamberlane.node.web.WebRequest;

/** Finds a request's route, checks its token, waits for room in its lane, and turns failures into problem documents. */
public final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    public static final String ROLE_HEADER = "Admin-Role";
    public static final String SCOPE_HEADER = "Admin-Scope";

    private static final String BEARER = "Bearer ";

    private final List<Route> routes;
    private final Supplier<List<AdminToken>> tokens;

    private final Admission admission;
    private final Supplier<Seen> seenOnArrival;
    private final Stalls stalls;

    public Router(
            List<Route> routes,
            Supplier<List<AdminToken>> tokens,
            Admission admission,
            Supplier<Seen> seenOnArrival,
            Stalls stalls) {
        this.stalls = stalls;

        this.seenOnArrival = seenOnArrival;
        this.admission = admission;
        this.routes = routes;
        this.tokens = tokens;
    }

    public void handle(WebRequest request) throws IOException {
        var client = new Client(request);
        Admission.Ticket ticket = admission.new Ticket(client);
        var reply = new Reply(request, client, ticket, seenOnArrival.get());
        try {
            try {
                dispatch(request, ticket, reply);
                reply.finish();
            } finally {
                reply.release();
            }
        } catch (RuntimeException e) {
            Problem problem = classify(request, e);
            if (reply.started()) {
                // The server then drops the connection with no last chunk, which is how a client knows.
                throw new IOException("the answer broke off: " + problem.detail(), e);
            }
            if (e instanceof CrowdedException crowded) {
                // So that a full port gives this connection's place to a newcomer, which may bring a cut.
                request.releaseConnection();
                crowded.awaitTurn();
            }
            reply.refuse(problem);
        }
    }

    private void dispatch(WebRequest request, Admission.Ticket ticket, Reply reply) throws IOException {
        List<String> path = Route.segments(Objects.toString(request.uri().getRawPath(), ""));
        List<Route> atPath =
                routes.stream().filter(route -> route.match(path) != null).toList();
        Route route = atPath.stream()
                .filter(candidate -> candidate.method().equals(request.method()))
                .findFirst()
                .orElseThrow(() -> noRoute(atPath, reply));
        AdminToken token = route.role() == null ? null : authorize(request, route.role(), ticket, reply);
        String actor = token == null ? "" : token.name();
        Advertisers advertisers = token == null ? Advertisers.ALL : new Advertisers(token.advertisers());
        if (advertisers.isLimited()) {
            reply.header(SCOPE_HEADER, "advertisers");
            if (!route.isScoped()) {
                throw new Problem(
                        Status.FORBIDDEN,
                        "the token '" + actor + "' is limited to some advertisers, and this call concerns them all");
            }
        }
        var query = Query.parse(request.uri().getRawQuery(), route.parameters());
        ConditionalWrite write =
                route.method().equals("GET") ? null : new ConditionalWrite(request, actor, reply.seen(), stalls);
        ticket.moveTo(route.lane(), 0);
        var call = new Call(
                request, actor, advertisers, Objects.requireNonNull(route.match(path)), query, reply, ticket, write);
        if (write != null) {
            requireHonoured(route, call);
        }
        route.handler().handle(call);
    }

    private static void requireHonoured(Route route, Call call) {
        for (Condition condition : Condition.values()) {
            if (!route.conditions().contains(condition)) {
                condition.refuseIn(call);
            }
        }
        // With no fence, only a sender who is still there shows that a write is not late.
        if (!route.conditions().contains(Condition.FENCE) && call.request().hasClientLeft()) {
            call.write().requireWaiting();
        }
    }

    private static Problem noRoute(List<Route> atPath, Reply reply) {
        if (atPath.isEmpty()) {
            return new Problem(Status.NOT_FOUND, "there is nothing at this path; /v1/openapi.yaml lists the calls");
        }
        String methods = atPath.stream().map(Route::method).collect(Collectors.joining(", "));
        reply.header("Allow", methods);
        return new Problem(Status.METHOD_NOT_ALLOWED, "this path takes " + methods);
    }

    private AdminToken authorize(WebRequest request, AdminToken.Role needed, Admission.Ticket ticket, Reply reply) {
        AdminToken token = tokenOf(request, tokens.get()).orElse(null);
        if (token == null) {
            reply.header("WWW-Authenticate", "Bearer");
            throw new Problem(
                    Status.UNAUTHORIZED,
                    bearerOf(request).isPresent()
                            ? "this is not one of the fleet's admin tokens"
                            : "send Authorization: Bearer TOKEN");
        }
        if (token.role().compareTo(needed) < 0) {
            throw new Problem(
                    Status.FORBIDDEN,
                    "the token '%s' has the %s role, and this call needs %s"
                            .formatted(token.name(), Json.name(token.role()), Json.name(needed)));
        }
        reply.header(ROLE_HEADER, Json.name(token.role()));
        boolean readOnly = token.role() == AdminToken.Role.READ;
        if (readOnly) {
            ticket.markReadOnly();
        }
        if (needed != AdminToken.Role.READ) {
            request.keepConnection();
        } else if (!request.keepConnectionFor(readOnly ? Reading.BY_READER : Reading.BY_EDITOR)) {
            throw new UnavailableException("this node is busy with other reads");
        }
        return token;
    }

    /** The one of these tokens that the request shows. */
    static Optional<AdminToken> tokenOf(WebRequest request, List<AdminToken> known) {
        return bearerOf(request)
                .flatMap(shown -> known.stream()
                        .filter(token -> token.secret().matches(shown))
                        .findFirst());
    }

    private static Optional<String> bearerOf(WebRequest request) {
        return request.header("Authorization")
                .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
                .map(header -> header.substring(BEARER.length()).strip());
    }

    private static Problem classify(WebRequest request, RuntimeException e) {
        try {
            return Problem.of(e);
        } catch (RuntimeException bug) {
            LOG.error(
                    "{} {} failed",
                    request.method(),
                    request.uri().getRawPath().replaceFirst("^/v1/users/.*", "/v1/users/{id}"),
                    bug);
            return new Problem(Status.INTERNAL_ERROR, "the call failed; this node's log has the cause");
        }
    }
}
