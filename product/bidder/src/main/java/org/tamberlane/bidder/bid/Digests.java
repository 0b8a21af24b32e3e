package org.tamberlane.bidder.bid;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.CampaignCodec;

/** A digest of all that each slot's row was made from but its flight and price, to tell when it need not be made again. For one thread at a time. */
final class Digests {
    private static final int BYTES = 16;

    private final MessageDigest sha256;
    private byte[] bySlot = {};

    Digests() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Whether the slot's row was made from an encoded offer that is like this one. */
    boolean has(int slot, Offer outline, byte[] offer) {
        return isAt(slot, digest(outline, offer));
    }

    /** Notes an encoded offer's digest, and returns whether it differs from the slot's last. */
    boolean update(int slot, Offer outline, byte[] offer) {
        byte[] digest = digest(outline, offer);
        boolean differs = !isAt(slot, digest);
        System.arraycopy(digest, 0, bySlot, slot * BYTES, BYTES);
        return differs;
    }

    private byte[] digest(Offer outline, byte[] offer) {
        int details = CampaignCodec.outlineLength(offer);
        sha256.update((outline.id() + ' ' + outline.zoneName() + ' ' + outline.pricing()).getBytes(UTF_8));
        sha256.update(offer, details, offer.length - details);
        return sha256.digest();
    }

    private boolean isAt(int slot, byte[] digest) {
        bySlot = ByteArrays.grow(bySlot, (slot + 1) * BYTES);
        return Arrays.equals(digest, 0, BYTES, bySlot, slot * BYTES, (slot + 1) * BYTES);
    }

    void forget(int slot) {
        if (slot < bySlot.length / BYTES) {
            Arrays.fill(bySlot, slot * BYTES, (slot + 1) * BYTES, (byte) 0);
        }
    }
}
