package org.tamberlane.ledger.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.books.state.CampaignBook;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.GroupJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.ledger.BooksShard;
import org.tamberlane.profiles.feed.Ask;
import org.tamberlane.profiles.feed.Batch;
import org.tamberlane.profiles.feed.Progress;
import org.tamberlane.profiles.feed.SecondFeed;

/** Real books, whose win log is fed a few rows at a time. Each win names a user of its own. */
class SecondFeedTest {
    private static final long NOW = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private static final List<String> PERS = List.of("", "1h", "24h", "3d", "7d", "30d");
    private static final long SPRING = FrequencyCap.key(FrequencyCap.nameOf(GroupId.order("spring")), "");

    private final BooksShard shard = new BooksShard();
    private final CappedWins wins = new CappedWins(shard, _ -> 0, 1);
    private final Map<Long, String> campaignByUser = new HashMap<>();

    /** For how many hours the store keeps each user's win under each key. */
    private final Map<List<Long>, Integer> stored = new HashMap<>();

    private CappedWins.Read last = new CappedWins.Read(List.of(), 0, false, SecondFeed.NONE, 0, List.of());

    @BeforeEach
    void found() {
        shard.submit(new TimeCommand.WallTime("a", NOW, List.of("a")));
        putGroup(GroupId.order("spring"), "");
    }

    @Test
    void aJoiningHoldsBackOnlyTheOrderUntilItsEarlierWinsAreFed() throws IOException {
        putGroup(GroupId.order("spring"), "24h");
        put("sale", "24h", false);
        put("other", "24h", false);
        for (int i = 0; i < 10; i++) {
            win("sale");
            win("other");
        }
        assertThat(feed(1_000).partialKeys()).isEmpty();

        put("sale", "24h", true);
        assertThat(feed(12).partialKeys()).containsExactly(SPRING);
        assertThat(last.reachedEnd()).as("the other campaigns' seal").isTrue();
        assertThat(feed(1_000).partialKeys()).isEmpty();
        assertThat(last.wins())
                .allMatch(
                        win -> "sale".equals(campaignByUser.get(win.impression().user())));
        assertWholeButForPartialKeys();
        assertThat(feed(1_000).wins()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void afterAnyEditsEachCapHasAllItsWinsOrIsPartial(int seed) throws IOException {
        var random = new Random(seed);
        Set<String> joined = new HashSet<>();
        List<String> ids = List.of("a", "b", "c", "d");
        ids.forEach(id -> put(id, "24h", false));
        for (int step = 0; step < 300; step++) {
            String id = ids.get(random.nextInt(ids.size()));
            String per = PERS.get(random.nextInt(PERS.size()));
            switch (random.nextInt(12)) {
                case 0 -> putGroup(random.nextBoolean() ? GroupId.order("spring") : GroupId.advertiser("acme"), per);
                case 1, 2 -> {
                    if (random.nextInt(8) == 0) {
                        joined.add(id);
                    }
                    put(id, per, joined.contains(id));
                }
                case 3, 4, 5 -> win(id);
                default -> {
                    if (feed(1 + random.nextInt(100)).reachedEnd()) {
                        assertWholeButForPartialKeys();
                    }
                }
            }
        }
        feed(100_000);
        assertThat(feed(100_000).partialKeys()).isEmpty();
        assertWholeButForPartialKeys();
    }

    @Test
    void anErasureEndsTheWinsUnderAnyExchangesOwnId() throws IOException {
        put("sale", "24h", false);
        long scope = UserHasher.scopeOf("one");
        win("sale", UserHasher.within(scope, 17));
        win("sale", UserHasher.within(scope, 18));
        shard.submit(new UserCommand.Erase(List.of(new Erasure(17, NOW + 1)), Conditions.NONE));

        var from = new Progress(1, List.of(0L), 0, 0, 0);
        var ask = new Ask(1, Ask.Kind.LATEST, "east", from, 0, List.of());
        List<CappedWins.Read> reads = List.of(feed(1_000));
        assertThat(shard.read(books -> UserFeed.batch(ask, from, reads, books, 1, false))
                        .impressions())
                .extracting(Batch.Impression::user)
                .containsOnly(UserHasher.within(scope, 18));
    }

    private void assertWholeButForPartialKeys() {
        campaignByUser.forEach((user, id) -> {
            for (FrequencyCap cap : book(id).caps()) {
                if (!last.partialKeys().contains(cap.key(id))) {
                    assertThat(stored.getOrDefault(List.of(user, cap.key(id)), 0))
                            .as("the hours of win %d for %s", user, cap)
                            .isGreaterThanOrEqualTo((int) cap.duration().toHours());
                }
            }
        });
    }

    private CappedWins.Read feed(int mostWins) throws IOException {
        last = wins.read(last.nextRow(), last.second(), mostWins);
        last.wins().stream()
                .map(CappedWins.Win::impression)
                .forEach(entry -> stored.merge(
                        List.of(entry.user(), Profile.key(entry.head())), Profile.keptHours(entry.head()), Math::max));
        return last;
    }

    private void put(String id, String per, boolean isInOrder) {
        String json = """
                {"id": "%s", "advertiser": "acme", %s "daily_budget": "1000", "bid_cpm": "1", "frequency_caps": %s,
                 "creatives": [{"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "<p>", "domain": "acme.example"}]}
                """.formatted(id, isInOrder ? "\"order\": \"spring\"," : "", caps(per));
        shard.submit(new EditCommand.Edit(
                "dana", List.of(new CampaignWrite(CampaignJson.parse(json), CampaignWrite.ANY_VERSION))));
    }

    private void putGroup(GroupId id, String per) {
        var json = Json.parseObject("{\"frequency_caps\": " + caps(per) + "}").put("id", id.name());
        if (id.kind() == GroupId.Kind.ORDER) {
            json.put("advertiser", "acme");
        }
        shard.submit(new GroupCommand.Write(
                GroupJson.read(id.kind(), json), Merge.Part.ALL, CampaignWrite.ANY_VERSION, false));
    }

    private static String caps(String per) {
        return per.isEmpty() ? "[]" : "[{\"impressions\": 1, \"per\": \"" + per + "\"}]";
    }

    private void win(String id) {
        win(id, campaignByUser.size() + 1L);
    }

    private void win(String id, long user) {
        campaignByUser.put(user, id);
        long number = campaignByUser.size();
        long epoch = shard.read(books -> books.state().epochs().getFirst().tag());
        var bid = new Bid(
                0,
                book(id).number(),
                1,
                book(id).today().epochDay(),
                1,
                0,
                number,
                1,
                1_000,
                1_000_000,
                NOW,
                "one",
                "c",
                "r",
                "1",
                epoch,
                Bid.NO_SOURCE,
                user,
                ForeignBid.NONE,
                List.of());
        var notice = new Notice(Notice.Kind.WIN, bid, 1_000, NOW);
        shard.submit(new NoticeCommand.Settle("broker", new NoticeMessage.Notices(0, number, List.of(notice))));
    }

    private CampaignBook book(String id) {
        return shard.read(books -> books.state().campaignsById().get(id));
    }
}
