package org.tamberlane.node.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.TlsFiles;

/** Makes the keys, tokens and certificates that a fleet file names. It never replaces a file. */
public final class Credentials {
    private static final int SECRET_BYTES = 24;

    private final List<Path> created = new ArrayList<>();

    private Credentials() {}

    /** Returns the files that it made. Price keys are left out, since their exchange issues them. */
    public static List<Path> createMissing(FleetConfig fleet) {
        Credentials credentials = new Credentials();
        try {
            credentials.createCertificates(fleet);
            credentials.createSecrets(fleet);
        } catch (IOException e) {
            throw new UserError("cannot make the fleet's credentials: " + e, e);
        }
        return credentials.created;
    }

    /** Where the authority's private key is kept. No node reads it. */
    static Path authorityKeyFile(TlsFiles tls) {
        return tls.caFile().resolveSibling(tls.caFile().getFileName() + ".key");
    }

    private void createSecrets(FleetConfig fleet) throws IOException {
        List<Secret> secrets = new ArrayList<>();
        fleet.signing().keys().forEach(key -> secrets.add(key.secret()));
        fleet.adminTokens().forEach(token -> secrets.add(token.secret()));
        fleet.exchanges().forEach(exchange -> secrets.addAll(exchange.keys()));
        SecureRandom random = new SecureRandom();
        for (Secret secret : secrets) {
            if (!Files.exists(secret.file())) {
                byte[] bytes = new byte[SECRET_BYTES];
                random.nextBytes(bytes);
                create(secret.file(), HexFormat.of().formatHex(bytes) + "\n");
            }
        }
    }

    private void createCertificates(FleetConfig fleet) throws IOException {
        TlsFiles tls = fleet.tls();
        if (Files.exists(tls.certFile())) {
            return;
        }
        if (Files.exists(tls.keyFile())) {
            throw new UserError("tls.key_file: " + tls.keyFile() + " has no certificate; remove it to get a new pair");
        }
        Identity authority;
        if (!Files.exists(tls.caFile())) {
            authority = Identity.newAuthority();
            create(authorityKeyFile(tls), authority.keyPem());
            create(tls.caFile(), authority.certificatePem());
        } else if (Files.exists(authorityKeyFile(tls))) {
            authority = Identity.read(tls.caFile(), authorityKeyFile(tls));
        } else {
            throw new UserError(
                    "tls.cert_file: making a certificate needs the authority's key, " + authorityKeyFile(tls));
        }
        Set<String> hosts = new LinkedHashSet<>(List.of("localhost", "127.0.0.1"));
        fleet.ledgers().forEach(ledger -> hosts.add(ledger.host()));
        fleet.brokers().forEach(broker -> hosts.add(broker.host()));
        Identity node = authority.issue(hosts);
        create(tls.keyFile(), node.keyPem());
        create(tls.certFile(), node.certificatePem());
    }

    private void create(Path file, String content) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
        created.add(file);
    }
}
