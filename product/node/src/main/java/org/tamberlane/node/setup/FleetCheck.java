package org.tamberlane.node.setup;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import org.tamberlane.command.UserError;
import org.tamberlane.node.StartCheck;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.RegionConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.StoreConfig;
import org.tamberlane.node.link.Links;
import org.tamberlane.node.tls.NodeCertificate;
import org.tamberlane.node.tls.RaftHosts;

/**
 * Looks past a fleet file's own text. It loads what the file names with the code that nodes start with, and weighs the
 * failures that its layout survives.
 */
final class FleetCheck {
    /** The same notice as the alert gives. */
    private static final Duration RENEW_WITHIN = Duration.ofDays(30);

    private final FleetConfig fleet;
    private final Set<String> errors = new LinkedHashSet<>();
    private final List<String> warnings = new ArrayList<>();

    private final boolean credentialsAreSound;

    /** Checks for nodes in these roles, where the ledger's certificate must serve these ledger nodes. */
    FleetCheck(FleetConfig fleet, Collection<Role> roles, Collection<LedgerConfig> ledgers) {
        this.fleet = fleet;
        for (Role role : roles) {
            attempt(() -> checkTls(role, role == Role.LEDGER ? RaftHosts.of(fleet, ledgers) : Set.of()));
            HttpsFiles.of(fleet, role).ifPresent(https -> attempt(() -> checkHttps(https)));
            fleet.secretsOf(role).forEach(secret -> attempt(secret::text));
        }
        credentialsAreSound = errors.isEmpty();
        roles.forEach(role -> attempt(() -> fleet.requireUserKey(role)));
        if (roles.contains(Role.BIDDER) || roles.contains(Role.PROFILES)) {
            checkStores();
        }
        for (StartCheck start : ServiceLoader.load(StartCheck.class)) {
            if (roles.contains(start.role())) {
                attempt(() -> checkStart(start));
            }
        }
        weighLayout();
        warnings.addAll(CookieCheck.warnings(fleet));
        fleet.ledgers().stream()
                .filter(fleet::exposesAdminTokens)
                .findFirst()
                .ifPresent(ledger -> warnings.add(FleetConfig.plainAdminRefusal(ledger)));
    }

    /** What would keep a node from working on this machine. */
    Set<String> errors() {
        return errors;
    }

    /** Whether an error is about a certificate or a secret. */
    boolean lacksCredentials() {
        return !credentialsAreSound;
    }

    List<String> warnings() {
        return warnings;
    }

    static Optional<String> expiryWarning(String certificate, Instant expiry) {
        return expiry.isBefore(Instant.now().plus(RENEW_WITHIN))
                ? Optional.of(certificate + " expires at " + expiry)
                : Optional.empty();
    }

    private void attempt(Runnable check) {
        try {
            check.run();
        } catch (UserError e) {
            errors.add(e.getMessage());
        }
    }

    /** A node's machine needs only its own region's files, and the authority's machine has those of all. */
    private void checkStores() {
        List<String> faults = new ArrayList<>();
        for (RegionConfig region : fleet.regions()) {
            try {
                Optional.ofNullable(region.profileStore()).ifPresent(StoreConfig::checkFiles);
            } catch (UserError e) {
                faults.add(String.valueOf(e.getMessage()));
            }
        }
        boolean isNeededHere = faults.size() == fleet.regions().size() || Credentials.canIssue(fleet.tls());
        (isNeededHere ? errors : warnings).addAll(faults);
    }

    private void checkStart(StartCheck start) {
        try {
            start.check(fleet);
            warnings.addAll(start.warnings(fleet));
        } catch (IOException | UncheckedIOException e) {
            throw new UserError("data_dir: cannot read a " + start.role() + "'s folder: " + e, e);
        }
    }

    private void checkTls(Role role, Set<String> hosts) {
        NodeCertificate certificate = new NodeCertificate(fleet.tls(), role, hosts);
        certificate.requireTrusted();
        new Links(certificate).close();
        expiryWarning("tls.cert_file: " + fleet.tls().certFile(role), certificate.expiry())
                .ifPresent(warnings::add);
    }

    private void checkHttps(HttpsFiles https) {
        Instant expiry = https.requireAcceptable(https.chain(), Instant.now());
        https.loadForNetty();
        expiryWarning(https.setting() + ".cert_file: " + https.certFile(), expiry)
                .ifPresent(warnings::add);
    }

    private void weighLayout() {
        int replicas = fleet.ledgers().size();
        fleet.ledgers().stream()
                .collect(groupingBy(LedgerConfig::region, TreeMap::new, counting()))
                .forEach((region, count) -> {
                    if (2 * count >= replicas) {
                        warnings.add("ledgers: " + region + " has " + count + " of " + replicas
                                + ", so losing it stops bidding everywhere");
                    }
                });
        fleet.regions().stream()
                .filter(region -> fleet.brokersIn(region.name()).size() == 1)
                .forEach(region -> warnings.add("brokers: " + region.name()
                        + " has only one, so its bidders depend on another region while that restarts"));
    }
}
