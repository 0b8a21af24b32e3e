package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.bidder.settings.Settings;

/**
 * Lets a win URL carry the price keys of its bid, so that any bidder can read its price after they have been replaced. They
 * are hidden under a pad of their own length, an HMAC of the token by its signing key. So a seal fits no other bid. Each
 * thread needs its own.
 */
final class SealedPriceKeys {
    private static final String HMAC = "HmacSHA512";
    private static final int SEAL_BYTES = 64;
    private static final byte[] PURPOSE = "price keys ".getBytes(US_ASCII);
    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private final Settings settings;
    private final Map<String, Mac> macsByKeyId = new HashMap<>();

    SealedPriceKeys(Settings settings) {
        this.settings = settings;
    }

    byte[] seal(PriceCipher cipher, byte[] token) {
        return BASE64.encode(padded(cipher.keys(), settings.signingKeyId(), token));
    }

    /** What the seal gives under each signing key. A price's own signature tells which of those is right, if any. */
    List<PriceCipher> open(Target win, int sealFrom) {
        byte[] seal;
        try {
            seal = Base64.getUrlDecoder().decode(Arrays.copyOfRange(win.bytes(), sealFrom, win.valueTo(sealFrom)));
        } catch (IllegalArgumentException notBase64) {
            return List.of();
        }
        if (seal.length != SEAL_BYTES) {
            return List.of();
        }
        byte[] token = Arrays.copyOfRange(win.bytes(), win.nameFrom(), win.nameTo());
        return settings.signingSecretsById().keySet().stream()
                .map(keyId -> new PriceCipher(padded(seal, keyId, token)))
                .toList();
    }

    private byte[] padded(byte[] bytes, String keyId, byte[] token) {
        Mac mac = macsByKeyId.computeIfAbsent(keyId, this::newMac);
        mac.update(PURPOSE);
        byte[] result = mac.doFinal(token);
        for (int i = 0; i < SEAL_BYTES; i++) {
            result[i] ^= bytes[i];
        }
        return result;
    }

    private Mac newMac(String keyId) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(settings.signingSecretsById().get(keyId), HMAC));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + HMAC, e);
        }
    }
}
