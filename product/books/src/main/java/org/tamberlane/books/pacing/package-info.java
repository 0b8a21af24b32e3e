/**
 * Decides how fast each campaign's money is lent. It only proposes, and the books enforce the budgets. Start at
 * {@code Pacer}.
 *
 * <ul>
 *   <li>Who gets money: {@code DemandPacer} meets the brokers' wants, and {@code StandingBids} sizes what bidders keep
 *       ready.
 *   <li>How much may be out: a {@code Throttle} follows the campaign's {@code Plan}. {@code GroupMoney} and
 *       {@code LongHolds} limit that further.
 *   <li>Wins still to come: {@code WinEstimator} joins {@code ExchangeDelays} with each campaign's
 *       {@code CampaignResults}.
 *   <li>The price of a {@code lowest_cost} campaign: {@code PriceSteering} and {@code PriceController}.
 * </ul>
 */
package org.tamberlane.books.pacing;
