/**
 * Decides whether one campaign may bid on one imp, and at what price. Start at {@code CampaignRules}, which judges an
 * {@code Opportunity} and fills a {@code Fit}. For speed, a campaign's rules are {@code Clauses} in one row of longs,
 * so each class here both writes its clauses and judges them.
 *
 * <ul>
 *   <li>Targeting: {@code Audience}, {@code Schedule}, {@code Seats}, and {@code ProfileRules} for what needs the
 *       user's profile.
 *   <li>Creatives: {@code Ad} for all formats, then {@code BannerAd}, {@code MediaAd} or {@code NativeAssets}, and
 *       {@code ServingRules} and {@code Pods}.
 *   <li>Prices: {@code Pricer} applies modifiers and a {@code Model}.
 *   <li>Short cuts for the index: {@code PriceBounds} and {@code ExclusionKeys}.
 * </ul>
 */
package org.tamberlane.auction.rules;
