package org.tamberlane.books.state;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.NoticeMessage.Claims;

/** What some claims ask of each account. It sums the unlisted ones only where it is asked, since they may be any number. */
final class ClaimSums {
    private record Key(long brokerLease, int generation) {}

    private final Object2LongOpenHashMap<AccountId> listed = new Object2LongOpenHashMap<>();
    private final Map<Key, List<ClaimGroup>> groups = new HashMap<>();
    private final Map<Key, Int2LongOpenHashMap> groupedByCampaign = new HashMap<>();
    private final List<Claims> withOthers = new ArrayList<>();
    private final Int2LongOpenHashMap othersByCampaign = new Int2LongOpenHashMap();

    /** No period of this stamp or a later one has closed, so claims for such bids ask nothing yet. */
    final long openFromMillis;

    ClaimSums(List<Claims> all, long openFromMillis) {
        this.openFromMillis = openFromMillis;
        for (Claims claims : all) {
            claims.largest().stream()
                    .filter(claim -> claim.fromStampMillis() == 0 || claim.fromStampMillis() < openFromMillis)
                    .forEach(claim -> listed.mergeLong(claim.account(), claim.nanoUsd(), Claim::sum));
            for (ClaimGroup group : claims.groups()) {
                groups.computeIfAbsent(new Key(group.brokerLease(), group.generation()), _ -> new ArrayList<>())
                        .add(group);
            }
            if (!claims.otherCampaigns().isEmpty()) {
                withOthers.add(claims);
            }
        }
    }

    long nanoUsd(AccountId account) {
        return Claim.sum(
                Claim.sum(listed.getLong(account), othersByCampaign.computeIfAbsent(account.campaign(), this::others)),
                Claim.sum(grouped(account, account.generation()), grouped(account, ClaimGroup.ANY_GENERATION)));
    }

    private long grouped(AccountId account, int generation) {
        var key = new Key(account.brokerLease(), generation);
        List<ClaimGroup> ofKey = groups.get(key);
        return ofKey == null
                ? 0
                : groupedByCampaign.computeIfAbsent(key, _ -> sum(ofKey)).get(account.campaign());
    }

    private static Int2LongOpenHashMap sum(List<ClaimGroup> groups) {
        var byCampaign = new Int2LongOpenHashMap();
        for (ClaimGroup group : groups) {
            group.campaigns().forEach(campaign -> byCampaign.mergeLong(campaign, group.nanoUsd(), Claim::sum));
        }
        return byCampaign;
    }

    private long others(int campaign) {
        long nanoUsd = 0;
        for (Claims claims : withOthers) {
            nanoUsd = Claim.sum(nanoUsd, claims.otherCampaigns().get(campaign) ? claims.otherNanoUsd() : 0);
        }
        return nanoUsd;
    }
}
