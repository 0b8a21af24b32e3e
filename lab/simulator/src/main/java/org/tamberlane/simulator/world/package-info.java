/**
 * A fleet on virtual time, with no traffic or faults of its own. Start at {@code World}.
 *
 * <ul>
 *   <li>Processes around the product's code: {@code BidderNode}, {@code BrokerNode}, and {@code LedgerNode} with a
 *       {@code Replica} of each shard.
 *   <li>Models: {@code Scheduler} of time, {@code Network} and {@code Uplink} of links, {@code ShardLog} of Raft, and
 *       {@code VirtualDisk} of a spool's drive.
 *   <li>Admins' calls: {@code EditCall} and {@code GroupCall}. Checks watch through an {@code Observer}.
 * </ul>
 */
package org.tamberlane.simulator.world;
