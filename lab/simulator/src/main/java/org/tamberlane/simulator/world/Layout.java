package org.tamberlane.simulator.world;

import org.tamberlane.books.command.BooksSettings;

/**
 * The shape of a simulated fleet. The ledger has five replicas.
 *
 * @param serverTickMillis how often replicas and brokers look at their clocks; 10 to 35 in production
 * @param bidderTickMillis the same for bidders; 10 in production
 * @param startWallMillis the true wall time at which the run starts
 * @param settings what every node's fleet file says at first
 */
public record Layout(
        Geography geography,
        int shards,
        long serverTickMillis,
        long bidderTickMillis,
        long startWallMillis,
        BooksSettings settings) {}
