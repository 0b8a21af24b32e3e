package org.tamberlane.bench.scenario;

import java.io.IOException;

/** The steady scenario near the highest rate that this machine carries, with all bidders and the generator on it. */
final class Peak implements Scenario {
    /** What a search carried for a few seconds is seldom carried for long. */
    private static final double SHARE_OF_HIGHEST = 0.9;

    @Override
    public Findings run(Bench bench) throws IOException, InterruptedException {
        double highest = new Capacity(bench, bench.targets(), bench.options().connections)
                .from(bench.options().rate());
        bench.peakFound(SHARE_OF_HIGHEST * highest);
        SteadyRun run = SteadyRun.play(bench);
        return run.findings(_ -> {
            bench.console().figure("Highest rate carried", "%,.0f requests a second", highest);
            bench.console().keep("highest_rate", highest);
            run.printSpeed(bench.console());
        });
    }
}
