/**
 * Runs one shard's pure books on a ledger node, with threads, clocks and Raft. Start at {@code HostedShard}.
 *
 * <ul>
 *   <li>The state behind the log: {@code ShardBooks}. The leader's thread: {@code ShardLeader}. The brokers' links:
 *       {@code ShardEndpoint}.
 *   <li>An edit: {@code BlockingEdit} has it embargoed, {@code Submitter} takes it to the leader, and it waits there
 *       in {@code AdminEntries}.
 *   <li>Keeping imports from filling the log: the leader's {@code BulkWindow}, and each replica's {@code BulkCredit}.
 *   <li>Time: {@code MachineClock}, {@code ClockReporter} and {@code ClockReports}.
 * </ul>
 */
package org.tamberlane.ledger.shard;
