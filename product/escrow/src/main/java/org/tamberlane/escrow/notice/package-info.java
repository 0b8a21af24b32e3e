/**
 * Takes a bidder's notices to the ledger, and never drops a win. Start at {@code NoticeCommitter}.
 *
 * <ul>
 *   <li>The usual path: {@code Intake} packs notices into batches, {@code RecentWins} keeps each win on disk meanwhile,
 *       and {@code NoticeSender} repeats a batch until it has its receipts.
 *   <li>Wins with no receipt in time: {@code PendingWins} offers them to the ledger and to the {@code SpoolDisk}.
 *   <li>Keeping their money held: {@code ClaimSender} says what they reserved, {@code ClaimSummary} fits that into a
 *       message, and {@code ClaimRepeater} carries it.
 *   <li>Bidding less when the ledger can't keep up: {@code BidThrottle}.
 * </ul>
 */
package org.tamberlane.escrow.notice;
