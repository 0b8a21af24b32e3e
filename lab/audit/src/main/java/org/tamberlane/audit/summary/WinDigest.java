package org.tamberlane.audit.summary;

import it.unimi.dsi.fastutil.HashCommon;

/** A sum over a set of wins that does not depend on their order. A lost, doubled or altered win changes it. */
public record WinDigest(long wins, long charged, long hash) {
    public static final WinDigest EMPTY = new WinDigest(0, 0, 0);

    public static WinDigest of(String bidId, long cost, long charged, long fees) {
        long hash = HashCommon.murmurHash3(HashCommon.murmurHash3(cost + 1) + charged) + HashCommon.murmurHash3(fees);
        for (int i = 0; i < bidId.length(); i++) {
            hash = HashCommon.murmurHash3(hash + bidId.charAt(i));
        }
        return new WinDigest(1, charged, hash);
    }

    public WinDigest plus(WinDigest other) {
        return new WinDigest(wins + other.wins, charged + other.charged, hash + other.hash);
    }
}
