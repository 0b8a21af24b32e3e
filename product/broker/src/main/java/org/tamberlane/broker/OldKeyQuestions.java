package org.tamberlane.broker;

import org.tamberlane.escrow.wire.WireWriter;
import org.tamberlane.node.link.Link;
import org.tamberlane.node.link.LinkListener;

/**
 * A bidder of 0.2.0-beta.2 asks its brokers which signing keys the others have, and on a fresh disk it does not bid until
 * one answers. This answers that it knows of none, and passes all other frames on.
 */
record OldKeyQuestions(LinkListener rest) implements LinkListener {
    /** The mark that starts both question and answer, an empty list of keys, and a flag. */
    private static final byte[] ANSWER =
            new WireWriter().number(52).number(0).flag(true).toBytes();

    @Override
    public void opened(Link link) {
        rest.opened(link);
    }

    @Override
    public void received(Link link, byte[] frame) {
        if (frame.length > 0 && frame[0] == ANSWER[0]) {
            var _ = link.send(ANSWER);
        } else {
            rest.received(link, frame);
        }
    }

    @Override
    public void closed(Link link) {
        rest.closed(link);
    }
}
