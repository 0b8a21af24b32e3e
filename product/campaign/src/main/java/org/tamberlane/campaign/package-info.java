/**
 * Campaigns and money, as plain values. Start at {@code Campaign}.
 *
 * <ul>
 *   <li>What a bidder needs of one: its {@code Offer}, with {@code Targeting}, {@code Pricing}, {@code UserRules} and
 *       each {@code Creative}.
 *   <li>Advertisers and orders: {@code Group}.
 *   <li>Amounts: {@code Money} and {@code Factor}, and for other currencies {@code Rates} and {@code Conversion}.
 *   <li>Users: {@code FrequencyCap}, and the layout of a {@code Profile}.
 * </ul>
 */
package org.tamberlane.campaign;
