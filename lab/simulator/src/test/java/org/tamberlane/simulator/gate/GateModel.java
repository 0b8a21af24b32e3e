package org.tamberlane.simulator.gate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** Plays the scripted runs, then the seeds below a limit, and describes the first that is unsafe. A stall throws. */
public final class GateModel implements LongFunction<Optional<String>> {
    @Override
    public Optional<String> apply(long seeds) {
        String run = "";
        try {
            for (Map.Entry<String, ScriptedRun.Script> script : ScriptedRun.SCRIPTS) {
                run = script.getKey();
                new ScriptedRun().run(script.getValue());
            }
            for (long seed = 0; seed < seeds; seed++) {
                run = "seed " + seed;
                new RandomRun(seed).run();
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
