/**
 * What a campaign's lists and markup mean, for the auction and for the checks of a write alike. Start at
 * {@code Flaws}.
 *
 * <ul>
 *   <li>Lists: {@code Entries} gives each entry a {@code Reading}, by {@code PropertyNames}, {@code AppStores},
 *       {@code PageCopies} and {@code Categories}.
 *   <li>Text that a spreadsheet or an encoding has spoilt: {@code Damage} and {@code Misreading}.
 *   <li>Markup: {@code BannerMarkup} and {@code Vast} say what it shows, {@code Declarations} joins that with the
 *       creative's fields, and {@code HttpLoads} finds what is not secure.
 *   <li>What we put into it: {@code Macros}, {@code TrackerPlaces} and {@code ClickDomains}.
 * </ul>
 */
package org.tamberlane.campaign.meaning;
