package org.tamberlane.ledger.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

class PeerCopiesTest {
    private final List<String> connected = new ArrayList<>(List.of("slow"));
    private final List<CompletableFuture<byte[]>> slowAnswers = new ArrayList<>();
    private final List<Duration> waits = new ArrayList<>();
    private long nowNanos;
    private final PeerCopies copies =
            new PeerCopies(() -> connected, this::ask, new CopyWindows(), PeerCall.Kind.FETCH_WINS, () -> nowNanos);
    private byte[] block;
    private BlockLog source;

    @BeforeEach
    void writeABlock(@TempDir Path folder) throws IOException {
        source = new BlockLog(new Segments(folder, Segments.WINS), _ -> Optional.empty(), Throwable::printStackTrace);
        source.append(0, new byte[10]);
        block = PeerCopies.serve(source.segments(), new WireWriter().number(0).toBytes());
    }

    @AfterEach
    void close() throws IOException {
        source.close();
    }

    @Test
    void blocksComeOverALinkThatTakesAMinuteForThemAndTheNextAreAskedForOnce() throws InterruptedException {
        fetchInVain(2 + 4 + 6);
        assertThat(slowAnswers).hasSize(3);
        slowAnswers.getLast().complete(block);
        assertThat(copies.fetch(0)).isPresent();

        fetchInVain(6);
        slowAnswers.getLast().complete(block);

        assertThat(copies.fetch(0)).isPresent();
        assertThat(slowAnswers).hasSize(4);
    }

    @Test
    void anAnswerThatWasDroppedIsSoonAskedForAgain() throws InterruptedException {
        fetchInVain(3);

        assertThat(slowAnswers).hasSize(2);
    }

    @Test
    void aPeerThatHangsIsGivenNoLongerWhileAnotherAnswers() throws InterruptedException {
        connected.add("quick");

        for (int tries = 0; tries < 3; tries++) {
            assertThat(copies.fetch(0)).isPresent();
        }

        assertThat(waits).hasSize(3).containsOnly(Duration.ofSeconds(10));
        assertThat(slowAnswers).allMatch(CompletableFuture::isCancelled);
    }

    @Test
    void aPeerThatHasHungForLongDelaysAnotherNoMoreThanAtFirst() throws InterruptedException {
        fetchInVain(17);

        connected.add("quick");

        assertThat(copies.fetch(0)).isPresent();
        assertThat(waits).hasSize(18).containsOnly(Duration.ofSeconds(10));
        assertThat(slowAnswers).allMatch(CompletableFuture::isCancelled);
    }

    /** Expected to fail: a peer that hangs looks like a slow link, whose calls get up to ten minutes. */
    @Test
    void theOnlyPeerIsAskedAgainWithinAMinuteThoughItHasHungForLong() throws InterruptedException {
        fetchInVain(2 + 4 + 8 + 16 + 32 + 1);
        int calls = slowAnswers.size();

        fetchInVain(6);

        expectToFail(() -> assertThat(slowAnswers).hasSizeGreaterThan(calls));
    }

    @Test
    void aCallThatFailsLateIsMadeAgain() throws InterruptedException {
        fetchInVain(1);
        slowAnswers.getFirst().completeExceptionally(new IOException("the link has closed"));
        fetchInVain(2);

        slowAnswers.getLast().complete(block);

        assertThat(copies.fetch(0)).isPresent();
    }

    @Test
    void aLateAnswerIsNotTakenForAnotherOffset() throws InterruptedException {
        fetchInVain(1);

        slowAnswers.getFirst().complete(block);

        assertThat(copies.fetch(1_000)).isEmpty();
    }

    private void fetchInVain(int times) throws InterruptedException {
        for (int tries = 0; tries < times; tries++) {
            assertThat(copies.fetch(0)).isEmpty();
        }
    }

    private CompletableFuture<byte[]> ask(String peer, byte[] request) {
        if (peer.equals("quick")) {
            return CompletableFuture.completedFuture(block);
        }
        slowAnswers.add(new SlowAnswer());
        return slowAnswers.getLast();
    }

    /** A wait for it is noted, and passes on the test's clock. */
    private final class SlowAnswer extends CompletableFuture<byte[]> {
        @Override
        public byte[] get(long timeout, TimeUnit unit)
                throws InterruptedException, ExecutionException, TimeoutException {
            if (!isDone()) {
                waits.add(Duration.ofNanos(unit.toNanos(timeout)));
                nowNanos += unit.toNanos(timeout);
            }
            return super.get(0, unit);
        }
    }
}
