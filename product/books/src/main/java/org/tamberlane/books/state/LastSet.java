package org.tamberlane.books.state;

import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Merge.Part;

/**
 * The ledger time by which an edit last set each part of one campaign, even to the value that it had. No snapshot holds
 * this, so replicas differ in it, and no command may depend on it.
 */
public final class LastSet {
    /** For a part that no edit has set since the campaign was created or loaded. */
    private long earlierMillis;

    private long createdMillis = Long.MIN_VALUE;
    private long @Nullable [] millisByPart;

    LastSet(long loadedMillis) {
        earlierMillis = loadedMillis;
    }

    public boolean anySince(Set<Part> parts, long sinceMillis) {
        long[] millis = millisByPart;
        return parts.stream()
                .anyMatch(part -> (millis == null ? earlierMillis : millis[part.ordinal()]) >= sinceMillis);
    }

    public boolean wasCreatedSince(long sinceMillis) {
        return createdMillis >= sinceMillis;
    }

    void noteCreation() {
        createdMillis = earlierMillis;
        earlierMillis = Long.MIN_VALUE;
    }

    void note(Set<Part> parts, long nowMillis) {
        if (millisByPart == null) {
            millisByPart = new long[Part.values().length];
            Arrays.fill(millisByPart, earlierMillis);
        }
        for (Part part : parts) {
            millisByPart[part.ordinal()] = nowMillis;
        }
    }
}
