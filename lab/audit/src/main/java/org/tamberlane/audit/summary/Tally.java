package org.tamberlane.audit.summary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts offences and keeps the first few as evidence. */
public final class Tally {
    private static final int EXAMPLES_KEPT = 5;

    public long count;
    public List<String> examples = new ArrayList<>();

    public void add(Supplier<String> example) {
        count++;
        if (examples.size() < EXAMPLES_KEPT) {
            examples.add(example.get());
        }
    }

    public void addAll(Tally other) {
        count += other.count;
        other.examples.stream().limit(EXAMPLES_KEPT - examples.size()).forEach(examples::add);
    }
}
