package org.tamberlane.promisecheck.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What one check found. A check that saw no case has not held. */
public final class Verdict {
    private final String name;
    private final List<String> examples = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private long cases;
    private long violations;

    Verdict(String name) {
        this.name = name;
    }

    void expect(boolean kept, Supplier<String> evidence) {
        cases++;
        if (!kept && violations++ < 8) {
            examples.add(evidence.get());
        }
    }

    Verdict note(String text) {
        notes.add(text);
        return this;
    }

    /** Notes how close the slowest case came to its limit. Both are in microseconds. */
    Verdict closest(long took, long limit) {
        long spare = 100 * (limit - took) / limit;
        return note("the slowest took %d ms of %d, with %d%% to spare%s"
                .formatted(took / 1000, limit / 1000, spare, spare < 20 ? ": UNDER A FIFTH" : ""));
    }

    String name() {
        return name;
    }

    boolean violated() {
        return violations > 0;
    }

    public boolean held() {
        return cases > 0 && violations == 0;
    }

    @Override
    public String toString() {
        String result = violated() ? "VIOLATED in " + violations + " of" : held() ? "held in" : "NOT EXERCISED:";
        var text = new StringBuilder(name + ": " + result + " " + cases + " cases");
        notes.forEach(note -> text.append("\n    ").append(note));
        examples.forEach(example -> text.append("\n  ! ").append(example));
        return text.toString();
    }
}
