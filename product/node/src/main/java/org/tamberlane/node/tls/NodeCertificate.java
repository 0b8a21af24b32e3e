package org.tamberlane.node.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Pem;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.TlsFiles;

/** What a node shows its peers, and what it asks of theirs. Nodes, {@code config check} and {@code keygen} share it. */
public final class NodeCertificate {
    private static final char[] NO_PASSWORD = {};

    private final Role role;
    private final String described;
    private final List<X509Certificate> authorities;
    private final List<X509Certificate> chain;
    private final PrivateKey key;

    /**
     * Throws a {@link UserError} unless the role's files hold a pair for that role which names all these hosts. It does
     * not look at the date, so that a node with a wrong clock starts, and joins once its clock is right.
     */
    public NodeCertificate(TlsFiles files, Role role, Collection<String> hosts) {
        this.role = role;
        this.described = "tls.cert_file: " + files.certFile(role);
        this.authorities = Pem.certificates("tls.ca_file", files.caFile());
        if (!files.certFile(role).toFile().exists()) {
            throw new UserError(described + " is missing; each role has its own certificate, from config keygen");
        }
        this.chain = Pem.certificates("tls.cert_file", files.certFile(role));
        this.key = Pem.key("tls.key_file", files.keyFile(role), chain.getFirst());
        if (!CertificateNames.roleOf(chain.getFirst()).equals(Optional.of(role))) {
            throw new UserError(described + " must name " + CertificateNames.uriOf(role) + " and no other role");
        }
        for (String host : hosts) {
            if (!CertificateNames.namesHost(chain.getFirst(), host)) {
                throw new UserError(described + " does not name " + host + ", where ledger nodes dial it");
            }
        }
    }

    public Role role() {
        return role;
    }

    /** Throws a {@link UserError} if peers would refuse it today. */
    public void requireTrusted() {
        X509Certificate[] shown = chain.toArray(X509Certificate[]::new);
        X509ExtendedTrustManager peer = trusting(Set.of(role));
        try {
            // Under TLS 1.3 no key exchange depends on the certificate, which the JDK calls an unknown one.
            peer.checkClientTrusted(shown, "UNKNOWN");
            if (!role.callers().isEmpty()) {
                peer.checkServerTrusted(shown, "UNKNOWN");
            }
        } catch (CertificateException e) {
            throw new UserError(described + " has expired, or tls.ca_file did not sign it: " + e.getMessage(), e);
        }
    }

    public Instant expiry() {
        return Pem.expiryOf(chain);
    }

    /** Of the first authority to expire, since some peer may depend on it. */
    public Instant authorityExpiry() {
        return Pem.expiryOf(authorities);
    }

    public KeyManager keys() {
        try {
            KeyStore store = emptyStore();
            store.setKeyEntry("node", key, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(store, NO_PASSWORD);
            return factory.getKeyManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new UserError(described + ": " + e.getMessage(), e);
        }
    }

    /** Admits the peers whose certificates the fleet's authority has signed for one of these roles. */
    public X509ExtendedTrustManager trusting(Set<Role> roles) {
        try {
            KeyStore store = emptyStore();
            for (X509Certificate authority : authorities) {
                store.setCertificateEntry("authority-" + store.size(), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return new RoleTrust((X509ExtendedTrustManager) factory.getTrustManagers()[0], roles);
        } catch (GeneralSecurityException | IOException e) {
            throw new UserError("tls.ca_file: " + e.getMessage(), e);
        }
    }

    /** Never saved, so PKCS #12 would only add its slow encryption to every start. */
    private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
