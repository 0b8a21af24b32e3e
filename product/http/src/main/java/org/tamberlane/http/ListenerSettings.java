package org.tamberlane.http;

import java.net.InetSocketAddress;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tamberlane.http.tls.TlsServer;

/**
 * @param tls serves HTTPS if present
 * @param threads that serve requests
 * @param maxConnections lowered to three quarters of the limit on files
 * @param maxBodyBytes applies both before and after decompression
 * @param idleTimeout closes a connection that has completed no request for this long
 * @param maxConnectionAge asks the client of an older connection to open another
 * @param ioUring whether the timer that enforces deadlines may be that of io_uring
 */
public record ListenerSettings(
        InetSocketAddress address,
        @Nullable TlsServer tls,
        int threads,
        int maxConnections,
        int maxBodyBytes,
        Duration idleTimeout,
        Duration maxConnectionAge,
        boolean ioUring) {}
