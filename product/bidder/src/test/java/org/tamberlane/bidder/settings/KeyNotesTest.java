package org.tamberlane.bidder.settings;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.setup.Credentials;

class KeyNotesTest {
    @TempDir
    Path dir;

    private Path file;

    @BeforeEach
    void runOnce() throws IOException {
        file = Files.copy(Path.of("../../deploy/fleet.example.yaml"), dir.resolve("fleet.yaml"));
        Credentials.createMissing(FleetConfig.read(file));
        start("old");
    }

    @Test
    void withoutFingerprintsOnlyABidderThatHasRunWithTheKeyStarts() throws IOException {
        Files.delete(dir.resolve("signing.fingerprints"));

        start("old");
        assertThatThrownBy(() -> start("fresh")).hasMessageContaining("no fingerprint");
    }

    @Test
    void theFingerprintsOutweighANote() throws IOException {
        Files.writeString(dir.resolve("signing.fingerprints"), "1=0123456789abcdef");

        assertThatThrownBy(() -> start("old")).hasMessageContaining("holds another value");
    }

    @Test
    void anOverwrittenKeyIsRefusedThoughItWasPinnedAnewUntilItsIdHasBeenRetired() throws IOException {
        Files.writeString(dir.resolve("secrets/signing-1"), "another value".repeat(3));
        Files.delete(dir.resolve("signing.fingerprints"));
        Credentials.createMissing(FleetConfig.read(file));
        assertThatThrownBy(() -> start("old")).hasMessageContaining("when this bidder last ran");

        String first = Files.readString(file);
        for (String fleet :
                new String[] {first.replace("{id: 1,", "{id: 2,").replace("sign_with: 1", "sign_with: 2"), first}) {
            Credentials.createMissing(FleetConfig.read(Files.writeString(file, fleet)));
            start("old");
        }
    }

    private void start(String bidder) throws IOException {
        new KeyNotes(dir.resolve(bidder), Runnable::run)
                .admit(FleetConfig.read(file).signing());
    }
}
