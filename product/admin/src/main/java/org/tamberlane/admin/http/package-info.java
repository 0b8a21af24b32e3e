/**
 * What all calls of the admin API share. {@code Router} finds a request's {@code Route}, checks its token, and gives
 * the handler a {@code Call}. The handler answers with a {@code Reply} or a {@code Download}, or throws a
 * {@code Problem}.
 *
 * <ul>
 *   <li>Writes: {@code ConditionalWrite} owns the key, the {@code VersionCondition}, the {@code Fence} and the retries.
 *   <li>Limits: {@code Admission} gives each {@code Lane} of calls its own, so that no kind keeps another waiting.
 * </ul>
 */
package org.tamberlane.admin.http;
