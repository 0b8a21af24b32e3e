package org.tamberlane.escrow.bidder;

import java.util.function.Predicate;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.notice.NoticeCommitter;
import org.tamberlane.escrow.notice.NoticeOutcome;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.escrow.wallet.WindowNotes;

/** All that a bidder's control thread does for one shard: it joins the wallet to the notice committer. */
public final class BidderShard {
    /** How often to call {@link #tick}. */
    public static final long TICK_MILLIS = 10;

    /** The same while it {@link #isSettled}. A renewal is due at each, and shares a packet with the notices. */
    public static final long SETTLED_TICK_MILLIS = 100;

    /** Links open in any order. Taking the first broker, and then moving to the best, would fill two leases. */
    private static final long BEST_BROKER_WAIT_NANOS = 1_500 * Terms.NANOS_PER_MILLI;

    private static final int NOTES_PER_TICK = 1_000;

    private final Wallet wallet;
    private final NoticeCommitter committer;
    private final Predicate<String> isConnected;
    private final NoticeRoute route;
    private long unlinkedNanos;
    private boolean searching;

    /** {@code isConnected} tells whether the link to a broker is open. */
    public BidderShard(Wallet wallet, NoticeCommitter committer, Predicate<String> isConnected, long nowNanos) {
        this.wallet = wallet;
        this.committer = committer;
        this.isConnected = isConnected;
        this.route = new NoticeRoute(wallet, isConnected, nowNanos);
        this.unlinkedNanos = nowNanos;
    }

    public Wallet wallet() {
        return wallet;
    }

    public NoticeCommitter committer() {
        return committer;
    }

    public void tick(long nowNanos) {
        tellOfLostWindows();
        String broker = route.choose(committer.awaitsReceipts(), nowNanos);
        committer.favour(wallet::isRecalled, nowNanos);
        committer.tick(broker, wallet.newestStampMillis(), wallet.newestTerms(), nowNanos);
        String stamping = wallet.newestStampBroker();
        committer.sendClaims(isConnected.test(stamping) ? stamping : broker, wallet.newestStampMillis(), nowNanos);
        wallet.setBidShare(committer.bidShare());
        wallet.setHasKeptWins(committer.hasKeptWins());
        searching = searching || hasAwaitedBestBroker(nowNanos);
        if (searching) {
            wallet.tick(nowNanos);
        }
    }

    /** The wait counts from the first link, since handshakes take a cold and starved process seconds. */
    private boolean hasAwaitedBestBroker(long nowNanos) {
        if (wallet.isWarmingUp() && wallet.brokers().stream().noneMatch(isConnected)) {
            unlinkedNanos = nowNanos;
        }
        return isConnected.test(wallet.broker()) || nowNanos - unlinkedNanos >= BEST_BROKER_WAIT_NANOS;
    }

    /** A notice that is shed comes back at once, so only so many are tried. */
    private void tellOfLostWindows() {
        WindowNotes notes = wallet.windowNotes();
        for (int left = wallet.isUsingLease() ? NOTES_PER_TICK : 0; left > 0; left--) {
            Notice notice = notes.nextToTell();
            if (notice == null) {
                return;
            }
            committer.submit(notice, (_, outcome) -> notes.told(notice, outcome == NoticeOutcome.SAVED), 0);
        }
    }

    /** Stops bidding for good, and gets ready for the process to end. */
    public void close(long nowNanos) {
        wallet.close(nowNanos);
        committer.hurry();
    }

    /** Whether nothing waits for the next tick but the usual renewal and new notices. Any message may end that. */
    public boolean isSettled(long nowNanos) {
        return wallet.isSettled(nowNanos) && committer.isKeepingUp();
    }

    public void receive(String broker, Message message, long nowNanos) {
        if (message instanceof NoticeMessage.Receipts receipts) {
            route.gaveReceipts(broker, nowNanos);
            committer.receive(receipts, nowNanos);
        } else {
            wallet.receive(broker, message, nowNanos);
        }
    }
}
