package org.tamberlane.ledger.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

class PeerCopiesTest {
    private final List<String> connected = new ArrayList<>(List.of("slow"));
    private final List<CompletableFuture<byte[]>> slowAnswers = new ArrayList<>();
    private long nowNanos;
    private final PeerCopies copies =
            new PeerCopies(() -> connected, this::ask, PeerCall.Kind.FETCH_WINS, Duration.ofMillis(10), () -> nowNanos);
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

    /** A wait that doubled each time would by then be over ten minutes. */
    @Test
    @Timeout(30)
    void aPeerThatHasHungForLongDelaysAnotherNoMoreThanAtFirst() throws InterruptedException {
        fetchInVain(17);

        connected.add("quick");

        assertThat(copies.fetch(0)).isPresent();
        assertThat(slowAnswers).allMatch(CompletableFuture::isCancelled);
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
            nowNanos += Duration.ofSeconds(10).toNanos();
        }
    }

    private CompletableFuture<byte[]> ask(String peer, byte[] request) {
        if (peer.equals("quick")) {
            return CompletableFuture.completedFuture(block);
        }
        slowAnswers.add(new CompletableFuture<>());
        return slowAnswers.getLast();
    }
}
