package org.tamberlane.auction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.auction.codec.OpenRtbDecoder;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.request.User;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Profile;

/** An auction that runs ahead of the profile, against one that has it from the start. */
class SuppositionTest implements User.Audiences {
    private static final int CAMPAIGNS = 24;
    private static final int AUDIENCES = 6;

    private final Market market = new Market();
    private final OpenRtbDecoder decoder = new OpenRtbDecoder();
    private final ByteBuffer profile = ByteBuffer.allocate(64 * Profile.ENTRY_BYTES);
    private User.Status stored = User.Status.KNOWN;
    private boolean hasCome;
    private boolean mayLackErasures;
    private long partialKey;
    private int furtherIds;
    private int confirmed;
    private int refuted;

    SuppositionTest() {
        market.exchange = market.exchange.withPrivacy(new PrivacyTerms(0, true));
        market.auctioneer.useProfiles((_, _, user) -> {
            if (hasCome) {
                supply(user);
            } else {
                user.identify(7, User.Status.NOT_ASKED);
            }
            IntStream.range(0, furtherIds).forEach(other -> user.identifyAlso(8 + other, 3));
        });
    }

    @Test
    void itEndsAsOneThatHadTheProfile() {
        for (int seed = 0; seed < 40; seed++) {
            compare(seed);
        }
        assertThat(confirmed).isGreaterThan(2_000);
        assertThat(refuted).isGreaterThan(2_000);
    }

    private void compare(int seed) {
        market.refusing.clear();
        var random = new SplittableRandom(seed);
        for (int n = 0; n < CAMPAIGNS; n++) {
            market.add("c" + n, "2.%02d".formatted(n), rules(random), Market.BANNER);
            if (random.nextInt(5) == 0) {
                market.refusing.add("c" + n);
            }
        }
        market.index = seed % 2 == 0 ? market.writer.tidy() : market.index;
        for (int run = 0; run < 500; run++) {
            profile.clear();
            for (int entries = random.nextInt(12); entries > 0; entries--) {
                won("c" + random.nextInt(CAMPAIGNS), random.nextInt(7_200));
            }
            if (random.nextInt(4) == 0) {
                profile.putLong(Profile.keyOf("a" + random.nextInt(AUDIENCES))).putLong(0);
            }
            stored = random.nextInt(10) == 0 ? User.Status.UNAVAILABLE : User.Status.KNOWN;
            mayLackErasures = random.nextInt(10) == 0;
            partialKey = random.nextInt(5) == 0 ? keyOf("c" + random.nextInt(CAMPAIGNS)) : 0;
            furtherIds = random.nextInt(5);
            byte[] request = request(1 + random.nextInt(3), "2.%02d".formatted(random.nextInt(CAMPAIGNS)));

            hasCome = true;
            assertThat(auction(request, null)).as("seed %d, run %d", seed, run).isEqualTo(runAhead(request));
        }
    }

    @Test
    void theFunnelCountsEachImpOnce() {
        market.add("capped", "3", "'frequency_caps':[{'impressions':1,'per':'1h'}]", Market.BANNER)
                .add("second", "2", "'frequency_caps':[{'impressions':1,'per':'1h'}]", Market.BANNER)
                .add("plain", "1", "", Market.BANNER);
        int requests = 60_000;
        for (int run = 0; run < requests; run++) {
            market.now = market.now.plusMillis(10);
            profile.clear();
            won(run % 2 == 0 ? "capped" : "second", 1);
            runAhead(request(1, "0"));
        }
        assertThat(confirmed).isGreaterThan(requests / 10);
        assertThat(market.funnel).containsEntry("capped BID", requests / 2).containsEntry("second BID", requests / 2);
        assertThat(market.funnel.get("capped CAPPED")).isCloseTo(requests / 2, withPercentage(5));
        assertThat(market.funnel.get("second CAPPED")).isCloseTo(requests / 2, withPercentage(5));
        assertThat(market.funnel.get("plain OUTBID")).isCloseTo(requests, withPercentage(5));
    }

    /** As a bidder does it. Another request is read while this one waits. */
    private List<Integer> runAhead(byte[] request) {
        hasCome = false;
        List<Integer> slots = auction(request, null);
        boolean supposes = market.auctioneer.supposes();
        if (!supposes && !market.auctioneer.needsProfile()) {
            return slots;
        }
        Supposition supposition = market.auctioneer.takeSupposition(new Supposition());
        byte[] other = request(1, "99");
        market.auctioneer.read(decoder, other, 0, other.length);
        hasCome = true;
        if (supposes && market.auctioneer.confirms(supposition, this::supply, market.now.toEpochMilli())) {
            confirmed++;
            return slots;
        }
        refuted += supposes ? 1 : 0;
        return auction(request, supposition);
    }

    /** The winners' slots. */
    private List<Integer> auction(byte[] request, Supposition earlier) {
        assertThat(market.auctioneer.read(decoder, request, 0, request.length)).isTrue();
        int bids = market.auctioneer.bid(market.index, market.exchange, market.now.toEpochMilli(), earlier);
        return IntStream.range(0, bids)
                .mapToObj(place -> market.auctioneer.madeBid(place).slot())
                .toList();
    }

    private void supply(User user) {
        user.identify(7, stored);
        user.setSeal(this, 0, mayLackErasures, partialKey != 0);
        user.addProfile(0, true, Arrays.copyOf(profile.array(), profile.position()));
    }

    private static String rules(SplittableRandom random) {
        List<String> rules = new ArrayList<>();
        if (random.nextInt(5) > 0) {
            rules.add("'frequency_caps':[{'impressions':%d,'per':'1h'}]".formatted(1 + random.nextInt(2)));
        }
        int kind = random.nextInt(5);
        if (kind < 3) {
            String list = kind == 0 ? "blocked_audiences" : "audiences";
            rules.add("'targeting':{'%s':['a%d']}".formatted(list, random.nextInt(AUDIENCES)));
        }
        return String.join(",", rules);
    }

    private static byte[] request(int imps, String floor) {
        String list = IntStream.range(0, imps)
                .mapToObj(id -> "{'id':'%d','bidfloor':%s,%s}".formatted(id, floor, Market.BANNER_IMP))
                .collect(Collectors.joining(","));
        return ("{'id':'r','device':{'ifa':'ann'},'imp':[" + list + "]}")
                .replace('\'', '"')
                .getBytes(UTF_8);
    }

    private void won(String campaign, int secondsAgo) {
        profile.putLong(Profile.head(keyOf(campaign), 24))
                .putLong(Profile.tail(market.now.minusSeconds(secondsAgo).toEpochMilli(), profile.position()));
    }

    private static long keyOf(String campaign) {
        return new FrequencyCap(1, "1h", "").key(campaign);
    }

    @Override
    public boolean has(long audience) {
        return audience != Profile.keyOf("a0");
    }

    @Override
    public long audienceOf(long list) {
        return IntStream.range(1, AUDIENCES).anyMatch(n -> list == Profile.keyOf("a" + n)) ? list : 0;
    }

    @Override
    public boolean isPartial(long capKey) {
        return capKey == partialKey;
    }

    @Override
    public boolean knowsOf(long growth) {
        return true;
    }
}
