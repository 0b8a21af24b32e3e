package org.tamberlane.auction.request;

/** Decodes the bodies of one format. Belongs to one thread. */
public interface RequestDecoder {
    /**
     * Clears the request and fills it. Parts of it are decoded when they are asked for, so the body must stay as it is meanwhile.
     * Throws {@link MalformedRequest} if the body is not a bid request, or is past one of the {@link Limits}.
     */
    void decode(byte[] body, int offset, int length, BidRequest request);

    /** Reads only the losses that a body reports, as far as it can. */
    void decodeFeedback(byte[] body, int offset, int length, Feedback losses);
}
