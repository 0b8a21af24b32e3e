package org.tamberlane.books.leader;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Message.Claims;

/** Cuts a bidder's claims down to what the log needs. */
final class NeededClaims {
    private NeededClaims() {}

    /**
     * Leaves out the campaigns that don't exist, and the wins that are on record, as one is if its exchange has repeated
     * it at another bidder. An account stays listed, so that the claims have stood without a break.
     */
    static Claims of(Claims claims, ShardState state) {
        Map<AccountId, Long> settledNanoUsd = new HashMap<>();
        for (Bid bid : claims.bids()) {
            if (state.isSettled(bid)) {
                settledNanoUsd.merge(AccountId.of(bid), bid.reservedNanoUsd(), Claim::sum);
            }
        }
        List<Claim> largest = claims.largest().stream()
                .map(claim -> new Claim(
                        claim.account(),
                        Math.max(0, claim.nanoUsd() - settledNanoUsd.getOrDefault(claim.account(), 0L))))
                .toList();
        BitSet existing = claims.otherCampaigns().get(0, state.campaigns().size());
        return new Claims(
                claims.shard(), claims.taker(), claims.stampMillis(), largest, existing, claims.otherNanoUsd());
    }
}
