package org.tamberlane.delivery.market;

import org.tamberlane.escrow.message.LeaseMessage;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.simulator.world.BidderNode;
import org.tamberlane.simulator.world.Node;
import org.tamberlane.simulator.world.Observer;

/** Counts the messages that keep leases and permits going, and the account entries in them on each level. */
public final class LeaseTraffic implements Observer {
    public record Count(long messages, long bidderEntries, long ledgerEntries) {}

    private long messages;
    private long bidderEntries;
    private long ledgerEntries;

    public Count soFar() {
        return new Count(messages, bidderEntries, ledgerEntries);
    }

    @Override
    public void said(Node from, Node to, Message message) {
        if (message instanceof NoticeMessage.Notices
                || message instanceof NoticeMessage.Receipts
                || message instanceof NoticeMessage.BidsSent) {
            return;
        }
        messages++;
        int entries = switch (message) {
            case LeaseMessage.Renewal renewal -> renewal.reports().size();
            case LeaseMessage.Reply reply ->
                reply.grants().size() + reply.listings().size();
            default -> 0;
        };
        if (from instanceof BidderNode || to instanceof BidderNode) {
            bidderEntries += entries;
        } else {
            ledgerEntries += entries;
        }
    }
}
