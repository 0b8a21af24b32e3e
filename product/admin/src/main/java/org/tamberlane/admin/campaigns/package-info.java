/**
 * Reads and writes campaigns and models. An {@code Edit} is what a user asked for, a {@code Change} is one that has
 * been checked, and {@code Writer} takes changes to the log.
 *
 * <ul>
 *   <li>One campaign: {@code CampaignRoutes} and {@code Editor}.
 *   <li>A file: {@code BulkRoutes} has {@code BulkPlan} check every row, and {@code BulkCommit} commit them within the
 *       {@code BulkGate}.
 *   <li>A campaign's order and advertiser: {@code Joinings}.
 * </ul>
 */
package org.tamberlane.admin.campaigns;
