package org.tamberlane.ledger.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.ledger.blocks.BlockLog;
import org.tamberlane.ledger.blocks.Segments;

class PeerCopiesTest {
    private final List<Long> timeoutSeconds = new ArrayList<>();
    private BlockLog source;

    @BeforeEach
    void writeABlock(@TempDir Path folder) throws IOException {
        source = new BlockLog(new Segments(folder, Segments.WINS), _ -> Optional.empty(), Throwable::printStackTrace);
        source.append(0, new byte[10]);
    }

    @AfterEach
    void close() throws IOException {
        source.close();
    }

    @Test
    void blocksComeOverALinkThatTakesAMinuteForThem() throws InterruptedException {
        PeerCopies copies = copiesFrom("slow");
        for (int tries = 0; tries < 3; tries++) {
            assertThat(copies.fetch(0)).isEmpty();
        }

        assertThat(copies.fetch(0)).isPresent();
    }

    @Test
    void aPeerThatHangsIsGivenNoLongerWhileAnotherAnswers() throws InterruptedException {
        PeerCopies copies = copiesFrom("slow", "quick");
        for (int tries = 0; tries < 3; tries++) {
            assertThat(copies.fetch(0)).isPresent();
        }

        assertThat(timeoutSeconds).containsOnly(10L);
    }

    private PeerCopies copiesFrom(String... peers) {
        return new PeerCopies(
                () -> List.of(peers),
                (peer, request, timeout) -> {
                    timeoutSeconds.add(timeout.toSeconds());
                    if (peer.equals("slow") && timeout.compareTo(Duration.ofMinutes(1)) < 0) {
                        throw new IOException("no answer", new TimeoutException());
                    }
                    return PeerCopies.serve(source.segments(), request);
                },
                PeerCall.Kind.FETCH_WINS);
    }
}
