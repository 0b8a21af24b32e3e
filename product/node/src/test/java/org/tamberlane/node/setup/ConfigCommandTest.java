package org.tamberlane.node.setup;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.node.TestFleet;
import picocli.CommandLine;

class ConfigCommandTest {
    @TempDir
    Path dir;

    private Path file;

    @BeforeEach
    void copyExample() throws IOException {
        file = TestFleet.create(dir);
    }

    @Test
    void theExampleIsValidOnceItHasKeys() throws IOException {
        assertThat(run("check")).contains("is valid").doesNotContain("warning");
        assertThat(Files.getPosixFilePermissions(secret("node.key")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void namesEveryUnusableSecretOfTheRole() throws IOException {
        Files.delete(secret("token-finance"));
        Files.writeString(secret("signing-1"), "hunter2");

        assertThat(run("check"))
                .contains("admin_tokens[0].file: cannot read", "signing.keys[0].file:", "at least 32")
                .doesNotContain("hunter2");
        assertThat(run("check", "--role", "BROKER")).contains("is valid");
    }

    @Test
    void noticesAnotherFleetsFiles() throws IOException {
        Path other = TestFleet.create(dir.resolve("other")).resolveSibling("secrets");

        Files.copy(other.resolve("node.key"), secret("node.key"), REPLACE_EXISTING);
        assertThat(run("check")).contains("tls.key_file: this is not the key");

        Files.copy(other.resolve("node.pem"), secret("node.pem"), REPLACE_EXISTING);
        assertThat(run("check")).contains("tls.ca_file did not sign it");
    }

    @Test
    void warnsOfARegionThatTheLedgerCannotLose() throws IOException {
        TestFleet.edit(file, "us-west-ledger-1, region: us-west", "us-east-ledger-3, region: us-east");

        assertThat(run("check")).contains("warning: ledgers: us-east has 3 of 5");
    }

    @Test
    void keygenRenewsACertificateAndKeepsEverythingElse() throws IOException {
        String authority = Files.readString(secret("ca.pem"));
        String signingKey = Files.readString(secret("signing-1"));
        Files.delete(secret("node.pem"));
        Files.delete(secret("node.key"));

        assertThat(run("keygen").lines()).hasSize(2);
        assertThat(secret("ca.pem")).hasContent(authority);
        assertThat(secret("signing-1")).hasContent(signingKey);
        assertThat(run("check")).contains("is valid");
    }

    private Path secret(String name) {
        return dir.resolve("secrets").resolve(name);
    }

    private String run(String... arguments) {
        StringWriter text = new StringWriter();
        String[] withFile = Arrays.copyOf(arguments, arguments.length + 1);
        withFile[arguments.length] = file.toString();
        new CommandLine(new ConfigCommand())
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text))
                .execute(withFile);
        return text.toString();
    }
}
