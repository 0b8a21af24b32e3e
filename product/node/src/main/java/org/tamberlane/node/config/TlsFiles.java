package org.tamberlane.node.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.tamberlane.command.UserError;

/** PEM files: the fleet's certificate authority, and the certificate and PKCS #8 key that a node shows its peers. */
public record TlsFiles(Path caFile, Path certFile, Path keyFile) {
    public List<X509Certificate> authorities() {
        return certificates("tls.ca_file", caFile);
    }

    /** The node's own certificate first. */
    public List<X509Certificate> chain() {
        return certificates("tls.cert_file", certFile);
    }

    private static List<X509Certificate> certificates(String setting, Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) {
                throw new UserError(setting + ": " + file + " is empty");
            }
            return found;
        } catch (IOException | GeneralSecurityException e) {
            throw new UserError(setting + ": cannot read " + file + " as PEM certificates", e);
        }
    }
}
