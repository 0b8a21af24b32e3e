package org.tamberlane.bidder;

import java.net.InetAddress;
import org.tamberlane.http.HttpListener;
import org.tamberlane.node.Balanced;
import org.tamberlane.node.config.BidderTemplate;

/** A bidder's weight is its request threads' spare time. Time that they spend waiting for a processor is not spare. */
record BidderWeight(HttpListener listener, BidderTemplate settings) implements Balanced {
    @Override
    public int weight() {
        return Math.clamp(Math.round(MOST_WEIGHT * (1 - listener.busyShare())), 1, MOST_WEIGHT);
    }

    @Override
    public void advise(InetAddress balancer, double share) {
        if (share > 0) {
            listener.giveUpConnections(balancer, share);
        } else if (!settings.namesConnectionAge()) {
            listener.keepConnections(balancer);
        }
    }
}
