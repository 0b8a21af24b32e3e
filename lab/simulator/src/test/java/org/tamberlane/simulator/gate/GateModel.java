package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongFunction;

/** Plays the scripted runs, then the seeds below a limit, and describes the first that is unsafe. An unknown stall throws. */
public final class GateModel implements LongFunction<Optional<String>> {
    private int knownStalls;

    /** How many runs so far have ended with the longest log on no node that may stand. */
    public int knownStalls() {
        return knownStalls;
    }

    @Override
    public Optional<String> apply(long seeds) {
        String run = "";
        try {
            for (ScriptedRun.Script script : ScriptedRun.SCRIPTS) {
                run = script.name();
                new ScriptedRun(script).run();
            }
            for (long seed = 0; seed < seeds; seed++) {
                for (RandomRun.Members members : RandomRun.Members.values()) {
                    run = "seed " + seed + " with members " + members;
                    knownStalls += new RandomRun(seed, members).run() ? 0 : 1;
                }
            }
            return Optional.empty();
        } catch (History.Unsafe e) {
            return Optional.of(run + ": " + e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (IllegalStateException e) {
            throw new IllegalStateException(run + ": " + e.getMessage(), e);
        }
    }
}
