/**
 * The admin API's reports on money. Each class whose name ends in Routes is a place to start.
 *
 * <ul>
 *   <li>Spend from the books: {@code SpendRoutes} reads each campaign's {@code CampaignDays}, and {@code SpendGroups}
 *       sums them by a {@code Grouping}. {@code OldMonths} covers the days that have expired.
 *   <li>Spend from the win log, for what the books keep no totals of: {@code LoggedSpend}.
 *   <li>Single wins and events: {@code WinRoutes}, with a {@code WinFilter}, a {@code WinCursor} and a printer for
 *       each.
 *   <li>Who changed what: {@code ChangeRoutes}. Currencies: {@code RateRoutes}.
 * </ul>
 */
package org.tamberlane.admin.finance;
