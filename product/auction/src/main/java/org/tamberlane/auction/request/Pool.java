package org.tamberlane.auction.request;

import java.util.ArrayList;
import java.util.function.Supplier;
import org.tamberlane.auction.json.MalformedRequest;

/** A bounded list whose items are reused from one request to the next. */
public final class Pool<T extends Pool.Item> {
    /** An object that can return to its first state. */
    public interface Item {
        void clear();
    }

    /** More than this is rare enough to allocate, and would let odd requests pin memory. */
    private static final int MAX_KEPT = 32;

    private final ArrayList<T> items = new ArrayList<>();
    private final Supplier<T> factory;
    private final int limit;
    private final String plural;
    private int size;

    Pool(Supplier<T> factory, int limit, String plural) {
        this.factory = factory;
        this.limit = limit;
        this.plural = plural;
    }

    public int size() {
        return size;
    }

    public T get(int index) {
        return items.get(index);
    }

    T add() {
        if (size == limit) {
            throw new MalformedRequest("more than " + limit + " " + plural);
        }
        if (size == items.size()) {
            items.add(factory.get());
        }
        T item = items.get(size++);
        item.clear();
        return item;
    }

    void removeLast() {
        size--;
    }

    void clear() {
        if (items.size() > MAX_KEPT) {
            items.subList(MAX_KEPT, items.size()).clear();
        }
        size = 0;
    }
}
