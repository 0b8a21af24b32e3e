/**
 * One shard's state, and the rules that change it. Start at {@code ShardState}, which gives each command to its
 * handler.
 *
 * <ul>
 *   <li>Money: {@code Leases} grants into {@code Accounts}, as far as {@code Budget} allows, and {@code Sums} checks
 *       each move. {@code Periods} finds the money that lapses, less what {@code Claimants} keeps.
 *   <li>Notices: {@code NoticeHandler} asks {@code Outcomes} what each one is. {@code FirstWins} and
 *       {@code Corrections} record it, {@code Charges} moves its money, and {@code WinTotals} writes its row.
 *       {@code KnownWins} and {@code WinArchive} tell repeats.
 *   <li>Wins that come too late: {@code FinalDays}, {@code DeferredWins}, {@code RefusedBills} and
 *       {@code RestoreWriteOffs}.
 *   <li>Edits: {@code EditHandler} and {@code CampaignEdits} change the {@code CampaignTable}. {@code EditOrder} and
 *       {@code Marks} keep fences, and {@code RecentEdits} tells repeats.
 *   <li>Advertisers and orders: {@code GroupHandler}, {@code GroupBook} and {@code Membership}.
 *   <li>Time: {@code TimeHandler} moves the {@code Timeline} and the {@code WallClock}, and {@code Calendar} takes each
 *       campaign through its {@code Days}.
 *   <li>Restores and upgrades: {@code EpochHandler}. Snapshots: {@code SnapshotLayout}.
 * </ul>
 */
package org.tamberlane.books.state;
