package org.tamberlane.auction.key;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToIntFunction;

/**
 * Lets campaigns share equal arrays, such as their banner sizes, so that those stay in the processor's cache. It
 * remembers a fixed number, and an array that it has forgotten is merely not shared. Any thread may use it.
 */
public final class CommonArrays<A> {
    private static final int REMEMBERED = 1 << 12;

    private final AtomicReferenceArray<A> recent = new AtomicReferenceArray<>(REMEMBERED);
    private final ToIntFunction<A> hash;

    public CommonArrays(ToIntFunction<A> hash) {
        this.hash = hash;
    }

    /** An array with the same content. Neither may be changed afterwards. */
    public A share(A array) {
        int place = HashCommon.mix(hash.applyAsInt(array)) & (REMEMBERED - 1);
        A known = recent.get(place);
        if (Objects.deepEquals(known, array)) {
            return known;
        }
        recent.set(place, array);
        return array;
    }
}
