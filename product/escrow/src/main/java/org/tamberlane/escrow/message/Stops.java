package org.tamberlane.escrow.message;

import java.util.List;

/** The stop switch. */
public record Stops(boolean everything, List<String> regions, List<String> exchanges) {
    public static final Stops NONE = new Stops(false, List.of(), List.of());

    public boolean stops(String region, String exchange) {
        return everything || regions.contains(region) || exchanges.contains(exchange);
    }
}
