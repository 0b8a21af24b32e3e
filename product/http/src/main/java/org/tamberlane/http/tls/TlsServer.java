package org.tamberlane.http.tls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.OpenSsl;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.lang.foreign.Arena;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;

/** A listener's certificate and settings, in BoringSSL. Any thread may use it, and it lasts as long as the process. */
public final class TlsServer {
    /** For TLS 1.2, best first. BoringSSL chooses for 1.3. None is in CBC mode, whose records can't be taken back. */
    private static final String CIPHERS = "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20:kRSA+AESGCM";

    private static final String[] GROUPS = {"X25519MLKEM768", "X25519", "P-256", "P-384", "P-521"};

    /** The server's first secret of each open session of TLS 1.3. */
    private final Map<Long, byte[]> secrets = new ConcurrentHashMap<>();

    private record Identity(long certificates, long privateKey) {}

    private final long context;
    private volatile Identity identity;

    /** @param chain starts with the key's own certificate */
    public TlsServer(List<X509Certificate> chain, PrivateKey key) throws SSLException {
        OpenSsl.ensureAvailability();
        try {
            context = SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_2 | SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_SERVER);
            SSLContext.setOptions(context, SSL.SSL_OP_CIPHER_SERVER_PREFERENCE);
            SSLContext.setCipherSuite(context, CIPHERS, false);
            SSLContext.setCurvesList(context, GROUPS);
            // It leaves with the first answer, so it can't reset a sender that closes without reading.
            SSLContext.setNumTickets(context, 1);
            SSLContext.setKeyLogCallback(context, (ssl, line) -> {
                String[] words = new String(line, US_ASCII).split(" ", -1);
                if (words[0].equals("SERVER_TRAFFIC_SECRET_0")) {
                    secrets.put(ssl, HexFormat.of().parseHex(words[2]));
                }
            });
            Sealer.load();
        } catch (Exception e) {
            throw new SSLException("cannot start TLS: " + e.getMessage(), e);
        }
        identity = load(chain, key);
    }

    /** For the handshakes that begin from now on. The old pair's few kilobytes stay, as a handshake may be about to take them. */
    public void use(List<X509Certificate> chain, PrivateKey key) throws SSLException {
        identity = load(chain, key);
    }

    private Identity load(List<X509Certificate> chain, PrivateKey key) throws SSLException {
        SSL.clearError(); // An old one of this thread's would be taken for a fault in the chain.
        try {
            long pem = SSL.newMemBIO();
            write(pem, "PRIVATE KEY", key.getEncoded());
            long privateKey = SSL.parsePrivateKey(pem, null);
            for (X509Certificate certificate : chain) {
                write(pem, "CERTIFICATE", certificate.getEncoded());
            }
            var loaded = new Identity(SSL.parseX509Chain(pem), privateKey);
            SSL.freeBIO(pem);
            SSL.freeSSL(open(loaded)); // Fails now if BoringSSL can't use them.
            return loaded;
        } catch (Exception e) {
            throw new SSLException("cannot use the certificate for HTTPS: " + e.getMessage(), e);
        }
    }

    private static void write(long bio, String label, byte[] encoded) {
        String pem = "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(encoded));
        try (Arena arena = Arena.ofConfined()) {
            SSL.bioWrite(bio, arena.allocateFrom(pem).address(), pem.length());
        }
    }

    /** For the keys with which an established session now sends. */
    Sealer sealerOf(long ssl, int keyUpdates) throws GeneralSecurityException {
        byte[] secret = secrets.get(ssl);
        String suite = SSL.getCipherForSSL(ssl);
        return secret != null
                ? Sealer.forTls13(suite, secret, keyUpdates)
                : Sealer.forTls12(suite, SSL.getMasterKey(ssl), SSL.getServerRandom(ssl), SSL.getClientRandom(ssl));
    }

    void free(long ssl) {
        secrets.remove(ssl);
        SSL.freeSSL(ssl);
    }

    /** A session, which the caller frees. */
    long open() {
        return open(identity);
    }

    private long open(Identity shown) {
        long ssl = SSL.newSSL(context, true);
        try {
            SSL.setKeyMaterial(ssl, shown.certificates(), shown.privateKey());
        } catch (Exception e) {
            SSL.freeSSL(ssl);
            throw new IllegalStateException(e.getMessage(), e);
        }
        return ssl;
    }
}
