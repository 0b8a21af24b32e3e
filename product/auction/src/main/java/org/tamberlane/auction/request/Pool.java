package org.tamberlane.auction.request;

import java.util.Arrays;
import java.util.function.Supplier;
import org.tamberlane.auction.text.MalformedRequest;

/** A bounded list whose items are reused from one request to the next. */
public final class Pool<T> {
    /** More than this is rare enough to allocate, and would let odd requests pin memory. */
    private static final int MAX_KEPT = 32;

    private static final Object[] NONE = {};

    private final Supplier<T> factory;
    private final int limit;
    private final String plural;
    private Object[] items = NONE;
    private int size;

    Pool(Supplier<T> factory, int limit, String plural) {
        this.factory = factory;
        this.limit = limit;
        this.plural = plural;
    }

    public int size() {
        return size;
    }

    @SuppressWarnings("unchecked")
    public T get(int index) {
        return (T) items[index];
    }

    /** The item still holds what an earlier request put in it. */
    public T add() {
        if (size == limit) {
            throw new MalformedRequest("more than " + limit + " " + plural);
        }
        if (size == items.length) {
            grow();
        }
        return get(size++);
    }

    public void removeLast() {
        size--;
    }

    public void clear() {
        if (size > MAX_KEPT) {
            items = Arrays.copyOf(items, MAX_KEPT);
        }
        size = 0;
    }

    private void grow() {
        items = Arrays.copyOf(items, size + 1 + size / 4);
        for (int i = size; i < items.length; i++) {
            items[i] = factory.get();
        }
    }
}
