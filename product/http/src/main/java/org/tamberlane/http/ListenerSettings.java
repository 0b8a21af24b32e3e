package org.tamberlane.http;

import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * @param tls serves HTTPS if present
 * @param threads event loops, apart from the one that accepts
 * @param maxBodyBytes applies both before and after decompression
 * @param idleTimeout closes a connection that has completed no request for this long
 * @param kernelGuard whether the kernel enforces deadlines, where it can
 */
public record ListenerSettings(
        InetSocketAddress address,
        @Nullable SSLContext tls,
        int threads,
        int maxBodyBytes,
        Duration idleTimeout,
        boolean kernelGuard) {}
