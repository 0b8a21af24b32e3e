package org.tamberlane.http.socket;

import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why a socket is being closed: loudly only if the fault is ours. */
public final class SocketFailures {
    private static final Logger LOG = LoggerFactory.getLogger(SocketFailures.class);

    private SocketFailures() {}

    public static void log(@Nullable SocketAddress client, Throwable cause) {
        if (cause instanceof IOException || cause instanceof DecoderException) {
            LOG.debug("Lost the connection from {}", client);
        } else {
            LOG.error("Failed to serve a request from {}", client, cause);
        }
    }
}
