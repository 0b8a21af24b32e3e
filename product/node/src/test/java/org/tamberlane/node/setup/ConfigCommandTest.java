package org.tamberlane.node.setup;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemReader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.Node;
import org.tamberlane.node.TestFleet;
import org.tamberlane.node.config.FleetConfig;
import picocli.CommandLine;

class ConfigCommandTest {
    @TempDir
    Path dir;

    private Path file;

    /** Of the last command. */
    private int status;

    @BeforeEach
    void copyExample() throws IOException {
        file = TestFleet.create(dir);
    }

    /** OpenSSL tries only the first authority of a name, unless key identifiers tell them apart. */
    @Test
    void aCertificateNamesItsAuthoritysKey() throws IOException {
        Identity one = Identity.newAuthority();
        Identity other = Identity.newAuthority();
        var issued = new X509CertificateHolder(encoded(one.issue(null, List.of("localhost"))));

        assertThat(one.certificate().getSubjectX500Principal())
                .isNotEqualTo(other.certificate().getSubjectX500Principal());
        assertThat(AuthorityKeyIdentifier.fromExtensions(issued.getExtensions()).getKeyIdentifierOctets())
                .isEqualTo(SubjectKeyIdentifier.fromExtensions(new X509CertificateHolder(encoded(one)).getExtensions())
                        .getKeyIdentifier());
    }

    private static byte[] encoded(Identity identity) throws IOException {
        return new PemReader(new StringReader(identity.certificatePem()))
                .readPemObject()
                .getContent();
    }

    @Test
    void theExampleIsValidOnceItHasKeys() throws IOException {
        assertThat(run("check")).contains("is valid").doesNotContain("warning");
        assertThat(Files.getPosixFilePermissions(secret("ledger.key")))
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

        Files.copy(other.resolve("ledger.key"), secret("ledger.key"), REPLACE_EXISTING);
        assertThat(run("check")).contains("tls.key_file: ", "is not the key");

        Files.copy(other.resolve("ledger.pem"), secret("ledger.pem"), REPLACE_EXISTING);
        assertThat(run("check")).contains("tls.ca_file did not sign it");
    }

    @Test
    void warnsOfARegionThatTheLedgerCannotLose() throws IOException {
        TestFleet.edit(file, "us-west-ledger-1, region: us-west", "us-east-ledger-3, region: us-east");

        assertThat(run("check")).contains("warning: ledgers: us-east has 3 of 5");
    }

    @Test
    void warnsOfACookieThatBrowsersWouldDiscard() throws IOException {
        String plain = Files.readString(file);
        assertThat(run("check")).doesNotContain("cookie_domain");
        Files.writeString(file, plain + "\ncookie_domain: .Notices.example.com\n");
        assertThat(run("check")).doesNotContain("cookie_domain");
        Files.writeString(file, plain + "\ncookie_domain: otices.example.com\n");
        assertThat(run("check")).contains("warning: cookie_domain: otices.example.com does not cover us-east.notices");
        Files.writeString(file, plain + "\ncookie_domain: co.uk\n");
        assertThat(run("check")).contains("warning: cookie_domain: co.uk is a public suffix");
    }

    @Test
    void warnsOfAdminTokensInClearOffLoopback() throws IOException {
        TestFleet.edit(file, TestFleet.ADMIN_HTTPS, "");
        assertThat(run("check")).contains("warning: admin_https: ", "--admin-plain-http");
    }

    @Test
    void keygenNeverGivesAnIdInUseAnotherValue() throws IOException {
        Path pins = dir.resolve("signing.fingerprints");
        String pinned = Files.readString(pins);

        Files.writeString(secret("signing-1"), "another value".repeat(3));
        assertThat(run("keygen")).contains("holds another value");
        Files.delete(secret("signing-1"));
        assertThat(run("keygen")).contains("signing-1 is missing").doesNotContain("Made");
        assertThat(pins).hasContent(pinned);
        TestFleet.edit(file, "    - {id: 1,", "    - {id: 2, file: secrets/signing-2}\n    - {id: 1,");
        assertThat(run("keygen")).contains("signing-1 is missing", "Made " + secret("signing-2"));
        assertThat(pins).content().contains(pinned.lines().toList().get(1), "2=");
        Files.delete(pins);
        assertThat(run("keygen")).contains("signing-1 is missing", "Nothing was made");

        assertThat(secret("signing-1")).doesNotExist();
    }

    @Test
    void keygenPinsTheKeysOfAnOlderFleetAndLeavesItsFileAlone() throws IOException {
        Path pins = dir.resolve("signing.fingerprints");
        String pinned = Files.readString(pins);
        String fleet = Files.readString(file);
        Files.delete(pins);

        assertThat(run("keygen").lines()).singleElement().asString().contains("signing.fingerprints");
        assertThat(pins).hasContent(pinned);
        assertThat(file).hasContent(fleet);
    }

    @Test
    void keygenPinsANewKeyAndFreesARevokedId() throws IOException {
        assertThat(run("keygen", "--revoke=1")).contains("take key 1 out of signing.keys first");
        assertThat(run("keygen", "--revoke=one")).contains("takes a signing key's id or user-key");
        TestFleet.edit(file, "{id: 1, file: secrets/signing-1}", "{id: 2, file: secrets/signing-2}");
        TestFleet.edit(file, "sign_with: 1", "sign_with: 2");
        assertThat(run("keygen")).contains("key 1 is missing", "--revoke 1");
        assertThat(secret("signing-2")).doesNotExist();

        run("keygen", "--revoke=1");

        assertThat(FleetConfig.read(file).signing().fingerprints().byId()).containsOnlyKeys(2);
        FleetConfig.read(file).signing().requirePinned();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSigningKeyMayGoOnlyOnceItsLastConversionIsDue(boolean hasOlderFingerprints) throws IOException {
        Path pins = dir.resolve("signing.fingerprints");
        if (hasOlderFingerprints) {
            TestFleet.edit(pins, "signer=1", "");
        }
        TestFleet.edit(file, "    - {id: 1,", "    - {id: 2, file: secrets/signing-2}\n    - {id: 1,");
        TestFleet.edit(file, "sign_with: 1", "sign_with: 2");
        assertThat(run("keygen")).contains("Key 1 stops signing");
        Instant due = FleetConfig.read(file)
                .signing()
                .fingerprints()
                .neededUntilById()
                .get(1);
        assertThat(Duration.between(Instant.now(), due))
                .isBetween(Duration.ofDays(31).minusMinutes(10), Duration.ofDays(31));

        TestFleet.edit(file, "    - {id: 1, file: secrets/signing-1}", "");
        assertThat(run("keygen")).contains("Put it back until " + due);
        TestFleet.edit(pins, due.toString(), Instant.now().toString());
        run("keygen");

        assertThat(FleetConfig.read(file).signing().fingerprints().byId()).containsOnlyKeys(2);
    }

    @Test
    void lostFingerprintsShortenNoKeysWait() throws IOException {
        TestFleet.edit(file, "    - {id: 1,", "    - {id: 2, file: secrets/signing-2}\n    - {id: 1,");
        TestFleet.edit(file, "sign_with: 1", "sign_with: 2");
        run("keygen");
        Files.delete(dir.resolve("signing.fingerprints"));
        run("keygen");

        TestFleet.edit(file, "    - {id: 1, file: secrets/signing-1}", "");
        assertThat(run("keygen")).contains("Put it back until");
    }

    @ParameterizedTest
    @ValueSource(strings = {"9", "user-key"})
    void keygenFailsToRevokeAKeyThatTheFleetNeverHad(String name) {
        assertThat(run("keygen", "--revoke=" + name)).contains("knows no such key");
        assertThat(status).isNotZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"signing-1", "user-key"})
    void keygenDoesTheRestButFailsIfAPinnedKeyIsMissing(String name) throws IOException {
        addProfiles();
        assertThat(status).isZero();
        Files.delete(secret(name));
        Files.delete(secret("ledger.pem"));

        assertThat(run("keygen")).contains(name + " is missing", "Made " + secret("ledger.pem"));
        assertThat(status).isNotZero();
    }

    @Test
    void keygenNeverMakesTheUserKeyAnew() throws IOException {
        addProfiles();
        Files.delete(secret("user-key"));

        assertThat(run("keygen")).contains("user-key is missing");
        Files.delete(dir.resolve("signing.fingerprints"));
        assertThat(run("keygen")).contains("user-key is missing", "Nothing was made");

        assertThat(secret("user-key")).doesNotExist();
        assertThat(run("keygen", "--revoke=user-key")).contains("Made " + secret("user-key"));
    }

    @Test
    void theUserKeyChangesOnlyIfItIsRevokedAndThenNeverComesBack() throws IOException {
        addProfiles();
        String first = Files.readString(secret("user-key"));
        Files.writeString(secret("user-key"), "another value".repeat(3));
        assertThat(List.of(run("check"), run("keygen"))).allMatch(said -> said.contains("holds another value"));

        run("keygen", "--revoke=user-key");
        assertThat(run("check")).contains("is valid");

        Files.writeString(secret("user-key"), first);
        assertThat(List.of(run("check"), run("keygen", "--revoke=user-key")))
                .allMatch(said -> said.contains("holds a revoked key"));
    }

    private void addProfiles() throws IOException {
        Files.writeString(file, Files.readString(file) + TestFleet.PROFILES);
        assertThat(run("keygen")).contains("Made " + secret("user-key"));
    }

    @Test
    void keygenRenewsACertificateAndKeepsEverythingElse() throws IOException {
        String authority = Files.readString(secret("ca.pem"));
        String signingKey = Files.readString(secret("signing-1"));
        Files.delete(secret("ledger.pem"));
        Files.delete(secret("ledger.key"));

        assertThat(run("keygen").lines()).hasSize(2);
        assertThat(secret("ca.pem")).hasContent(authority);
        assertThat(secret("signing-1")).hasContent(signingKey);
        assertThat(run("check")).contains("is valid");
    }

    @Test
    void aLedgerHostThatTheCertificateLacksFailsUntilKeygenMendsIt() throws IOException {
        String before = Files.readString(secret("ledger.pem"));
        TestFleet.edit(file, "ledger-1.eu-west.example.com", "10.1.2.3");

        assertThat(run("check")).contains("ledger.pem does not name 10.1.2.3");
        assertThat(run("check", "--name", "us-west-ledger-1")).contains("is valid");
        FleetConfig fleet = FleetConfig.read(file);
        assertThatThrownBy(() -> new Node<>(file, fleet, fleet.ledger("eu-west-ledger-1")))
                .hasMessageContaining("does not name 10.1.2.3");

        assertThat(run("keygen"))
                .contains("does not name 10.1.2.3", "Made " + secret("ledger.pem"))
                .doesNotContain("broker");
        assertThat(run("check")).contains("is valid");
        assertThat(run("keygen")).isEqualTo("Nothing was missing.\n");
        try (Stream<Path> files = Files.list(secret(""))) {
            assertThat(files.filter(each -> each.toString().contains("ledger.pem.until-")))
                    .singleElement()
                    .satisfies(kept -> assertThat(kept).hasContent(before));
        }
    }

    @Test
    void aRouteToARaftPortIsAHostToo() throws IOException {
        TestFleet.edit(
                file,
                "{name: us-west,",
                "{name: us-west, routes: {'ledger-1.eu-west.example.com:9301': 'tunnel.example:1'},");

        assertThat(run("check")).contains("does not name tunnel.example");
        run("keygen");
        assertThat(run("check")).contains("is valid");
    }

    @Test
    void aCertificateOfAnotherRoleOrOfNoneFailsUntilKeygenMendsIt() throws IOException {
        Files.copy(secret("bidder.pem"), secret("broker.pem"), REPLACE_EXISTING);
        Files.copy(secret("bidder.key"), secret("broker.key"), REPLACE_EXISTING);
        Credentials.createForLoopback(FleetConfig.read(file), secret("bidder.pem"), secret("bidder.key"));

        assertThat(run("check"))
                .contains("must name urn:tamberlane:role:broker", "must name urn:tamberlane:role:bidder");
        run("keygen");
        assertThat(run("check")).contains("is valid");
    }

    @Test
    void keygenReplacesNothingWithoutTheAuthoritysKey() throws IOException {
        String before = Files.readString(secret("ledger.pem"));
        Files.delete(secret("ca.pem.key"));
        TestFleet.edit(file, "ledger-1.eu-west.example.com", "new.example.com");

        assertThat(run("keygen")).contains("does not name new.example.com", "the authority's key");
        assertThat(secret("ledger.pem")).hasContent(before);
    }

    @Test
    void aBiddersMachineIsCheckedAsOneAndIsNotSentToKeygen() throws IOException {
        keepOnlyABiddersSecrets();
        assertThat(run("check")).contains("Checked only for: bidder.", "is valid");
        assertThat(run("check", "--role", "LEDGER")).contains("ledger.pem is missing");

        Files.delete(secret("signing-1"));
        assertThat(run("check"))
                .contains("signing.keys[0].file: cannot read", "Copy what is missing")
                .doesNotContain("tamberlane config keygen", "is valid");
    }

    @ParameterizedTest
    @ValueSource(strings = {"signing-1", "ca.pem", "bidder.pem"})
    void keygenWritesNothingOnABiddersMachine(String alsoMissing) throws IOException {
        keepOnlyABiddersSecrets();
        Files.delete(secret(alsoMissing));
        List<Path> before = secrets();

        assertThat(run("keygen")).contains("Nothing was made");
        assertThat(secrets()).isEqualTo(before);
    }

    @Test
    void aFileThatNamesOneCertificateGetsOneForEachRole() throws IOException {
        TestFleet.edit(file, "{role}.pem", "node.pem");
        TestFleet.edit(file, "{role}.key", "node.key");

        assertThat(run("check")).contains("bidder-node.pem is missing");
        run("keygen");
        assertThat(run("check")).contains("is valid");
    }

    @Test
    void noticesAnHttpsKeyOfAnotherCertificate() throws IOException {
        TestFleet.edit(file, "key_file: secrets/ledger.key", "key_file: secrets/broker.key");

        assertThat(run("check")).contains("admin_https.key_file: ", "is not the key");
    }

    @ParameterizedTest
    @CsvSource({"RSA, SHA256withRSA, RSA PRIVATE KEY", "EC, SHA256withECDSA, EC PRIVATE KEY"})
    void readsAnOlderFormOfKeyInOneFileWithItsCertificate(String algorithm, String signature, String label)
            throws Exception {
        assertThat(useForHttps(algorithm, signature)).content().startsWith("-----BEGIN " + label);

        assertThat(run("check")).contains("is valid");
    }

    @Test
    void refusesAnHttpsCertificateThatBrowsersCannotUse() throws Exception {
        useForHttps("Ed25519", "Ed25519");

        assertThat(run("check")).contains("bid_https.cert_file: ", "use RSA or ECDSA");
    }

    private Path useForHttps(String algorithm, String signature) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        if (algorithm.equals("EC")) {
            // The JDK's keys would be written without their curve.
            generator = KeyPairGenerator.getInstance(algorithm, new BouncyCastleProvider());
            generator.initialize(256);
        }
        KeyPair keys = generator.generateKeyPair();
        var name = new X500Name("CN=localhost");
        Instant now = Instant.now();
        X509CertificateHolder certificate = new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, Date.from(now), Date.from(now.plusSeconds(3_600)), name, keys.getPublic())
                .build(new JcaContentSignerBuilder(signature)
                        .setProvider(new BouncyCastleProvider())
                        .build(keys.getPrivate()));
        Path both = secret("both.pem");
        try (var out = new JcaPEMWriter(Files.newBufferedWriter(both))) {
            out.writeObject(keys.getPrivate());
            out.writeObject(certificate);
        }
        TestFleet.edit(
                file, TestFleet.ADMIN_HTTPS, "bid_https: {cert_file: secrets/both.pem, key_file: secrets/both.pem}\n");
        return both;
    }

    private void keepOnlyABiddersSecrets() throws IOException {
        for (Path each : secrets()) {
            if (each.getFileName().toString().matches("ca.pem.key|token-.*|ledger.*|broker.*")) {
                Files.delete(each);
            }
        }
    }

    private List<Path> secrets() throws IOException {
        try (Stream<Path> files = Files.list(secret(""))) {
            return files.sorted().toList();
        }
    }

    private Path secret(String name) {
        return dir.resolve("secrets").resolve(name);
    }

    private String run(String... arguments) {
        StringWriter text = new StringWriter();
        String[] withFile = Arrays.copyOf(arguments, arguments.length + 1);
        withFile[arguments.length] = file.toString();
        status = new CommandLine(new ConfigCommand())
                .setOut(new PrintWriter(text))
                .setErr(new PrintWriter(text))
                .execute(withFile);
        return text.toString();
    }
}
