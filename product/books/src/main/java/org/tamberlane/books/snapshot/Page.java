package org.tamberlane.books.snapshot;

import java.util.function.Consumer;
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

    /** Returns what will write the present content later, on any thread. A large part that never changes need not be copied. */
    protected Consumer<WireWriter> freeze() {
        return copyOf(this::write);
    }

    protected static Consumer<WireWriter> copyOf(Consumer<WireWriter> content) {
        byte[] bytes = encode(content);
        return out -> out.raw(bytes, 0, bytes.length);
    }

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
        private @Nullable Consumer<WireWriter> preserved;

        synchronized byte[] take() {
            readers--;
            return encode(preserved != null ? preserved : Page.this::write);
        }

        private synchronized void addReader() {
            readers++;
        }

        private synchronized void preserve() {
            if (readers > 0) {
                preserved = freeze();
            }
        }
    }

    private static byte[] encode(Consumer<WireWriter> content) {
        var out = new WireWriter();
        content.accept(out);
        return out.toBytes();
    }
}
