package org.tamberlane.node;

import java.nio.ByteBuffer;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.node.config.HttpsFiles;

/** Reads a listener's certificate again when its files change. A bad or half-written pair leaves the last good one in use. */
public final class HttpsWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HttpsWatch.class);

    /** It may throw to refuse a certificate. */
    public interface Listener {
        void use(List<X509Certificate> chain, PrivateKey key) throws SSLException;
    }

    private final BiConsumer<String, Instant> showExpiry;
    private @Nullable Listener listener;
    private List<ByteBuffer> seenContents;

    HttpsWatch(@Nullable HttpsFiles first, BiConsumer<String, Instant> showExpiry) {
        this.showExpiry = showExpiry;
        seenContents = first == null ? List.of() : contentsOf(first);
    }

    void tell(Listener next) {
        listener = next;
    }

    void poll(HttpsFiles files) {
        if (listener == null) {
            return;
        }
        List<ByteBuffer> contents = contentsOf(files);
        if (contents.equals(seenContents)) {
            return;
        }
        seenContents = contents;
        try {
            List<X509Certificate> chain = files.chain();
            Instant expiry = files.expiry();
            listener.use(chain, files.keyOf(chain));
            showExpiry.accept(files.setting(), expiry);
            LOG.info("Reloaded {}, which expires at {}", files.certFile(), expiry);
        } catch (RuntimeException | SSLException e) {
            LOG.error("Keeping the previous certificate: {}", e.getMessage());
        }
    }

    private static List<ByteBuffer> contentsOf(HttpsFiles files) {
        return List.of(ConfigWatch.contentOf(files.certFile()), ConfigWatch.contentOf(files.keyFile()));
    }
}
