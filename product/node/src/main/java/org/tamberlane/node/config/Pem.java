package org.tamberlane.node.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;
import org.tamberlane.command.UserError;

/** Reads certificates and keys. A file that can't be used is a {@link UserError} that names its setting. */
public final class Pem {
    private Pem() {}

    public static List<X509Certificate> certificates(String setting, Path file) {
        try {
            List<X509Certificate> found = new ArrayList<>();
            for (Object block : blocks(file)) {
                if (block instanceof X509CertificateHolder certificate) {
                    found.add(new JcaX509CertificateConverter().getCertificate(certificate));
                }
            }
            if (found.isEmpty()) {
                throw new UserError(setting + ": " + file + " holds no PEM certificate");
            }
            return found;
        } catch (IOException | DecoderException | GeneralSecurityException e) {
            throw new UserError(setting + ": cannot read " + file + " as PEM certificates", e);
        }
    }

    /** The key of this certificate. */
    public static PrivateKey key(String setting, Path file, X509Certificate certificate) {
        return keyIfOf(setting, file, certificate)
                .orElseThrow(() -> new UserError(setting + ": " + file + " is not the key of its certificate"));
    }

    /** Empty if the file holds another certificate's key. */
    public static Optional<PrivateKey> keyIfOf(String setting, Path file, X509Certificate certificate) {
        byte[] encoded = encodedKey(setting, file);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            PrivateKey key = KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
            Signature signature = Signature.getInstance(
                    switch (algorithm) {
                        case "EC" -> "SHA256withECDSA";
                        case "RSA" -> "SHA256withRSA";
                        default -> algorithm;
                    });
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signed) ? Optional.of(key) : Optional.empty();
        } catch (GeneralSecurityException e) {
            return Optional.empty();
        }
    }

    /** A chain ends with the first of its certificates to expire. */
    public static Instant expiryOf(List<X509Certificate> chain) {
        return chain.stream()
                .map(each -> each.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** In PKCS #8, whichever of the three usual forms the file has. */
    private static byte[] encodedKey(String setting, Path file) {
        String problem = setting + ": cannot read " + file + " as an unencrypted key in PKCS #8, PKCS #1 or SEC 1";
        try {
            for (Object block : blocks(file)) {
                if (block instanceof PrivateKeyInfo key) {
                    return key.getEncoded();
                } else if (block instanceof PEMKeyPair pair) {
                    return pair.getPrivateKeyInfo().getEncoded();
                }
            }
            throw new UserError(problem);
        } catch (IOException | DecoderException e) {
            throw new UserError(problem, e);
        }
    }

    /** One file may hold keys, parameters and certificates, in any order. */
    private static List<Object> blocks(Path file) throws IOException {
        try (var in = new PEMParser(Files.newBufferedReader(file, StandardCharsets.ISO_8859_1))) {
            List<Object> blocks = new ArrayList<>();
            for (Object block = in.readObject(); block != null; block = in.readObject()) {
                blocks.add(block);
            }
            return blocks;
        }
    }
}
