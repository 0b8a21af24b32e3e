package org.tamberlane.node.setup;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.HttpsFiles;
import org.tamberlane.node.config.LedgerConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.TlsFiles;

/** Looks past a fleet file's own text: at the files that it names, and at the failures that its layout survives. */
final class FleetCheck {
    private FleetCheck() {}

    /** What would keep nodes in these roles from working on this machine. */
    static List<String> errors(FleetConfig fleet, Collection<Role> roles) {
        List<Runnable> checks = new ArrayList<>(List.<Runnable>of(() -> checkTls(fleet.tls())));
        for (Role role : roles) {
            HttpsFiles https = switch (role) {
                case LEDGER -> fleet.adminHttps();
                case BROKER -> null;
                case BIDDER -> fleet.bidHttps();
            };
            if (https != null) {
                checks.add(role == Role.BIDDER ? https::loadForNetty : https::load);
            }
            for (Secret secret : fleet.secretsOf(role)) {
                checks.add(secret::text);
            }
        }
        List<String> errors = new ArrayList<>();
        for (Runnable check : checks) {
            try {
                check.run();
            } catch (UserError e) {
                errors.add(e.getMessage());
            }
        }
        return errors;
    }

    static List<String> warnings(FleetConfig fleet) {
        List<String> warnings = new ArrayList<>();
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
        return warnings;
    }

    private static void checkTls(TlsFiles tls) {
        List<X509Certificate> authorities = tls.authorities();
        List<X509Certificate> chain = tls.chain();
        try {
            PKIXParameters trust = new PKIXParameters(authorities.stream()
                    .map(each -> new TrustAnchor(each, null))
                    .collect(Collectors.toSet()));
            trust.setRevocationEnabled(false);
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), trust);
        } catch (GeneralSecurityException e) {
            throw new UserError("tls.cert_file: it has expired, or tls.ca_file did not sign it: " + e.getMessage(), e);
        }
        try {
            if (!isPair(Identity.read(tls.certFile(), tls.keyFile()))) {
                throw new UserError("tls.key_file: this is not the key of tls.cert_file");
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new UserError(
                    "tls.key_file: cannot read " + tls.keyFile() + " as the certificate's unencrypted PKCS #8 key", e);
        }
    }

    private static boolean isPair(Identity identity) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (identity.key().getAlgorithm()) {
                    case "EC", "ECDSA" -> "SHA256withECDSA";
                    case "RSA" -> "SHA256withRSA";
                    default -> identity.key().getAlgorithm();
                });
        signature.initSign(identity.key());
        byte[] signed = signature.sign();
        signature.initVerify(identity.certificate().getPublicKey());
        return signature.verify(signed);
    }
}
