package org.tamberlane.auction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.auction.privacy.PrivacyTerms;
import org.tamberlane.auction.request.User;
import org.tamberlane.auction.text.Text;
import org.tamberlane.campaign.FrequencyCap;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.PartialCaps;
import org.tamberlane.campaign.Profile;
import org.tamberlane.campaign.UserRules;

class ProfileRulesTest {
    private static final String ANN = "'device':{'ifa':'ann'}";
    private static final String TWICE = "'frequency_caps':[{'impressions':2,'per':'1h'},{'impressions':3,'per':'1d'}]";

    private final Market market = new Market().add("plain", "1", "", Market.BANNER);
    private final List<String> askedIds = new ArrayList<>();
    private final ByteBuffer profile = ByteBuffer.allocate(Profile.MOST_ENTRIES * Profile.ENTRY_BYTES);
    private final ByteBuffer ofOtherSpelling = ByteBuffer.allocate(Profile.ENTRY_BYTES);
    private User.Status status = User.Status.KNOWN;
    private int idOfOtherSpelling;
    private boolean mayLackErasures;
    private long booksMillis;
    private PartialCaps partial = PartialCaps.NONE;
    private boolean hasCatalog = true;

    @BeforeEach
    void useStore() {
        market.exchange =
                market.exchange.withPrivacy(new PrivacyTerms(0, true, List.of("first.example", "second.example"), 0));
        var audiences = new User.Audiences() {
            @Override
            public boolean has(long audience) {
                return audience != Profile.keyOf("missing");
            }

            @Override
            public long audienceOf(long list) {
                return list;
            }

            @Override
            public boolean isPartial(long capKey) {
                return partial.keys().contains(capKey);
            }

            @Override
            public boolean knowsOf(long growth) {
                return partial.knowsOf(growth);
            }
        };
        market.auctioneer.useProfiles((ids, _, user) -> {
            askedIds.add(ids.stream().map(Object::toString).collect(Collectors.joining("+")));
            if (!ids.getFirst().is("0")) {
                user.identify(7, status);
                user.setSeal(
                        hasCatalog ? audiences : null,
                        booksMillis,
                        mayLackErasures,
                        !partial.keys().isEmpty());
                user.addProfile(0, true, Arrays.copyOf(profile.array(), profile.position()));
                user.addProfile(
                        idOfOtherSpelling, true, Arrays.copyOf(ofOtherSpelling.array(), ofOtherSpelling.position()));
            }
        });
    }

    @Test
    void eachCapCountsTheWinsOfItsOwnTime() {
        market.add("c", "2", TWICE, Market.BANNER);
        won("c", 86_400);
        won("c", 3_600);
        won("c", 3_599);
        won("other", 1);
        assertThat(answer(ANN)).isEqualTo("c");
        won("c", 86_399);
        assertThat(answer(ANN)).isEqualTo("plain");
    }

    @Test
    void winsHaveTheirAgeByTheLedgersTime() {
        market.add("c", "2", TWICE, Market.BANNER);
        won("c", 86_401);
        won("c", 86_402);
        assertThat(answer(ANN)).isEqualTo("c");
        booksMillis = Profile.wallMillis(profile.getLong(Long.BYTES)) + 3_000;
        assertThat(answer(ANN)).isEqualTo("plain");
    }

    @Test
    void theBidsOfOneResponseShareACap() {
        market.add("c", "2", TWICE, Market.BANNER);
        String imps = Stream.of(1, 2, 3)
                .map(id -> "{'id':'%d',%s}".formatted(id, Market.BANNER_IMP))
                .collect(Collectors.joining(","));
        for (int i = 0; i < 2; i++) {
            assertThat(market.answer("{'id':'r','imp':[" + imps + "]," + ANN + "}"))
                    .isEqualTo("c c plain");
        }
    }

    @Test
    void aRequestWaitsOnlyIfItsBestMatchNeedsTheProfile() {
        status = User.Status.NOT_ASKED;
        assertThat(answer(ANN)).isEqualTo("plain");
        assertThat(askedIds).isEmpty();
        market.add("cheap", "0.5", TWICE, Market.BANNER)
                .add("video", "9", "'targeting':{'audiences':['a']}", Market.VIDEO);
        assertThat(answer(ANN)).isEqualTo("plain");

        market.add("dear", "2", "'targeting':{'audiences':['a']}", Market.BANNER)
                .asked
                .clear();
        assertThat(answer(ANN)).isEqualTo("NO_PROFILE");
        assertThat(market.auctioneer.needsProfile()).isTrue();
        assertThat(market.asked).isEmpty();
    }

    @Test
    void aMissingProfileIsNotAnUnknownUser() {
        market.add("c", "2", TWICE + ",'unknown_users':'bid'", Market.BANNER).add("skips", "3", TWICE, Market.BANNER);
        status = User.Status.UNAVAILABLE;
        assertThat(answer("'device':{'ifa':'ann','lmt':1}")).isEqualTo("c");
        assertThat(answer(ANN + ",'regs':{'gdpr':1}")).isEqualTo("c");
        assertThat(askedIds).isEmpty();
        assertThat(answer(ANN)).isEqualTo("plain");
    }

    @Test
    void aProfileThatMayHaveLostEntriesPassesNoRule() {
        market.add("c", "2", TWICE, Market.BANNER);
        IntStream.range(0, Profile.MOST_ENTRIES).forEach(age -> won("other", age));
        assertThat(answer(ANN)).isEqualTo("plain");
    }

    @Test
    void audiencesAreTargetedAndBlocked() {
        market.add(
                        "for",
                        "4",
                        "'targeting':{'audiences':['missing','a'],'blocked_audiences':['b']},'unknown_users':'bid'",
                        Market.BANNER)
                .add("against", "3", "'targeting':{'blocked_audiences':['a']}", Market.BANNER)
                .add("unjudged", "5", "'targeting':{'blocked_audiences':['missing']}", Market.BANNER);
        assertThat(answer("")).isEqualTo("plain");
        assertThat(answer(ANN)).isEqualTo("against");
        profile.putLong(Profile.keyOf("a")).putLong(0);
        assertThat(answer(ANN)).isEqualTo("for");
        profile.putLong(Profile.keyOf("b")).putLong(0);
        assertThat(answer(ANN)).isEqualTo("plain");
    }

    @Test
    void idsAreTakenInOrderOfPreference() {
        market.add("c", "2", TWICE, Market.BANNER);
        String eids =
                "'eids':[{'uids':[{'id':'two'}],'source':'second.example'},{'source':'FIRST.example','uids':[{'id':'one'},{'id':'x'}]},"
                        + "{'source':'third.example','uids':[{'id':'three'}]}]";
        for (String ids : List.of(
                ANN + ",'user':{'buyeruid':'b'}",
                "'device':{'ifa':'0'},'user':{'buyeruid':'b'," + eids + "}",
                "'user':{" + eids + "}",
                "'user':{'ext':{" + eids + "}}")) {
            assertThat(answer(ids)).isEqualTo("c");
        }
        for (String ids : List.of(
                "'user':{'id':'theirs','eids':[{'source':'third.example','uids':[{'id':'three'}]},7,{'uids':{}}]}",
                "'device':{'ifa':{'a':1}},'user':{'buyeruid':null,'eids':'x'}",
                "'device':7,'user':[]")) {
            assertThat(answer(ids)).isEqualTo("plain");
        }
        assertThat(askedIds).containsExactly("ann", "0", "b", "one+x", "one+x");
    }

    @Test
    void aDevicesIdIsTheFirstThatTheLastDeviceStates() {
        market.add("c", "2", TWICE, Market.BANNER);
        for (String ids : List.of(
                "'device':{'os':'x','ifa':'','geo':{'ifa':'inner'},'ifa':'one','ifa':'two'}",
                "'device':{'ifa':'earlier'},'device':{'ifa':'later'}",
                "'device':{'ifa':'earlier'},'device':{'os':'x'},'user':{'buyeruid':'b'}",
                "'device':{'ifa':''},'ifa':'outer','user':{'buyeruid':'c'}")) {
            assertThat(answer(ids)).isEqualTo("c");
        }
        assertThat(askedIds).containsExactly("one", "later", "b", "c");
    }

    @Test
    void anExchangesOwnIdIsTheLastChoiceInJsonAndInProtobuf() {
        market.exchange = market.exchange.withPrivacy(new PrivacyTerms(0, true, List.of("first.example"), 7));
        market.add("c", "2", TWICE, Market.BANNER);
        String eids = "'eids':[{'source':'first.example','uids':[{'id':'one'}]}]";
        assertThat(answer("'user':{'id':'theirs'," + eids + "}")).isEqualTo("c");
        assertThat(answer("'user':{'data':[{'id':'provider'}],'buyeruid':'0','id':'theirs'}"))
                .isEqualTo("c");
        assertThat(answer("'user':{'id':'theirs'},'regs':{'coppa':1}")).isEqualTo("plain");
        // A 300x250 banner, and a user whose id is "pb".
        market.answerProtobuf(HexFormat.of().parseHex("0a0172120b0a0131120608ac0210fa0132040a027062"));
        assertThat(askedIds).containsExactly("one", "0", "theirs", "pb");
    }

    @Test
    void everyKindOfIdCanBeReadAfterTheFirstChoice() {
        market.exchange = market.exchange.withPrivacy(new PrivacyTerms(0, true, List.of("a", "b", "c"), 7));
        market.add("c", "2", TWICE, Market.BANNER).auctioneer.useProfiles((first, _, user) -> {
            for (List<Text> ids = first; !ids.isEmpty(); ids = user.nextIds()) {
                askedIds.add(ids + (user.readDevice() ? " of a device" : user.scopeOfIds() == 7 ? " of theirs" : ""));
            }
            user.identify(7, User.Status.UNAVAILABLE);
        });
        String eids = Stream.of("c", "z", "a")
                .map(source -> "{'source':'%s','uids':[{'id':'%<s1'}]}".formatted(source))
                .collect(Collectors.joining(","));
        answer(ANN + ",'user':{'id':'u','eids':[" + eids + "],'buyeruid':'b'}");
        assertThat(askedIds).containsExactly("[ann] of a device", "[b]", "[a1]", "[c1]", "[u] of theirs");
    }

    @Test
    void allOfASourcesIdsAreTakenAndOneThatNamesNobodyHidesNoOtherSource() {
        market.add("c", "2", TWICE, Market.BANNER);
        String eids = Stream.of("second a", "first 0", "third z", "second b")
                .map(eid -> "{'source':'%s.example','uids':[{'id':'%s'}]}".formatted((Object[]) eid.split(" ", -1)))
                .collect(Collectors.joining(","));
        assertThat(answer("'user':{'eids':[" + eids + "]}")).isEqualTo("c");
        assertThat(askedIds).containsExactly("0", "a+b");
    }

    @Test
    void theErasureOfOneSpellingHidesWhatAnotherHadBefore() {
        market.add("c", "2", TWICE, Market.BANNER).add("for", "3", "'targeting':{'audiences':['a']}", Market.BANNER);
        booksMillis = market.now.toEpochMilli();
        profile.putLong(Profile.keyOf("a")).putLong(0);
        won("c", 62);
        won("c", 61);
        won("c", 59);
        assertThat(answer(ANN)).isEqualTo("for");

        ofOtherSpelling.putLong(Profile.ERASED).putLong(Profile.tail(booksMillis - 60_000, 0));
        assertThat(answer(ANN)).isEqualTo("c");
        won("c", 58);
        assertThat(answer(ANN)).isEqualTo("plain");
        ofOtherSpelling.putLong(Long.BYTES, Profile.tail(booksMillis + 60_000, 0));
        assertThat(answer(ANN)).as("under an erasure from a false date").isEqualTo("plain");
        idOfOtherSpelling = 1;
        assertThat(answer(ANN)).as("under the erasure of another id").isEqualTo("for");
    }

    @Test
    void droppedWinsHoldBackOnlyTheCapsThatCouldCountThem() {
        market.add("c", "3", TWICE, Market.BANNER).add("other", "2", TWICE, Market.BANNER);
        won("c", 86_000);
        profile.putLong(0, Profile.afterDroppedWins(profile.getLong(0)));
        assertThat(answer(ANN)).isEqualTo("other");
        booksMillis = market.now.plusSeconds(400).toEpochMilli();
        assertThat(answer(ANN)).isEqualTo("c");
    }

    @Test
    void aGrownCapWaitsUntilTheStoreHasHeardOfItAndHasItsOlderWins() {
        Offer offer = Market.offer("grown", "3", TWICE, Market.BANNER);
        UserRules rules = offer.targeting().users().afterGrowth(PartialCaps.mark(5, 1, 2));
        market.put(List.of(offer.withDetails(offer.targeting().withUsers(rules), offer.creatives())))
                .add("c", "2", TWICE, Market.BANNER);
        assertThat(answer(ANN)).isEqualTo("c");
        partial = new PartialCaps(List.of(9L, 4L), List.of());
        assertThat(answer(ANN)).isEqualTo("c");

        partial = new PartialCaps(List.of(9L, 5L), List.of(FrequencyCap.key("", "grown")));
        assertThat(answer(ANN)).isEqualTo("c");
        hasCatalog = false;
        assertThat(answer(ANN))
                .as("while it can't be told which caps lack wins")
                .isEqualTo("plain");

        partial = new PartialCaps(List.of(9L, 5L), List.of());
        assertThat(answer(ANN)).isEqualTo("c");
        hasCatalog = true;
        assertThat(answer(ANN)).isEqualTo("grown");
    }

    @Test
    void whileErasuresMayBeMissingOnlyTargetingWaits() {
        mayLackErasures = true;
        market.add("for", "4", "'targeting':{'audiences':['a']}", Market.BANNER)
                .add("against", "3", "'targeting':{'blocked_audiences':['a']}", Market.BANNER)
                .add("c", "2", TWICE, Market.BANNER);
        assertThat(answer(ANN)).isEqualTo("against");
        profile.putLong(Profile.keyOf("a")).putLong(0);
        assertThat(answer(ANN)).isEqualTo("c");
        mayLackErasures = false;
        assertThat(answer(ANN)).isEqualTo("for");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void thousandsThatAreRefusedForOneReasonLeaveTimeForTheRest(int prices) {
        String rules = TWICE + ",'targeting':{'blocked_audiences':['a']}";
        market.put(IntStream.range(0, 6_000)
                .mapToObj(n -> Market.offer("c" + n, "2.%03d".formatted(n % prices), rules, Market.BANNER))
                .toList());
        market.index = market.writer.tidy();
        market.looksLeft = 20;
        assertThat(answer("")).as("with no id").isEqualTo("plain");
        profile.putLong(Profile.keyOf("a")).putLong(0);
        assertThat(answer(ANN)).as("for a blocked user").isEqualTo("plain");
        status = User.Status.UNAVAILABLE;
        assertThat(answer(ANN)).as("with no store").isEqualTo("plain");
    }

    @Test
    void aRefusalTakesOutNoCampaignThatWouldPass() {
        market.add("lenient", "2", "'targeting':{'blocked_audiences':['b']},'unknown_users':'bid'", Market.BANNER);
        IntStream.range(0, 40)
                .forEach(n -> market.add("c" + n, "3", "'targeting':{'blocked_audiences':['b','a']}", Market.BANNER));
        market.index = market.writer.tidy();
        profile.putLong(Profile.keyOf("a")).putLong(0);
        assertThat(answer("")).isEqualTo("lenient");
        assertThat(answer(ANN)).isEqualTo("lenient");
        profile.clear();
        assertThat(answer(ANN)).startsWith("c");
    }

    private void won(String campaign, int secondsAgo) {
        profile.putLong(Profile.head(new FrequencyCap(1, "1h", "").key(campaign), 24))
                .putLong(Profile.tail(market.now.minusSeconds(secondsAgo).toEpochMilli(), 1));
    }

    private String answer(String fields) {
        return market.answer(Market.BANNER_IMP, fields);
    }
}
