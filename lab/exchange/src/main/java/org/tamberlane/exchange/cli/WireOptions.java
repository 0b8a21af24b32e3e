package org.tamberlane.exchange.cli;

import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.exchange.play.Plan;
import picocli.CommandLine.Option;

/** How requests travel, as a picocli mixin. */
public final class WireOptions {
    private static final int LEAST_BYTES = 2000;
    /** A request must fit an idle socket's buffer. */
    private static final int MOST_BYTES = 16_000;

    @Option(names = "--https", description = "Sends requests and notices over TLS.")
    private boolean https;

    @Option(names = "--gzip", description = "Compresses requests, and accepts compressed answers.")
    private boolean gzip;

    @Option(names = "--protobuf", description = "Sends requests in protobuf, and reads their answers so.")
    private boolean protobuf;

    @Option(
            names = "--request-bytes",
            paramLabel = "N",
            description = "Pads each request to this size, from 2000 to 16000. Default: 1.5 to 4 KB.")
    private @Nullable Integer requestBytes;

    public boolean https() {
        return https;
    }

    public void check() {
        if (requestBytes != null && (requestBytes < LEAST_BYTES || requestBytes > MOST_BYTES)) {
            throw new UserError(
                    "--request-bytes must be from " + LEAST_BYTES + " to " + MOST_BYTES + ", not " + requestBytes);
        }
    }

    public Plan applyTo(Plan plan) {
        return plan.protobuf(protobuf).bodies(gzip, requestBytes == null ? 0 : requestBytes);
    }
}
