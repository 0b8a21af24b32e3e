/**
 * Judges a run, with no arithmetic of the ledger's. A broken promise throws a {@code Violation}, and a fleet that
 * does not recover a {@code Stall}. Start at {@code ExchangeBooks}.
 *
 * <ul>
 *   <li>What should be: each {@code SentBid}, summed in a {@code CampaignModel} or a {@code GroupModel}.
 *   <li>What is compared with it: a class whose name ends in Checks for each promise, and {@code TakenWins}.
 *   <li>That there was something to judge: {@code Tally}.
 * </ul>
 */
package org.tamberlane.simulator.check;
