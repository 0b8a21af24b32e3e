package org.tamberlane.node.config;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.tamberlane.command.UserError;

/** PEM files for a listener that outside clients use: a certificate chain and its key, which may share one file. */
public record HttpsFiles(String setting, Path certFile, Path keyFile) {
    /** What a node in this role serves, if it serves HTTPS. */
    public static Optional<HttpsFiles> of(FleetConfig fleet, Role role) {
        return Optional.ofNullable(
                switch (role) {
                    case LEDGER -> fleet.adminHttps();
                    case BROKER, PROFILES -> null;
                    case BIDDER -> fleet.bidHttps();
                });
    }

    public Instant expiry() {
        return Pem.expiryOf(chain());
    }

    /** Fails if clients would refuse this chain now. Returns when it expires. */
    public Instant requireAcceptable(List<X509Certificate> chain, Instant now) {
        String certificate = setting + ".cert_file: " + certFile;
        String algorithm = chain.getFirst().getPublicKey().getAlgorithm();
        if (!Set.of("RSA", "EC").contains(algorithm)) {
            throw new UserError(certificate + " has an " + algorithm
                    + " key, which browsers and many other clients refuse; use RSA or ECDSA");
        }
        Instant expiry = Pem.expiryOf(chain);
        if (expiry.isBefore(now)) {
            throw new UserError(certificate + " expired at " + expiry);
        }
        for (X509Certificate link : chain) {
            Instant start = link.getNotBefore().toInstant();
            if (start.isAfter(now)) {
                throw new UserError(certificate + " is not valid until " + start);
            }
        }
        return expiry;
    }

    /** With BoringSSL where Netty bundles it, which leaves far less garbage than the JDK's engine. */
    public SslContext loadForNetty() {
        try {
            return SslContextBuilder.forServer(key(), chain()).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserError(setting + ": " + e.getMessage(), e);
        }
    }

    public PrivateKey key() {
        return keyOf(chain());
    }

    /** Fails unless the key is that of this chain. */
    public PrivateKey keyOf(List<X509Certificate> chain) {
        return Pem.key(setting + ".key_file", keyFile, chain.getFirst());
    }

    public List<X509Certificate> chain() {
        for (Path file : List.of(certFile, keyFile)) {
            if (!Files.exists(file)) {
                throw new UserError(
                        setting + ": there is no file " + file + ", and config keygen makes none for HTTPS");
            }
        }
        return Pem.certificates(setting + ".cert_file", certFile);
    }
}
