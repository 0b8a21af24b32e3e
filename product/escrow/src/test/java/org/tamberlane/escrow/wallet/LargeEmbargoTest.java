package org.tamberlane.escrow.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Feed;
import org.tamberlane.escrow.message.LeaseMessage.Opened;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.LedgerTerms;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.message.PermitTerms;
import org.tamberlane.escrow.message.Standing;
import org.tamberlane.escrow.message.Stops;

/** A large advertiser's embargo lasts through many replies, on the thread that keeps the permit. */
class LargeEmbargoTest {
    private static final int CAMPAIGNS = 100;

    private final List<Integer> announced = new ArrayList<>();
    private final Feed<Listing> listings = new Feed<>();
    private final WalletLease lease = new WalletLease(
            new Opened(0, 1, 1),
            "broker",
            listings,
            new Demand.Table(0),
            new WindowNotes(0, WindowNotes.Disk.NONE),
            new Wallet.Listener() {
                @Override
                public void defined(List<Definition> definitions) {}

                @Override
                public void worthTrying(int campaign) {
                    announced.add(campaign);
                }
            },
            0);

    @Test
    void aReplyTouchesOnlyTheCampaignsThatEnterOrLeaveIt() {
        from(0).forEach(number ->
                listings.add(new Listing(number + 1L, number, 1, 0, true, 1, 1_000, false, 0, Standing.ONE)));
        lease.open(null, 1, 0);
        reply(from(1), false);
        assertThat(bidding()).containsExactly(0);

        assertThat(reply(from(1), false)).isEmpty();
        assertThat(reply(List.of(), true)).isEmpty();
        assertThat(bidding()).containsExactly(0);

        assertThat(reply(from(2), false)).containsExactly(1);
        assertThat(bidding()).containsExactly(0, 1);

        assertThat(reply(List.of(0), false)).containsAll(from(2));
        assertThat(bidding()).isEqualTo(from(1));
    }

    /** Returns the campaigns that it announced. */
    private List<Integer> reply(List<Integer> embargoed, boolean moreListings) {
        var reply = new Reply(
                0,
                1,
                lease.nextRenewal(0).sequence(),
                new PermitTerms(1_000_000_000, 1, 1, embargoed),
                false,
                Stops.NONE,
                List.of(),
                List.of(),
                moreListings,
                LedgerTerms.UNKNOWN,
                1,
                false,
                0);
        assertThat(lease.take(reply, 0)).isTrue();
        announced.clear();
        lease.finishReply(reply, 0);
        return announced;
    }

    private List<Integer> bidding() {
        return from(0).stream().filter(lease.permit()::isWorthTrying).toList();
    }

    private static List<Integer> from(int first) {
        return IntStream.range(first, CAMPAIGNS).boxed().toList();
    }
}
