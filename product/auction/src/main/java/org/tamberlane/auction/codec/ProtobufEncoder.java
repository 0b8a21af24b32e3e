package org.tamberlane.auction.codec;

import org.tamberlane.auction.Bid;
import org.tamberlane.auction.ResponseEncoder;
import org.tamberlane.auction.protobuf.ProtobufValues;
import org.tamberlane.auction.protobuf.Shape;
import org.tamberlane.auction.protobuf.Transcoder;
import org.tamberlane.auction.settings.ExchangeSettings;
import org.tamberlane.auction.text.Output;

/** Encodes responses in protobuf, by way of their JSON, so that the index keeps each ad once. Belongs to one thread. */
public final class ProtobufEncoder implements ResponseEncoder {
    private final JsonEncoder encoder = new JsonEncoder();
    private final Transcoder transcoder;

    /** @param request holds the request that is being answered */
    public ProtobufEncoder(ProtobufValues request) {
        transcoder = new Transcoder(request);
    }

    @Override
    public Output<?> encode(Bid[] bids, int count, ExchangeSettings exchange) {
        Output<?> json = encoder.encode(bids, count, exchange);
        return transcoder.transcode(Shape.BID_RESPONSE, json.bytes(), 0, json.length());
    }
}
