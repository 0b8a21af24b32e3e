package org.tamberlane.exchange.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;

/** Whom the exchange trusts. It uses BoringSSL, since the JDK's handshakes would hold up the requests that fall due. */
public final class TlsClient {
    private final SslContext context;

    /** Trusts the certificates in this PEM file, or without one the system's. */
    public TlsClient(@Nullable Path caFile) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.OPENSSL);
            context = (caFile == null ? builder : builder.trustManager(caFile.toFile()))
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError("cannot read " + caFile + " as PEM certificates", e);
        }
    }

    SSLEngine newEngine(InetSocketAddress peer) {
        return context.newEngine(ByteBufAllocator.DEFAULT, peer.getHostString(), peer.getPort());
    }
}
