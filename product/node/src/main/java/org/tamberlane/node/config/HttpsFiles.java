package org.tamberlane.node.config;

import io.netty.handler.ssl.JdkSslContext;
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
    public SSLContext load() {
        for (Path file : List.of(certFile, keyFile)) {
            if (!Files.exists(file)) {
                throw new UserError(
                        setting + ": there is no file " + file + ", and config keygen makes none for HTTPS");
            }
        }
        try {
            SslContextBuilder builder = SslContextBuilder.forServer(certFile.toFile(), keyFile.toFile());
            return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(setting + ": " + e.getMessage(), e);
        }
    }
}
