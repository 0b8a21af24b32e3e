package org.tamberlane.bidder.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.message.KeyPins;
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
        pinAnew("another value".repeat(3));
        assertThatThrownBy(() -> start("old")).hasMessageContaining("when this bidder last ran");

        String first = Files.readString(file);
        for (String fleet :
                new String[] {first.replace("{id: 1,", "{id: 2,").replace("sign_with: 1", "sign_with: 2"), first}) {
            Credentials.createMissing(FleetConfig.read(Files.writeString(file, fleet)));
            start("old");
        }
    }

    @Test
    void aFreshBidderGoesByTheLedgerAndStartsOnceItsFilesAreRight() throws IOException {
        var pins = new KeyPins(FleetConfig.read(file).signing().pinsOfListedKeys());
        String right = Files.readString(dir.resolve("secrets/signing-1"));
        pinAnew("another value".repeat(3));
        assertThatThrownBy(() -> start("fresh", pins)).hasMessageContaining("the ledger knows another value");
        assertThatThrownBy(() -> start("fresh", pins)).hasMessageContaining("the ledger knows another value");

        pinAnew(right);
        start("fresh", pins);
    }

    @Test
    void aWrongPinAtTheLedgerStopsNoBidderThatHasRunWithTheKey() {
        assertThatNoException().isThrownBy(() -> start("old", new KeyPins(Map.of("1", "0123456789abcdef"))));
    }

    @Test
    void configCheckReadsTheNotesOfThisMachinesBidders() throws IOException {
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^data_dir:.*", "") + "\ndata_dir: " + dir);
        new SettingsCheck().check(FleetConfig.read(file));

        pinAnew("another value".repeat(3));
        assertThatThrownBy(() -> new SettingsCheck().check(FleetConfig.read(file)))
                .hasMessageContaining("last ran");
    }

    @Test
    void aFreshBidderIsSureOfItsKeysOnlyOnceItHasHeardTheLedger() throws IOException {
        var notes = new KeyNotes(dir.resolve("fresh"), Runnable::run);
        notes.admit(FleetConfig.read(file).signing());
        assertThat(notes.areSure()).isFalse();

        notes.hear(KeyPins.NONE);
        assertThat(notes.areSure()).isTrue();
    }

    @Test
    void aKeyThatTheLedgerPinsOtherwiseOnlyLaterRefusesNoWinForGood() throws IOException {
        var notes = new KeyNotes(dir.resolve("fresh"), Runnable::run);
        notes.admit(FleetConfig.read(file).signing());
        notes.hear(KeyPins.NONE);

        Throwable stop = catchThrowable(() -> notes.hear(new KeyPins(Map.of("1", "0123456789abcdef"))));

        assertThat(notes.areSure()).isFalse();
        // A known issue: it goes on signing bids whose wins the others refuse.
        expectToFail(() -> assertThat(stop).isNotNull());
    }

    private void pinAnew(String value) throws IOException {
        Files.writeString(dir.resolve("secrets/signing-1"), value);
        Files.delete(dir.resolve("signing.fingerprints"));
        Credentials.createMissing(FleetConfig.read(file));
    }

    private void start(String bidder) throws IOException {
        start(bidder, KeyPins.NONE);
    }

    private void start(String bidder, KeyPins ledgersPins) throws IOException {
        var notes = new KeyNotes(dir.resolve(bidder), Runnable::run);
        notes.admit(FleetConfig.read(file).signing());
        notes.hear(ledgersPins);
    }
}
