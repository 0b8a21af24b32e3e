package org.tamberlane.node.config;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.tamberlane.command.UserError;

/** PEM files for a listener that outside clients use: a certificate chain and its PKCS #8 key. */
public record HttpsFiles(String setting, Path certFile, Path keyFile) {
    public SSLContext load() {
        try {
            SslContextBuilder builder = SslContextBuilder.forServer(certFile.toFile(), keyFile.toFile());
            return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(setting + ": " + e.getMessage(), e);
        }
    }
}
