package org.tamberlane.admin.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tamberlane.node.config.AdminToken.Role;

/**
 * One call of the API.
 *
 * @param path may have one {@code {id}} segment
 * @param role the least role that may call it, or null if it needs no token
 * @param parameters the query parameters that it takes; any other is refused
 * @param lane where its calls start
 * @param isScoped see {@link #scoped}
 * @param conditions those that its handler honours
 */
public record Route(
        String method,
        String path,
        @Nullable Role role,
        List<String> parameters,
        Lane lane,
        boolean isScoped,
        Set<Condition> conditions,
        Handler handler) {
    /** Every request is held against every route. */
    private static final Map<String, List<String>> SEGMENTS_BY_PATH = new ConcurrentHashMap<>();

    /** Answers a call, or throws a {@link Problem}. */
    @FunctionalInterface
    public interface Handler {
        void handle(Call call) throws IOException;
    }

    public Route(String method, String path, @Nullable Role role, List<String> parameters, Handler handler) {
        this(
                method,
                path,
                role,
                parameters,
                role != null && method.equals("GET") ? Lane.READ : Lane.NONE,
                false,
                Set.of(),
                handler);
    }

    public Route in(Lane other) {
        return new Route(method, path, role, parameters, other, isScoped, conditions, handler);
    }

    /** Says that the handler keeps to {@link Call#advertisers}. Any other route is refused to a token that is limited to some. */
    public Route scoped() {
        return new Route(method, path, role, parameters, lane, true, conditions, handler);
    }

    public Route honouring(Condition... only) {
        return new Route(method, path, role, parameters, lane, isScoped, Set.of(only), handler);
    }

    public static Route get(String path, Handler handler, String... parameters) {
        return new Route("GET", path, Role.READ, List.of(parameters), handler);
    }

    /** An edit, which honours every {@link Condition}. */
    public static Route write(String method, String path, Handler handler, String... parameters) {
        return new Route(method, path, Role.WRITE, List.of(parameters), handler).honouring(Condition.values());
    }

    /** Serves a file that lies beside {@code owner}, to anyone. */
    public static Route resource(String path, String contentType, Class<?> owner, String name) {
        try (InputStream file = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
            byte[] bytes = file.readAllBytes();
            return new Route("GET", path, null, List.of(), call -> call.reply().send(200, contentType, bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The value of the {@code {id}} segment, empty if this route has none; or null if the path is not this route's. */
    @Nullable
    String match(List<String> segments) {
        List<String> own = SEGMENTS_BY_PATH.computeIfAbsent(path, _ -> List.of(path.split("/", -1)));
        int at = own.indexOf("{id}");
        if (at < 0 || segments.size() < own.size()) {
            return own.equals(segments) ? "" : null;
        }
        // Only a user's id, which may be base64, can hold a slash that is not escaped.
        int end = at + 1 + (path.startsWith("/v1/users/") ? segments.size() - own.size() : 0);
        if (!own.subList(0, at).equals(segments.subList(0, at))
                || !own.subList(at + 1, own.size()).equals(segments.subList(end, segments.size()))) {
            return null;
        }
        String id = String.join("/", segments.subList(at, end));
        return id.isEmpty() ? null : id;
    }

    /** Each is decoded by itself, so that an escaped slash stays in its segment. */
    static List<String> segments(String rawPath) {
        return Stream.of(rawPath.split("/", -1))
                .map(raw -> URLDecoder.decode(raw.replace("+", "%2B"), StandardCharsets.UTF_8))
                .toList();
    }
}
