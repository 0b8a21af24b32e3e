/**
 * An HTTP/1.1 server for answers that have deadlines. {@code HttpListener} starts it, and {@code Worker} is the place
 * to start reading.
 *
 * <ul>
 *   <li>The usual path: a {@code Connection} reads, its {@code AnswerQueue} calls the {@code RequestHandler}, which
 *       uses a {@code Responder}, and the {@code Outbox} sends.
 *   <li>Answers that come later: {@code Postponed} requests wait for their handler, {@code Answers} takes those of
 *       other threads, and {@code Places} bounds them.
 *   <li>Sharing a turn: {@code Rations}, by each connection's {@code Traffic}.
 *   <li>A connection's start and end: {@code HandshakeLoop} and {@code Retirement}.
 * </ul>
 */
package org.tamberlane.http;
