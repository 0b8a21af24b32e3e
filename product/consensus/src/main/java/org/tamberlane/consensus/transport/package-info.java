/**
 * Carries Raft's messages between replicas, and checks what Ratis is not trusted with, which the module's README.md
 * lists. Start at {@code ShardGuard}.
 *
 * <ul>
 *   <li>Connections: {@code GuardedTransport}, {@code RaftPort} and a {@code Peer} for each replica.
 *       {@code OriginHeaders} keeps other ledgers out.
 *   <li>A leader: {@code Appender}, {@code Heartbeats} and {@code SnapshotSender} send, and {@code Leadership} knows
 *       whether it still leads.
 *   <li>A follower: {@code LogWrites} knows what is on disk, and {@code SnapshotIntake} takes a snapshot.
 *   <li>Elections: {@code VoteRequests} and {@code Voters}. {@code Strain}, {@code FailedTerms} and
 *       {@code VoteRehearsal} allow for slow nodes.
 *   <li>The start-up gate's questions: {@code Prober} and {@code Messages}.
 * </ul>
 */
package org.tamberlane.consensus.transport;
