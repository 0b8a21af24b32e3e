package org.tamberlane.node.config;

import java.time.Duration;

/**
 * What every bidder starts from, since the fleet file does not list them.
 *
 * @param threads zero for one a processor
 * @param idleTimeout how long an exchange's connection may stay unused
 * @param maxConnectionAge after which a client is asked to open a new connection
 * @param drainNotice how long a bidder goes on accepting connections after SIGTERM
 * @param kernelGuard whether the timer that cancels a late send may be that of io_uring
 */
public record BidderTemplate(
        String listen,
        int httpPort,
        int bidPort,
        int threads,
        Duration idleTimeout,
        Duration maxConnectionAge,
        Duration drainNotice,
        boolean kernelGuard) {}
