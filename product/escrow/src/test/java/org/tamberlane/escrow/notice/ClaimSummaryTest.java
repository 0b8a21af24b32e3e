package org.tamberlane.escrow.notice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.ClaimGroup;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.notice.DueWins.Due;

/** Claims as short as a ledger that is far behind gets them. Even campaigns have wins under lease 1, and odd ones under 2. */
class ClaimSummaryTest {
    private static final int MOST_LISTED = 8;

    private final Due due = new Due(new HashMap<>(), new HashMap<>(), new HashMap<>());

    @ParameterizedTest
    @ValueSource(ints = {20, 300, 40_000})
    void theyCoverEveryWinAndAskNothingOfALeaseThatHasNone(int campaigns) {
        Claims claims = summarise(campaigns);

        Map<AccountId, Long> claimed = claimed(claims);
        assertThat(claims.otherCampaigns().cardinality()).isZero();
        assertThat(claimed.keySet()).isEqualTo(due.nanoUsdByAccount().keySet());
        claimed.forEach((account, nanoUsd) -> assertThat(nanoUsd)
                .isGreaterThanOrEqualTo(due.nanoUsdByAccount().get(account)));
        assertThat(Wire.encode(claims)).hasSizeLessThan(500 + MOST_LISTED + campaigns / 4);
    }

    @Test
    void whileThereIsRoomNoneIsTwiceItsWins() {
        claimed(summarise(100))
                .forEach((account, nanoUsd) -> assertThat(nanoUsd).isLessThan(2 * reservedNanoUsd(account.campaign())));
    }

    @Test
    void theyNameTheBidsOfTheSmallestAccountsThoughOthersAreLeftOut() {
        Claims claims = summarise(300);

        assertThat(claims.bids().stream().map(Bid::campaign))
                .hasSizeGreaterThan(2 * MOST_LISTED)
                .isEqualTo(IntStream.range(0, claims.bids().size()).boxed().toList());
    }

    /** Expected to fail. */
    @Test
    void noAccountIsClaimedForMoreThanItsWins() {
        Map<AccountId, Long> claimed = claimed(summarise(300));

        expectToFail(() -> assertThat(claimed).isEqualTo(due.nanoUsdByAccount()));
    }

    @Test
    void anAccountsPeriodsAreJoinedUnderTheOldestStampWhereThereIsNoRoomForEach() {
        var account = new AccountId(1, 0, 1);
        due.nanoUsdByAccount().put(account, 80L);
        var open = new Long2LongAVLTreeMap();
        LongStream.rangeClosed(1, 7).forEach(period -> open.put(period * 5_000, 10));
        due.openByAccount().put(account, open);

        assertThat(summarise(0).largest())
                .containsExactly(
                        new Claim(account, 20),
                        new Claim(account, 20, 10_000),
                        new Claim(account, 20, 20_000),
                        new Claim(account, 20, 30_000));
    }

    private Claims summarise(int campaigns) {
        for (int campaign = 0; campaign < campaigns; campaign++) {
            long lease = Terms.bidderLease(1 + campaign % 2, 0);
            var account = new AccountId(Terms.brokerLease(lease), campaign, 1);
            due.nanoUsdByAccount().put(account, reservedNanoUsd(campaign));
            due.winsByAccount()
                    .put(account, List.of(new DueWins.Win(7, lease, 0, campaign, 0, reservedNanoUsd(campaign))));
        }
        return (Claims) Wire.decode(Wire.encode(ClaimSummary.of(0, 7, 1, due, MOST_LISTED)));
    }

    private static long reservedNanoUsd(int campaign) {
        return 1_000L * (1 + campaign);
    }

    private static Map<AccountId, Long> claimed(Claims claims) {
        Map<AccountId, Long> claimed = new HashMap<>();
        claims.largest().forEach(claim -> claimed.put(claim.account(), claim.nanoUsd()));
        for (ClaimGroup group : claims.groups()) {
            group.campaigns()
                    .forEach(campaign ->
                            claimed.merge(new AccountId(group.brokerLease(), campaign, 1), group.nanoUsd(), Long::sum));
        }
        return claimed;
    }
}
