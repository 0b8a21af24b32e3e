package org.tamberlane.books.leader;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tamberlane.books.state.ShardState;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.NoticeMessage.Claims;

/** Picks the claims that the log needs, and cuts them down. */
final class NeededClaims {
    private static final int MOST_TAKERS = 10_000;

    /** Of one message's bids past the horizon, each of which may take a read of the archive. */
    private static final int MOST_SEARCHES = 1_000;

    private final ShardState state;

    /**
     * The stamp of each taker's latest claims in this term. Their repeats come before the books have them. And the books forget a
     * taker that withdraws, while a broker that it has left goes on repeating its older claims.
     */
    private final SequencedMap<Long, Long> latestByTaker = new LinkedHashMap<>();

    NeededClaims(ShardState state) {
        this.state = state;
    }

    /** Whether these are newer than any of their taker's that the log has, or is about to have. */
    boolean admit(Claims claims) {
        if (!state.isNews(claims) || claims.stampMillis() <= latestByTaker.getOrDefault(claims.taker(), -1L)) {
            return false;
        }
        latestByTaker.putLast(claims.taker(), claims.stampMillis());
        if (latestByTaker.size() > MOST_TAKERS) {
            latestByTaker.pollFirstEntry();
        }
        return true;
    }

    /**
     * Leaves out the campaigns that don't exist, the wins that these claims can't pay for, and those that are on record, as
     * one is if its exchange has repeated it at another bidder. An account stays listed, so that the claims have stood
     * without a break.
     *
     * @param mostNames of the named wins to look up. The others stay claimed, which only holds money for longer
     */
    Claims cutDown(Claims claims, int mostNames) {
        List<Claim> largest = new ArrayList<>(claims.largest());
        Map<AccountId, NavigableMap<Long, Integer>> placesByStamp = new HashMap<>();
        for (int place = 0; place < largest.size(); place++) {
            Claim claim = largest.get(place);
            placesByStamp.computeIfAbsent(claim.account(), _ -> new TreeMap<>()).put(claim.fromStampMillis(), place);
        }
        Map<AccountId, Long> needlessOfUnlisted = new HashMap<>();
        int searchesLeft = MOST_SEARCHES;
        Iterator<Bid> names = claims.bids().iterator();
        for (int left = mostNames; left > 0 && names.hasNext(); left--) {
            Bid bid = names.next();
            if (bid.stampMillis() < state.timeline().oldestStampMillis() && --searchesLeft < 0) {
                continue;
            }
            if (state.isSettled(bid) || state.isTooLateToClaim(claims.taker(), bid)) {
                var place = placesByStamp
                        .getOrDefault(AccountId.of(bid), Collections.emptyNavigableMap())
                        .floorEntry(bid.stampMillis());
                if (place != null) {
                    largest.set(place.getValue(), largest.get(place.getValue()).less(bid.reservedNanoUsd()));
                } else {
                    needlessOfUnlisted.merge(AccountId.of(bid), bid.reservedNanoUsd(), Claim::sum);
                }
            }
        }
        BitSet existing = claims.otherCampaigns().get(0, state.campaigns().size());
        List<ClaimGroup> groups = claims.groups().stream()
                .flatMap(group -> cutDown(group, needlessOfUnlisted))
                .toList();
        return new Claims(
                claims.shard(),
                claims.taker(),
                claims.stampMillis(),
                largest,
                existing,
                claims.otherNanoUsd(),
                List.of(),
                groups,
                claims.partial());
    }

    private Stream<ClaimGroup> cutDown(ClaimGroup group, Map<AccountId, Long> needless) {
        Map<Long, IntList> campaignsByAmount = new LinkedHashMap<>();
        for (int campaign : group.campaigns()) {
            var account = new AccountId(group.brokerLease(), campaign, group.generation());
            long nanoUsd = group.nanoUsd() - needless.getOrDefault(account, 0L);
            if (nanoUsd > 0 && campaign < state.campaigns().size()) {
                campaignsByAmount
                        .computeIfAbsent(nanoUsd, _ -> new IntArrayList())
                        .add(campaign);
            }
        }
        return campaignsByAmount.entrySet().stream()
                .map(each -> new ClaimGroup(group.brokerLease(), group.generation(), each.getKey(), each.getValue()));
    }
}
