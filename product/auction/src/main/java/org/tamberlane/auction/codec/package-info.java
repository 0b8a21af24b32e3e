/**
 * The only package that knows OpenRTB's layout. Start at {@code OpenRtbDecoder}.
 *
 * <ul>
 *   <li>It has a reader for each part of a request, such as {@code ImpReader}, {@code ContextReader} and
 *       {@code PrivacyReader}.
 *   <li>{@code PageReader} and {@code UserIdReader} only note where their objects stand, and go back if a campaign
 *       asks.
 *   <li>Responses: {@code JsonEncoder}, with {@code MacroValues} and {@code BidExt}. {@code ProtobufEncoder}
 *       translates its output.
 * </ul>
 */
package org.tamberlane.auction.codec;
