package org.tamberlane.admin.http;

import java.util.List;
import org.tamberlane.admin.shard.Position;

/**
 * What a caller can ask of a write by a header. The {@link Router} refuses one that its route would pass over.
 */
public enum Condition {
    VERSION("If-Match", "If-None-Match"),

    FENCE(Position.FENCE_HEADER);

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> headers;

    Condition(String... headers) {
        this.headers = List.of(headers);
    }

    /** Throws if the call asks for it. */
    public void refuseIn(Call call) {
        for (String header : headers) {
            if (call.header(header).isPresent()) {
                throw Problem.invalid(header, "cannot go with this call, which would pass it over");
            }
        }
    }
}
