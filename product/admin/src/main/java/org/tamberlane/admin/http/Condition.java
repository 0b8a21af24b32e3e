package org.tamberlane.admin.http;

import java.util.List;
import java.util.Optional;
import org.tamberlane.admin.shard.Position;

/**
 * What a caller can ask of a write by a header. The {@link Router} refuses one that its route would pass over. No key is refused:
 * the last release's commands send one with the ledger's own calls too.
 */
public enum Condition {
    VERSION("If-Match", "If-None-Match"),

    FENCE(Position.FENCE_HEADER);

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> headers;

    Condition(String... headers) {
        this.headers = List.of(headers);
    }

    /** The header by which the call asks for it, if it does. */
    Optional<String> headerIn(Call call) {
        return headers.stream().filter(name -> call.header(name).isPresent()).findFirst();
    }
}
