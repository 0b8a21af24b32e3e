package org.tamberlane.node.config;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.tamberlane.command.UserError;

/** PEM files for a listener that outside clients use: a certificate chain and its PKCS #8 key. */
public record HttpsFiles(String setting, Path certFile, Path keyFile) {
    /** For the JDK's own server. */
    public SSLContext load() {
        return ((JdkSslContext) load(SslProvider.JDK)).context();
    }

    /** With BoringSSL where Netty bundles it, which leaves far less garbage than the JDK's engine. */
    public SslContext loadForNetty() {
        return load(SslContext.defaultServerProvider());
    }

    private SslContext load(SslProvider provider) {
        for (Path file : List.of(certFile, keyFile)) {
            if (!Files.exists(file)) {
                throw new UserError(
                        setting + ": there is no file " + file + ", and config keygen makes none for HTTPS");
            }
        }
        try {
            SslContextBuilder builder = SslContextBuilder.forServer(certFile.toFile(), keyFile.toFile());
            return builder.sslProvider(provider).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(setting + ": " + e.getMessage(), e);
        }
    }
}
