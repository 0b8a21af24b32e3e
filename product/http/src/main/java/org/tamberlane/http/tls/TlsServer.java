package org.tamberlane.http.tls;

import io.netty.handler.ssl.OpenSsl;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.lang.foreign.Arena;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLException;

/** A listener's certificate and settings, in BoringSSL. Any thread may use it, and it lasts as long as the process. */
public final class TlsServer {
    /** For TLS 1.2, best first. BoringSSL chooses for 1.3. */
    private static final String CIPHERS = "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20:ECDHE+AES+SHA1:kRSA+AES";

    private static final String[] GROUPS = {"X25519MLKEM768", "X25519", "P-256", "P-384", "P-521"};

    private final long context;
    private final long certificates;
    private final long privateKey;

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
            long pem = SSL.newMemBIO();
            write(pem, "PRIVATE KEY", key.getEncoded());
            privateKey = SSL.parsePrivateKey(pem, null);
            for (X509Certificate certificate : chain) {
                write(pem, "CERTIFICATE", certificate.getEncoded());
            }
            certificates = SSL.parseX509Chain(pem);
            SSL.freeBIO(pem);
            SSL.freeSSL(open()); // Fails now if BoringSSL can't use them.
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

    /** A session, which the caller frees. */
    long open() {
        long ssl = SSL.newSSL(context, true);
        try {
            SSL.setKeyMaterial(ssl, certificates, privateKey);
        } catch (Exception e) {
            SSL.freeSSL(ssl);
            throw new IllegalStateException(e.getMessage(), e);
        }
        return ssl;
    }
}
