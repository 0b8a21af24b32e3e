package org.tamberlane.simulator.world;

import java.util.function.Supplier;
import org.tamberlane.books.BooksSettings;
import org.tamberlane.books.pacing.Pacer;

/**
 * The shape of a simulated fleet. The ledger has five replicas, spread over the regions.
 *
 * @param tickMillis how often nodes look at their clocks; 10 in production
 * @param startWallMillis the true wall time at which the run starts
 * @param pacer makes the pacer of each new leader
 */
public record Layout(
        int regions,
        int brokersPerRegion,
        int bidders,
        int shards,
        long tickMillis,
        long startWallMillis,
        BooksSettings settings,
        Supplier<Pacer> pacer) {}
