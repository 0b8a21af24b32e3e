package org.tamberlane.exchange.record;

import java.util.List;

/**
 * A bid request, named by its stream and number in the workload, and what came back.
 *
 * @param exchange the name under which it was sent
 * @param writtenMicros read just after its last byte was written. It left between {@code sentMicros} and this, and the
 *     two are far apart only if the generator was paused. If the bidder's closing of the connection may have
 *     overwritten the answer's receive time, it is moved up to leave only the wait that is certain
 */
public record Answer(
        int stream,
        long number,
        Bidder bidder,
        String exchange,
        long dueMicros,
        long sentMicros,
        long writtenMicros,
        long endMicros,
        int status,
        List<Bid> bids)
        implements Event {}
