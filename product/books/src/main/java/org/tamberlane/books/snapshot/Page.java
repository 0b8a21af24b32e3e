package org.tamberlane.books.snapshot;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A small part of the state that a {@link Snapshot} copies on write. A snapshot only notes its pages. Its thread then
 * encodes them one by one, and the owning thread encodes a page first only if it has to change it before then.
 */
public abstract class Page {
    /** What snapshots know this page's present content by. Only the owning thread uses the field. */
    private @Nullable Version version;

    private int changes;

    /** Writes the content, on any thread, while the owner is not changing it. */
    protected abstract void write(WireWriter out);

    /** The owning thread must call this before it changes anything that {@link #write} reads. */
    public final void beforeChange() {
        changes++;
        if (version != null) {
            version.preserve();
            version = null;
        }
    }

    /** Differs after any change. It is no part of the state, so replicas need not agree on it. */
    public int changeCount() {
        return changes;
    }

    final Version pin() {
        if (version == null) {
            version = new Version();
        }
        version.addReader();
        return version;
    }

    /** The content of the page between two changes. */
    final class Version {
        private int readers;
        private byte @Nullable [] preserved;

        synchronized byte[] take() {
            readers--;
            return preserved != null ? preserved : encode();
        }

        private synchronized void addReader() {
            readers++;
        }

        private synchronized void preserve() {
            if (readers > 0) {
                preserved = encode();
            }
        }

        private byte[] encode() {
            var out = new WireWriter();
            write(out);
            return out.toBytes();
        }
    }
}
