/**
 * Finds the few campaigns that could match a request, dearest first.
 *
 * <ul>
 *   <li>Writing: {@code IndexWriter} has {@code RowWriter} make a campaign's row, and files it under its
 *       {@code Anchors} in the {@code Postings} of a {@code Layer}. It then publishes a {@code CampaignIndex}.
 *   <li>Reading: {@code Candidates} looks up the {@code RequestKeys}, and merges their {@code Lists} into a
 *       {@code Shortlist}.
 *   <li>Passing over a campaign without reading its row: {@code Signature}, {@code Fingerprints}, {@code Sieve},
 *       {@code Exclusions} and {@code Timetable}.
 * </ul>
 */
package org.tamberlane.auction.index;
