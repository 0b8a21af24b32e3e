package org.tamberlane.node.setup;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Pem;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.config.TlsFiles;
import org.tamberlane.node.tls.CertificateNames;

/** A certificate and its private key. */
record Identity(X509Certificate certificate, PrivateKey key) {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);
    private static final Duration NODE_LIFE = Duration.ofDays(825);

    static Identity newAuthority() throws IOException {
        KeyPair keys = newKeys();
        X500Principal name = new X500Principal(
                "CN=Tamberlane fleet authority " + UUID.randomUUID().toString().substring(0, 8));
        X509v3CertificateBuilder draft = draft(name, name, keys, AUTHORITY_LIFE)
                .addExtension(Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(idOf(keys.getPublic())))
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        return new Identity(sign(draft, keys.getPrivate()), keys.getPrivate());
    }

    /** Makes an identity that this one signs. Without a role, no node admits it. */
    Identity issue(@Nullable Role role, Collection<String> hosts) throws IOException {
        KeyPair keys = newKeys();
        List<GeneralName> names = new ArrayList<>();
        for (String host : hosts) {
            names.add(new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
        }
        if (role != null) {
            names.add(new GeneralName(GeneralName.uniformResourceIdentifier, CertificateNames.uriOf(role)));
        }
        X500Principal subject = new X500Principal("CN=Tamberlane " + (role == null ? "HTTPS" : role));
        X509v3CertificateBuilder draft = draft(certificate.getSubjectX500Principal(), subject, keys, NODE_LIFE)
                .addExtension(Extension.authorityKeyIdentifier, false, new AuthorityKeyIdentifier(keyId()))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(names.toArray(GeneralName[]::new)));
        return new Identity(sign(draft, key), keys.getPrivate());
    }

    /** While the authority is being changed its file holds two, and the key says which one signs. */
    static Identity readAuthority(TlsFiles tls) {
        for (X509Certificate certificate : Pem.certificates("tls.ca_file", tls.caFile())) {
            Optional<PrivateKey> key = Pem.keyIfOf("tls.ca_file", tls.authorityKeyFile(), certificate);
            if (key.isPresent()) {
                return new Identity(certificate, key.get());
            }
        }
        throw new UserError("tls.ca_file: " + tls.authorityKeyFile() + " is not the key of any authority in it");
    }

    String certificatePem() throws IOException {
        return pem(certificate);
    }

    String keyPem() throws IOException {
        return pem(new JcaPKCS8Generator(key, null));
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().toString();
    }

    /** By which a client tells two authorities apart. A user's own may have any. */
    private byte[] keyId() throws IOException {
        byte[] stated = certificate.getExtensionValue(Extension.subjectKeyIdentifier.getId());
        return stated == null
                ? idOf(certificate.getPublicKey())
                : SubjectKeyIdentifier.getInstance(JcaX509ExtensionUtils.parseExtensionValue(stated))
                        .getKeyIdentifier();
    }

    private static byte[] idOf(PublicKey key) {
        return new BcX509ExtensionUtils()
                .createSubjectKeyIdentifier(SubjectPublicKeyInfo.getInstance(key.getEncoded()))
                .getKeyIdentifier();
    }

    private static String pem(Object content) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(content);
        }
        return text.toString();
    }

    private static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Valid from well before now, so that a machine whose clock is behind can still join. */
    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, KeyPair keys, Duration life) {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, new SecureRandom()),
                Date.from(now.minus(Duration.ofDays(30))),
                Date.from(now.plus(life)),
                subject,
                keys.getPublic());
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey signer) throws IOException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
        } catch (CertificateException | OperatorCreationException e) {
            throw new IOException("cannot sign with the authority's key, which must be an EC key", e);
        }
    }
}
