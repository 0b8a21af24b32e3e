/**
 * Everything that nodes say to each other about money. Start at {@code Message}, which {@code Wire} turns into bytes.
 *
 * <ul>
 *   <li>Leases: a {@code LeaseMessage} takes each account's {@code Report} up, and brings a {@code Grant}, each new
 *       {@code Listing} and the {@code PermitTerms} down.
 *   <li>Votes and embargoes: {@code QuorumMessage}.
 *   <li>Outcomes: a {@code NoticeMessage} has a {@code Notice} of each {@code Bid} in {@code PackedNotices}, or
 *       brings a {@code Receipt}. A {@code Claim} keeps the money of those that wait.
 *   <li>Campaigns and models: {@code DefinitionMessage}, from a {@code Feed}.
 *   <li>A class whose name ends in Run packs many items of one kind.
 * </ul>
 */
package org.tamberlane.escrow.message;
