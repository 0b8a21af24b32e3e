/**
 * What a shard's log can hold, and what comes of it. Start at {@code Command}.
 *
 * <ul>
 *   <li>Money: {@code LeaseCommand}, {@code NoticeCommand} and {@code PacerCommand}.
 *   <li>Admins' edits: {@code EditCommand}, whose {@code CampaignWrite} has a {@code Guard} and may be a
 *       {@code Merge}, and {@code GroupCommand} and {@code UserCommand}.
 *   <li>The books' own life: {@code TimeCommand} and {@code EpochCommand}.
 *   <li>Bytes: {@code CommandCodec} for a {@code LogEntry}, and {@code ResultCodec} for a {@code Result}.
 * </ul>
 */
package org.tamberlane.books.command;
