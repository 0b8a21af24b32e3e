package org.tamberlane.bidder.bid;

import java.util.ArrayList;
import java.util.List;
import org.tamberlane.bidder.user.StoreConnection;
import org.tamberlane.escrow.bidder.SourceWatch;
import org.tamberlane.escrow.wallet.Wallet;
import org.tamberlane.status.MatchCounts;

/**
 * What all bidding threads share.
 *
 * @param wallets one for each shard
 */
public record BidderParts(
        String region,
        CampaignIndexer campaigns,
        List<Wallet> wallets,
        SourceWatch sources,
        MatchCounts matches,
        StoreConnection store) {
    public BidderParts {
        // One kind of list, whoever calls, keeps the code that the rehearsal compiled.
        wallets = new ArrayList<>(wallets);
    }
}
