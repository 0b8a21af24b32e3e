package org.tamberlane.http;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;

/** libdeflate and BoringSSL, which their jars unpack into {@code java.io.tmpdir}. */
public final class NativeLibraries {
    private NativeLibraries() {}

    /** Loads those that a listener needs, ahead of their first use, where a failure would say little. */
    public static void load(boolean withTls) throws IOException {
        try {
            new LibdeflateDecompressor().close();
            if (withTls) {
                OpenSsl.ensureAvailability();
            }
        } catch (LinkageError | RuntimeException e) {
            throw new IOException(
                    "cannot load a native library from %s, which must be writable and allow execution (%s)"
                            .formatted(System.getProperty("java.io.tmpdir"), e.getCause() == null ? e : e.getCause()),
                    e);
        }
    }
}
