package org.tamberlane.bidder.url;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.tamberlane.auction.notice.PriceCipher;
import org.tamberlane.auction.text.Output;
import org.tamberlane.bidder.settings.Settings;
import org.tamberlane.node.config.ExchangeConfig.PriceEncryption;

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

    void write(PriceCipher cipher, byte[] token, Output<?> out) {
        List<byte[]> pairs = cipher.pairs();
        for (int place = 0; place < pairs.size(); place++) {
            out.raw(";seal=").raw(BASE64.encode(padded(pairs.get(place), place, settings.signingKeyId(), token)));
        }
    }

    /** What the seals after that position give under each signing key. A price's own signature tells which is right, if any. */
    PriceCipher open(Target win, int after) {
        byte[] token = Arrays.copyOfRange(win.bytes(), win.nameFrom(), win.nameTo());
        List<PriceCipher> candidates = new ArrayList<>();
        int to = after;
        for (int place = 0; place < PriceEncryption.MOST_PAIRS; place++) {
            int from = win.attachedValueFrom("seal", to);
            to = win.valueTo(from);
            byte[] seal = decoded(Arrays.copyOfRange(win.bytes(), from, to));
            if (seal.length != SEAL_BYTES) {
                break;
            }
            for (String keyId : settings.signingSecretsById().keySet()) {
                candidates.add(new PriceCipher(padded(seal, place, keyId, token)));
            }
        }
        return PriceCipher.anyOf(candidates);
    }

    private static byte[] decoded(byte[] base64) {
        try {
            return Base64.getUrlDecoder().decode(base64);
        } catch (IllegalArgumentException notBase64) {
            return new byte[0];
        }
    }

    /** The purpose is repeated for a later place, since two pairs under one pad would give each other away. */
    private byte[] padded(byte[] bytes, int place, String keyId, byte[] token) {
        Mac mac = macsByKeyId.computeIfAbsent(keyId, this::newMac);
        for (int times = 0; times <= place; times++) {
            mac.update(PURPOSE);
        }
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
