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
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.HttpsFiles;

/** Reads a listener's certificate again when its files change. A bad, half-written or expired pair leaves the last good one in use. */
public final class HttpsWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HttpsWatch.class);

    /** It may throw to refuse a certificate. */
    public interface Listener {
        void use(List<X509Certificate> chain, PrivateKey key) throws SSLException;
    }

    private final BiConsumer<String, Instant> showExpiry;
    private @Nullable Listener listener;
    private List<ByteBuffer> usedContents;
    private volatile String refusal = "";

    HttpsWatch(@Nullable HttpsFiles first, BiConsumer<String, Instant> showExpiry) {
        this.showExpiry = showExpiry;
        usedContents = first == null ? List.of() : contentsOf(first);
    }

    void tell(Listener next) {
        listener = next;
    }

    boolean isRefused() {
        return !refusal.isEmpty();
    }

    /** A refused pair is tried at every poll, since it may have become valid. */
    void poll(@Nullable HttpsFiles files, Instant now) {
        try {
            if (listener != null && files != null) {
                reloadIfChanged(listener, files, now);
            }
            refusal = "";
        } catch (RuntimeException | SSLException e) {
            String reason = e instanceof UserError ? String.valueOf(e.getMessage()) : e.toString();
            if (!reason.equals(refusal)) {
                LOG.error("Keeping the previous certificate: {}", reason);
            }
            refusal = reason;
        }
    }

    private void reloadIfChanged(Listener user, HttpsFiles files, Instant now) throws SSLException {
        List<ByteBuffer> contents = contentsOf(files);
        if (!contents.equals(usedContents)) {
            List<X509Certificate> chain = files.chain();
            Instant expiry = files.requireAcceptable(chain, now);
            user.use(chain, files.keyOf(chain));
            usedContents = contents;
            showExpiry.accept(files.setting(), expiry);
            LOG.info("Reloaded {}, which expires at {}", files.certFile(), expiry);
        }
    }

    private static List<ByteBuffer> contentsOf(HttpsFiles files) {
        return List.of(ConfigWatch.contentOf(files.certFile()), ConfigWatch.contentOf(files.keyFile()));
    }
}
