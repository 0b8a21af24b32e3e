/**
 * What happens in a run. {@code Simulation} picks a {@code Scenario} by the seed, and each has a {@code Script}.
 * Start at {@code FaultScript}.
 *
 * <ul>
 *   <li>Traffic and notices: {@code Exchange}.
 *   <li>Edits: {@code Advertisers} choose them, and an {@code Operator} sends them.
 *   <li>Trouble: {@code Faults}, {@code Partitions} and {@code SectorFaults}.
 *   <li>All choices come from {@code Dice}, so a further draw changes what every seed does.
 * </ul>
 */
package org.tamberlane.simulator.scenario;
