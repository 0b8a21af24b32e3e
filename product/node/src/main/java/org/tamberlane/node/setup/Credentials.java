package org.tamberlane.node.setup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.TlsFiles;
import org.tamberlane.node.tls.NodeCertificate;
import org.tamberlane.node.tls.RaftHosts;

/**
 * Makes the keys, tokens and certificates that a fleet file names. It replaces only a role's certificate and key that
 * won't do, and keeps those beside the new ones. Where it can't make every certificate, as on a node's machine, it makes
 * nothing: a token or signing key that was made there would differ from the fleet's.
 */
public final class Credentials {
    private static final int SECRET_BYTES = 24;
    private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1");

    private final FleetConfig fleet;
    private final TlsFiles tls;
    private final List<String> done = new ArrayList<>();

    private interface Step {
        void run(Credentials credentials) throws IOException;
    }

    private Credentials(FleetConfig fleet) {
        this.fleet = fleet;
        this.tls = fleet.tls();
    }

    /** Returns a line for each thing that it did. Price keys are left out, since their exchange issues them. */
    public static List<String> createMissing(FleetConfig fleet) {
        return createMissing(fleet, Set.of());
    }

    /** @param revoked the keys that the operator gives up, as {@code config keygen --revoke} names them */
    public static List<String> createMissing(FleetConfig fleet, Set<String> revoked) {
        return run(fleet, credentials -> {
            credentials.requireAuthority();
            var pinning = new Pinning(fleet, revoked, credentials.done::add);
            credentials.createSecrets(pinning.check());
            pinning.write();
            for (Role role : fleet.roles()) {
                credentials.mendCertificate(role);
            }
        });
    }

    /** Makes a pair for trying HTTPS on this machine. It names no role, so no node's port admits it. */
    public static void createForLoopback(FleetConfig fleet, Path certFile, Path keyFile) {
        run(fleet, credentials -> credentials.save(credentials.authority().issue(null, LOOPBACK), certFile, keyFile));
    }

    private static List<String> run(FleetConfig fleet, Step step) {
        Credentials credentials = new Credentials(fleet);
        try {
            step.run(credentials);
        } catch (IOException e) {
            throw new UserError("cannot make the fleet's credentials: " + e, e);
        }
        return credentials.done;
    }

    /** Whether certificates can be made on this machine: it has the authority's key, or the fleet has no files yet. */
    static boolean canIssue(TlsFiles tls) {
        return Files.exists(tls.caFile())
                ? Files.exists(tls.authorityKeyFile())
                : rolesHere(tls).isEmpty();
    }

    /** The roles whose certificate or key is on this machine. */
    static List<Role> rolesHere(TlsFiles tls) {
        return Stream.of(Role.values())
                .filter(role -> Files.exists(tls.certFile(role)) || Files.exists(tls.keyFile(role)))
                .toList();
    }

    private void requireAuthority() {
        if (canIssue(tls)) {
            return;
        }
        for (Role role : fleet.roles()) {
            faultOf(role).ifPresent(fault -> {
                throw new UserError(
                        fault + "\nNothing was made. A new certificate needs tls.ca_file and the authority's key, "
                                + tls.authorityKeyFile() + ", so run config keygen where you keep them.");
            });
        }
    }

    private void createSecrets(List<Secret> unpinnedKeys) throws IOException {
        List<Secret> secrets = new ArrayList<>(unpinnedKeys);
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

    private void mendCertificate(Role role) throws IOException {
        Optional<String> fault = faultOf(role);
        if (fault.isEmpty()) {
            return;
        }
        boolean exists = Files.exists(tls.certFile(role));
        if (exists) {
            done.add(fault.get());
        }
        Set<String> hosts = new LinkedHashSet<>(LOOPBACK);
        if (role == Role.LEDGER) {
            fleet.ledgers().forEach(ledger -> hosts.add(ledger.host()));
            hosts.addAll(dialledHosts(role));
        }
        save(authority().issue(role, hosts), tls.certFile(role), tls.keyFile(role));
        if (exists) {
            done.add("Copy both to the " + role + " machines. A node takes them up when it next starts.");
        }
    }

    private Set<String> dialledHosts(Role role) {
        return role == Role.LEDGER ? RaftHosts.of(fleet, fleet.ledgers()) : Set.of();
    }

    private Optional<String> faultOf(Role role) {
        try {
            NodeCertificate certificate = new NodeCertificate(tls, role, dialledHosts(role));
            certificate.requireTrusted();
            return FleetCheck.expiryWarning("tls.cert_file: " + tls.certFile(role), certificate.expiry());
        } catch (UserError e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private Identity authority() throws IOException {
        if (Files.exists(tls.caFile())) {
            return Identity.readAuthority(tls);
        }
        Identity authority = Identity.newAuthority();
        save(authority, tls.caFile(), tls.authorityKeyFile());
        done.add("Keep " + tls.authorityKeyFile() + " off the nodes: it admits new ones, and none of them reads it.");
        return authority;
    }

    private void save(Identity identity, Path certFile, Path keyFile) throws IOException {
        if (certFile.equals(keyFile)) {
            throw new UserError("tls.key_file: config keygen needs it to differ from cert_file");
        }
        String suffix = ".until-" + Instant.now().toEpochMilli();
        for (Path file : List.of(certFile, keyFile)) {
            if (Files.exists(file)) {
                Path kept = file.resolveSibling(file.getFileName() + suffix);
                Files.move(file, kept, StandardCopyOption.ATOMIC_MOVE);
                done.add("Kept the old " + file.getFileName() + " as " + kept);
            }
        }
        create(keyFile, identity.keyPem());
        create(certFile, identity.certificatePem());
    }

    private void create(Path file, String content) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
        done.add("Made " + file);
    }
}
