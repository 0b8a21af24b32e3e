package org.tamberlane.bidder.settings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.setup.ConfigCommand;
import org.tamberlane.node.setup.Credentials;
import picocli.CommandLine;

class SettingsCheckTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            price_macro: "[PRICE]" | is valid
            price_macro: "${AUCTION_PRICE:B64}" | is valid
            price_macro: "${AUCTION_PRICE:BF}" | gives no price that can be read
            price_macro: "%%WINNING_PRICE%%" | gives no price that can be read
            price_macro: "${AUCTION_ID}" | gives no price that can be read
            price_step: 0.01 | is valid
            price_step: 0.000001 | is valid
            price_step: 100 | is valid
            verification_macro: "%%?VERIFICATION:1:0%%" | is valid
            verification_macro: "<SCAN>" | a verification macro
            price_macro: "<PRICE>" | a price macro is
            price_unit: cpm;price_encryption: {encryption_key_file: bad, integrity_key_file: bad} | is not base64
            price_unit: cpm;price_encryption: [PAIR, PAIR] | is valid
            price_unit: cpm;price_encryption: [PAIR, {encryption_key_file: bad, integrity_key_file: bad}] | is not base64
            """)
    void configCheckRefusesWhatABidderWould(String settings, String verdict, @TempDir Path dir) throws IOException {
        String whole = settings.replace("PAIR", "{encryption_key_file: good, integrity_key_file: good}");
        String lines = ("  - name: default;" + whole).replace(";", "\n    ") + "\n";
        String example = Files.readString(Path.of("../../deploy/fleet.example.yaml"));
        Path file = Files.writeString(dir.resolve("fleet.yaml"), example.replace("  - name: default\n", lines));
        Files.writeString(dir.resolve("bad"), "not base64 at all!");
        Files.writeString(dir.resolve("good"), "A".repeat(43));
        Credentials.createMissing(FleetConfig.read(file));

        assertThat(configCheck(file)).contains(verdict);
    }

    @Test
    void configCheckRefusesAnOverwrittenKeyWithNoDataFolderAtHand(@TempDir Path dir) throws IOException {
        Path file = Files.copy(Path.of("../../deploy/fleet.example.yaml"), dir.resolve("fleet.yaml"));
        Credentials.createMissing(FleetConfig.read(file));
        assertThat(configCheck(file)).contains("is valid");

        Files.writeString(dir.resolve("secrets/signing-1"), "another value".repeat(3));
        assertThat(configCheck(file)).contains("holds another value");

        Files.delete(dir.resolve("signing.fingerprints"));
        assertThat(configCheck(file)).contains("key 1 has no fingerprint", "config keygen");
    }

    private static String configCheck(Path file) {
        var text = new StringWriter();
        new CommandLine(new ConfigCommand())
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text))
                .execute("check", file.toString());
        return text.toString();
    }
}
