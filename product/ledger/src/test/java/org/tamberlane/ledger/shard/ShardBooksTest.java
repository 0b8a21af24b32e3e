package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.shard.UnavailableException;
import org.tamberlane.books.Books;

class ShardBooksTest {
    @TempDir
    private Path folder;

    @Test
    @Timeout(120)
    void theOldBooksGoBeforeASnapshotIsReadAndNobodySeesTheGap() throws IOException {
        var shard = AdminEntriesTest.emptyBooks(folder);
        var snapshot = new ByteArrayOutputStream();
        shard.beginSnapshot().writeTo(snapshot);
        var old = new WeakReference<>(shard.withBooks(Books::state));
        var wereGone = new AtomicBoolean();

        shard.restore(new ByteArrayInputStream(snapshot.toByteArray()) {
            @Override
            public synchronized int read(byte[] into, int offset, int length) {
                if (length > 0 && length >= available()) {
                    System.gc();
                    wereGone.set(old.refersTo(null));
                    assertThatThrownBy(CompletableFuture.supplyAsync(
                                    () -> shard.withBooksOrRefuse(Books::reports), Thread::startVirtualThread)::join)
                            .hasCauseInstanceOf(UnavailableException.class);
                }
                return super.read(into, offset, length);
            }
        });

        assertThat(wereGone).isTrue();
        assertThat(shard.withBooksOrRefuse(Books::reports).usage().campaigns()).isZero();
    }
}
