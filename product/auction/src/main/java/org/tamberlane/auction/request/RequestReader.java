package org.tamberlane.auction.request;

import org.tamberlane.auction.json.Effort;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.json.MalformedRequest;

/** Reads bodies into one reused {@link BidRequest}. Belongs to one thread. */
public final class RequestReader {
    private final Effort effort = new Effort();
    private final JsonValues body = new JsonValues(effort);
    private final JsonValues embedded = new JsonValues(effort);
    private final BidRequest request = new BidRequest(body);

    /** What was last read. Parts of it are decoded when they are asked for, so the body's bytes must not have changed. */
    public BidRequest request() {
        return request;
    }

    /** Throws {@link MalformedRequest} if the body is not a bid request, or is past one of the {@link Limits}. */
    public void read(byte[] bytes, int offset, int length) {
        if (length > Limits.BODY_BYTES) {
            throw new MalformedRequest("the body is longer than " + Limits.BODY_BYTES + " bytes");
        }
        if (!body.openObject(bytes, offset, length)) {
            throw new MalformedRequest("the body is not a JSON object");
        }
        effort.allow(Limits.EFFORT);
        try {
            request.read(body, embedded);
        } catch (Effort.Exhausted e) {
            request.abandon();
        }
        effort.allow(Long.MAX_VALUE); // What is left to decode is short.
    }
}
