package org.tamberlane.node.link;

import org.jspecify.annotations.Nullable;
import org.tamberlane.escrow.flow.Lane;
import org.tamberlane.node.config.Role;

/**
 * Two connections to one peer, which its listener sees as one link. Control has one to itself, so it never waits for TCP to
 * widen its window or to repeat a lost packet of bulk. The peer takes them for two links, and answers on the one that asked.
 */
final class LinkPair {
    private final LinkListener listener;
    private volatile @Nullable Link bulk;
    private volatile @Nullable Joined joined;

    LinkPair(LinkListener listener) {
        this.listener = listener;
    }

    /** The link is open while this connection is. */
    LinkListener forControl() {
        return new End() {
            @Override
            public void opened(Link control) {
                var opened = new Joined(control);
                joined = opened;
                listener.opened(opened);
            }

            @Override
            public void closed(Link control) {
                Joined lost = joined;
                joined = null;
                if (lost != null) {
                    listener.closed(lost);
                }
            }
        };
    }

    /** Until this one is open, bulk shares the other. */
    LinkListener forBulk() {
        return new End() {
            @Override
            public void opened(Link link) {
                bulk = link;
            }

            @Override
            public void closed(Link link) {
                bulk = null;
                // Frames may have been lost, of which only a closed link tells the listener.
                Joined open = joined;
                if (open != null && open.hasUsedBulk) {
                    open.close();
                }
            }
        };
    }

    private abstract class End implements LinkListener {
        @Override
        public void received(Link link, byte[] frame) {
            Joined open = joined;
            if (open != null) {
                listener.received(open, frame);
            }
        }
    }

    private final class Joined implements Link {
        private final Link control;
        volatile boolean hasUsedBulk;

        Joined(Link control) {
            this.control = control;
        }

        @Override
        public boolean send(byte[] frame, Lane lane, @Nullable Object subject) {
            Link other = bulk;
            if (lane == Lane.CONTROL || other == null) {
                return control.send(frame, lane, subject);
            }
            hasUsedBulk = true;
            return other.send(frame, lane, subject);
        }

        @Override
        public void close() {
            control.close();
        }

        @Override
        public Role role() {
            return control.role();
        }

        @Override
        public String peer() {
            return control.peer();
        }
    }
}
