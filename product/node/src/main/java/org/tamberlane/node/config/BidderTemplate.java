package org.tamberlane.node.config;

import java.time.Duration;

/**
 * What every bidder starts from, since the fleet file does not list them.
 *
 * @param threads zero for one a processor
 * @param idleTimeout how long an exchange's connection may stay unused
 * @param maxConnectionAge after which a client is asked to open a new connection
 * @param namesConnectionAge whether the fleet file sets that age, which then holds however even the load is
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
        boolean namesConnectionAge,
        Duration drainNotice,
        boolean kernelGuard) {}
