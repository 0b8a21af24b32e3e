/**
 * A request as plain data, which is filled again for the next so that it leaves no garbage. Start at
 * {@code BidRequest}.
 *
 * <ul>
 *   <li>What campaigns target: {@code Context}, {@code Page}, {@code Segments} and {@code User}.
 *   <li>What is for sale: each {@code Imp}, with a {@code Slot} for each format, its {@code Floor}, its
 *       {@code Quantity} and each {@code Deal}.
 *   <li>What the publisher forbids: {@code CreativeLimits}.
 *   <li>What we refuse to read: {@code Limits}.
 * </ul>
 */
package org.tamberlane.auction.request;
