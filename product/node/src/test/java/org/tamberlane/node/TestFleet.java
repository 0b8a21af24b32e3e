package org.tamberlane.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.setup.Credentials;

/** The example fleet file that ships with the product, copied to a folder with credentials of its own. */
public final class TestFleet {
    public static final String ADMIN_HTTPS =
            "admin_https:\n  cert_file: secrets/ledger.pem\n  key_file: secrets/ledger.key\n";

    /** To append to the file. */
    public static final String PROFILES =
            "\nuser_key_file: secrets/user-key\nprofiles: [{name: p, host: localhost, region: us-east}]\n";

    private TestFleet() {}

    public static Path create(Path dir) throws IOException {
        Path file = Files.createDirectories(dir).resolve("fleet.yaml");
        Files.copy(Path.of("../../deploy/fleet.example.yaml"), file);
        Credentials.createMissing(FleetConfig.read(file));
        return file;
    }

    public static void edit(Path file, String from, String to) throws IOException {
        String text = Files.readString(file);
        int at = text.indexOf(from);
        Files.writeString(file, text.substring(0, at) + to + text.substring(at + from.length()));
    }
}
