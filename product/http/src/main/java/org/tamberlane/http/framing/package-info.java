/**
 * Turns bytes into HTTP requests, and answers into bytes. Start at {@code RequestReader}.
 *
 * <ul>
 *   <li>In: a {@code RequestHead}, which {@code KnownHeads} may have seen before, leads to a {@code Request} or a
 *       {@code Refusal}. {@code RefusedLine} keeps the first line, which may be a win.
 *   <li>Compressed bodies: {@code Gunzip}, once {@code BlockCounter} has found them cheap enough.
 *   <li>Out: a fixed {@code Answer}, or {@code JsonResponseEncoder} and {@code Gzip}. {@code GzipStream} is for logs.
 * </ul>
 */
package org.tamberlane.http.framing;
