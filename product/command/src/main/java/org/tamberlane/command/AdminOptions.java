package org.tamberlane.command;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a command finds the admin API, as a picocli mixin: a local cluster's folder, or URLs and a token. */
public final class AdminOptions {
    private static final String TOKEN_VARIABLE = "TAMBERLANE_TOKEN";

    @Mixin
    private ClusterDir dir;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "A remote cluster's admin URL, in place of --dir. Several are tried in turn.")
    private List<URI> urls = new ArrayList<>();

    @Option(names = "--token-file", paramLabel = "FILE", description = "A file that holds the admin token.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            description = "The admin token. Other users can see it in the process list, so prefer --token-file or "
                    + TOKEN_VARIABLE + ".")
    private @Nullable String token;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM certificates to trust for https URLs, in place of the system's.")
    private @Nullable Path caFile;

    /** The admin URLs to try, in order. Any of them serves every call. */
    public List<URI> urls() {
        for (URI url : urls) {
            if (url.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
                throw new UserError("--url must look like http://host:port, not " + url);
            }
        }
        if (!urls.isEmpty()) {
            return List.copyOf(urls);
        }
        return dir.read().nodes().stream()
                .map(ClusterFile.Node::adminUrl)
                .filter(Objects::nonNull)
                .map(URI::create)
                .toList();
    }

    public String token() {
        if (token != null) {
            return token;
        }
        if (tokenFile != null) {
            try {
                return Files.readString(tokenFile).strip();
            } catch (IOException e) {
                throw new UserError("cannot read --token-file " + tokenFile, e);
            }
        }
        if (urls.isEmpty()) {
            return dir.read().adminToken();
        }
        String fromEnvironment = System.getenv(TOKEN_VARIABLE);
        if (fromEnvironment == null) {
            throw new UserError("--url needs a token: pass --token-file, or set " + TOKEN_VARIABLE);
        }
        return fromEnvironment.strip();
    }

    /** For an HTTP client that calls these URLs. */
    public SSLContext sslContext() {
        try {
            if (caFile == null) {
                return SSLContext.getDefault();
            }
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            try (InputStream in = Files.newInputStream(caFile)) {
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                    trusted.setCertificateEntry("ca-" + trusted.size(), certificate);
                }
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new UserError("cannot read --ca-file " + caFile + " as PEM certificates", e);
        }
    }

    public @Nullable Path caFile() {
        return caFile;
    }

    public ClusterDir dir() {
        return dir;
    }
}
