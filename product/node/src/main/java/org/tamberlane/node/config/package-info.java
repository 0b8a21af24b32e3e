/**
 * The fleet file and the secrets that it names. Start at {@code FleetReader}, which has the settings and their
 * defaults.
 *
 * <ul>
 *   <li>Reading: {@code Yaml} parses the file, each {@code Setting} knows its place for error messages, and
 *       {@code ExchangeReader} reads an exchange over its {@code ExchangeProfiles}.
 *   <li>The result: {@code FleetConfig}, with a record for each part. {@code BidderTemplate} and a command line make
 *       a {@code BidderConfig}.
 *   <li>Secrets: {@code Secret}, {@code Pem} and {@code Signing}. {@code Fingerprints} notices a key that has changed
 *       or gone too soon.
 * </ul>
 */
package org.tamberlane.node.config;
