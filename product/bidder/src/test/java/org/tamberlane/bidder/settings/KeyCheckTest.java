package org.tamberlane.bidder.settings;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.bidder.url.NoticeUrls;
import org.tamberlane.bidder.url.Target;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.token.Token;
import org.tamberlane.escrow.token.Tokens;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.setup.Credentials;

class KeyCheckTest {
    private static final String OTHER = "0123456789abcdef";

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
            Credentials.createMissing(
                    FleetConfig.read(Files.writeString(file, fleet)), Set.of(fleet.equals(first) ? "2" : "1"));
            start("old");
        }
    }

    @Test
    void aFreshBidderGoesByTheLedgerAndStartsOnceItsFilesAreRight() throws IOException {
        var pins = new KeyPins(FleetConfig.read(file).signing().pinsInUse());
        String right = Files.readString(dir.resolve("secrets/signing-1"));
        pinAnew("another value".repeat(3));
        assertThatThrownBy(() -> start("fresh", pins)).hasMessageContaining("the ledger knows another value");
        assertThatThrownBy(() -> start("fresh", pins)).hasMessageContaining("the ledger knows another value");

        pinAnew(right);
        start("fresh", pins);
    }

    @Test
    void aBidderThatHasRunWithAKeyThatIsRetiredOrPinnedOtherwiseTakesItsWinsButDoesNotSign() throws IOException {
        for (String id : List.of("1", "2")) {
            KeyCheck check = open("old");
            check.hearLedger(0, new KeyPins(Map.of(id, OTHER)), 0);

            assertThat(check.whyNoBids()).isPresent();
            assertThat(check.inForce().get().hasEveryKey()).isFalse();
            assertThat(check.inForce().get().signingSecretsById()).containsKey("1");
        }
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
    void aFreshBidderSignsAndRefusesNothingUntilTheLedgerHasPinnedItsKey() throws IOException {
        KeyCheck check = open("fresh");
        check.hearLedger(0, KeyPins.NONE, 0);
        assertThat(check.inForce().get().maySign()).isFalse();
        assertThat(check.inForce().get().hasEveryKey()).isFalse();

        check.hearLedger(1, pinsInFile(), 0);

        assertThat(check.inForce().get().maySign()).isTrue();
        assertThat(check.inForce().get().hasEveryKey()).isTrue();
    }

    @Test
    void aFreshBidderStopsThoughTheLedgerPinsAnotherValueOnlyLater() throws IOException {
        KeyCheck check = open("fresh");
        check.hearLedger(0, KeyPins.NONE, 0);

        assertThatThrownBy(() -> check.hearLedger(0, new KeyPins(Map.of("1", OTHER)), 0))
                .hasMessageContaining("another value");
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 1"})
    void inARotationTheOldKeySignsUntilTheNewOneIsPinned(boolean isRight, String signer) throws IOException {
        KeyCheck check = open("old");
        check.hearLedger(0, pinsInFile(), 0);
        rotate(check);
        assertThat(check.inForce().get().signingKeyId()).isEqualTo("1");
        assertThat(check.inForce().get().agreedKeyIds()).containsExactly("1");
        assertThat(check.inForce().get().hasEveryKey()).isFalse();

        KeyPins pins = isRight ? pinsInFile() : new KeyPins(Map.of("2", OTHER)).keptIn(pinsInFile());
        check.hearLedger(0, pins, Duration.ofSeconds(10).toNanos());
        check.hearLedger(0, pins, Duration.ofSeconds(12).toNanos());
        assertThat(check.inForce().get().signingKeyId())
                .as("while another bidder's permit may be older")
                .isEqualTo("1");
        check.hearLedger(0, pins, Duration.ofSeconds(13).toNanos());

        assertThat(check.whyNoBids()).isEmpty();
        assertThat(check.inForce().get().signingKeyId()).isEqualTo(signer);
        assertThat(check.inForce().get().hasEveryKey()).isEqualTo(isRight);
    }

    @Test
    void aBidderThatLacksAPinnedKeyRefusesNoWinForGood() throws IOException {
        KeyCheck late = open("old");
        rotate(open("other"));
        assertThat(late.inForce().get().pinsAreCurrent().getAsBoolean()).isFalse();

        late.hearLedger(0, pinsInFile(), 0);

        assertThat(late.whyNoBids()).isEmpty();
        assertThat(late.inForce().get().hasEveryKey()).isFalse();
    }

    @Test
    void norDoesOneThatIsCutOffThroughoutARotation() throws IOException {
        var hasPermit = new AtomicBoolean(true);
        KeyCheck cutOff = open("old");
        cutOff.followPermits(_ -> hasPermit.get());
        cutOff.hearLedger(0, pinsInFile(), 0);
        var urls = new NoticeUrls(cutOff.inForce().get());
        rotate(open("other"));
        byte[] token = settingsOf(FleetConfig.read(file)).newTokens().sign(Tokens.Purpose.WIN, new Token());
        Target win = Target.parse("/win/" + new String(token, ISO_8859_1) + "?price=1");
        assertThat(urls.read(win, 0)).isEqualTo(NoticeOutcome.NOT_OURS);

        hasPermit.set(false);

        assertThat(urls.read(win, 0)).isEqualTo(NoticeOutcome.UNSAVED);
    }

    @Test
    void aKeyThatLeavesTooEarlyIsRefusedAtAReloadAStartAndACheckAndStaysPinned() throws IOException {
        KeyCheck running = open("old");
        rotate(running);

        Files.writeString(file, Files.readString(file).replaceAll("(?m)^.*- \\{id: 1,.*$", ""));

        FleetConfig fleet = FleetConfig.read(file);
        assertThatThrownBy(() -> running.reload(fleet.signing(), settingsOf(fleet)))
                .hasMessageContaining("key 1 is missing");
        assertThat(running.inForce().get().signingSecretsById()).containsKey("1");
        assertThatThrownBy(() -> open("fresh")).hasMessageContaining("key 1 is missing");
        assertThatThrownBy(() -> new SettingsCheck().check(fleet)).hasMessageContaining("key 1 is missing");
        assertThat(pinsInFile().fingerprintsById()).containsOnlyKeys("1", "2");
    }

    private void rotate(KeyCheck check) throws IOException {
        String text = Files.readString(file)
                .replace("- {id: 1,", "- {id: 2, file: secrets/signing-2}\n    - {id: 1,")
                .replace("sign_with: 1", "sign_with: 2");
        Credentials.createMissing(FleetConfig.read(Files.writeString(file, text)));
        FleetConfig fleet = FleetConfig.read(file);
        check.reload(fleet.signing(), settingsOf(fleet));
    }

    private void pinAnew(String value) throws IOException {
        Files.writeString(dir.resolve("secrets/signing-1"), value);
        Files.delete(dir.resolve("signing.fingerprints"));
        Credentials.createMissing(FleetConfig.read(file));
    }

    private void start(String bidder) throws IOException {
        start(bidder, pinsInFile());
    }

    private void start(String bidder, KeyPins ledgersPins) throws IOException {
        open(bidder).hearLedger(0, ledgersPins, 0);
    }

    private KeyCheck open(String bidder) throws IOException {
        FleetConfig fleet = FleetConfig.read(file);
        return new KeyCheck(new KeyNotes(dir.resolve(bidder), Runnable::run), fleet.signing(), settingsOf(fleet));
    }

    private KeyPins pinsInFile() {
        return new KeyPins(FleetConfig.read(file).signing().pinsInUse());
    }

    private static Settings settingsOf(FleetConfig fleet) {
        return Settings.of(fleet, fleet.regions().getFirst().name());
    }
}
