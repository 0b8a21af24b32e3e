package org.tamberlane.admin;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.users.StoreBoard;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.escrow.wire.Format;

class LiveAudiencesTest {
    private static final String[] AGENCY = {"Authorization", "Bearer " + TestApi.token("agency")};

    @TempDir
    Path dir;

    private TestApi api;

    @BeforeEach
    void start() throws IOException {
        api = TestUsers.api(dir);
        assertThat(put("a", "acme", "30d").expect(409).text("detail")).contains("ledger upgrade");
        api.commit(new TimeCommand.Step(0, 1, true, false, Format.REVISION));
    }

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void idsAreAddedRenewedAndErasedAndAllOfThatOutlastsARestart() {
        TestApi.Answer made = put("a", "acme", "720h").expect(200);
        assertThat(made.text("member_ttl")).isEqualTo("30d");
        assertThat(made.text("pixel_url")).matches("http://127.0.0.1:1/pixel/\\p{XDigit}{40}");

        add("a", "ifa\nann\nbob\n").expect(200);
        TestApi.Answer renewed = add("a", "bob\ncat").expect(200);
        assertThat(List.of(renewed.text("members"), renewed.text("additions"))).containsExactly("3", "4");
        api.call("DELETE", "/v1/users/bob", "").expect(200);
        api.shards.forEach(MemoryShard::restart);

        TestApi.Answer changed = put("a", "acme", "90s").expect(200);
        assertThat(changed.text("members")).isEqualTo("2");
        assertThat(changed.text("pixel_url")).isEqualTo(made.text("pixel_url"));
        assertThat(add("a", "bob").text("members")).isEqualTo("3");
        put("a", "acme", "1d", "If-Match", made.text("version")).expect(412);
    }

    @Test
    void aRepeatThatChangesNothingSucceedsUnderItsOldVersion() {
        String first = put("a", "acme", "1d").expect(200).text("version");
        String second = put("a", "acme", "2d", "If-Match", first).expect(200).text("version");
        assertThat(put("a", "acme", "2d", "If-Match", first).expect(200).text("version"))
                .isEqualTo(second);
        put("a", "acme", "3d", "If-Match", first).expect(412);
        put("a", "other", "2d", "If-Match", first).expect(412);
    }

    @Test
    void aKeyedRepeatBringsNoErasedUserBack() {
        put("a", "acme", "1d").expect(200);
        add("a", "ann\nbob", "Idempotency-Key", "k").expect(200);
        api.call("DELETE", "/v1/users/bob", "").expect(200);
        assertThat(add("a", "ann\nbob", "Idempotency-Key", "k").expect(200).text("members"))
                .isEqualTo("1");
    }

    @Test
    void aCopyThatItsNodeSendsToANewLeaderAddsNothing() {
        put("a", "acme", "1d").expect(200);
        add("a", "ann").expect(200);
        MemoryShard home = api.shards.getFirst();
        home.restart();
        home.commit(home.submitted.getLast());
        assertThat(add("a", "ann").expect(200).text("additions")).isEqualTo("2");
    }

    @Test
    void aWriteLeavesOutTheUsersWhoWereErasedAfterItsFence() {
        put("a", "acme", "1d").expect(200);
        api.call("DELETE", "/v1/users/cat", "").expect(200);
        String[] early = fenceOfNow();
        api.call("DELETE", "/v1/users/bob", "").expect(200);
        api.shards.forEach(MemoryShard::restart);

        assertThat(add("a", "ann\nbob\ncat", early).expect(200).text("members")).isEqualTo("2");
        assertThat(api.call("PUT", "/v1/audiences/whole/members", "ann\nbob\ncat", early)
                        .expect(200)
                        .text("members"))
                .isEqualTo("2");
        String[] late = fenceOfNow();
        assertThat(add("a", "bob", late).expect(200).text("members")).isEqualTo("3");
    }

    @Test
    void anAdditionThatNamesOnlyAVersionIsStaleIfOneOfItsUsersWasErasedSince() {
        String[] early = {"If-Match", put("a", "acme", "1d").expect(200).text("version")};
        String[] fenced = Stream.of(fenceOfNow(), early).flatMap(Stream::of).toArray(String[]::new);
        add("a", "ann\nbob").expect(200);
        api.call("DELETE", "/v1/users/bob", "").expect(200);
        api.shards.forEach(MemoryShard::restart);
        add("a", "ann", early).expect(200);
        assertThat(add("a", "ann\nbob", fenced).expect(200).text("members")).isEqualTo("1");

        String others = IntStream.range(0, 20_000).mapToObj(i -> "u" + i + "\n").collect(Collectors.joining());
        String current = add("a", others + "bob", early).expect(412).text("current_version");
        add("a", "bob", early).expect(412);
        assertThat(api.get("/v1/audiences/a").text("members")).isEqualTo("1");

        assertThat(add("a", "bob", "If-Match", current).expect(200).text("members"))
                .as("a user may consent again")
                .isEqualTo("2");
    }

    @Test
    void anErasureIsFencedByItsUsersAdditionAndByNoOthers() {
        put("a", "acme", "1d").expect(200);
        add("a", "ann").expect(200);
        String[] early = fenceOfNow();
        add("a", "bob\ntv-x1").expect(200);
        api.shards.forEach(MemoryShard::restart);

        api.call("DELETE", "/v1/users/bob", "", early).expect(412);
        api.call("DELETE", "/v1/users/TV-X1", "", early).expect(412);
        assertThat(api.get("/v1/audiences/a").text("members")).isEqualTo("3");
        api.call("DELETE", "/v1/users/ann", "", early).expect(200);
        api.call("DELETE", "/v1/users/bob", "", fenceOfNow()).expect(200);
        assertThat(api.get("/v1/audiences/a").text("members")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Acme Inc.", "Müller", "a/b"})
    void anyAdvertiserThatCanHaveACampaignCanHaveAnAudience(String advertiser) {
        assertThat(put("a", advertiser, "1d").expect(200).text("advertiser")).isEqualTo(advertiser);
        target(advertiser, "a").expect(201);
    }

    @ParameterizedTest
    @CsvSource({"acme, 9s, member_ttl", "acme, 3651d, member_ttl", "acme, soon, member_ttl", "'', 1d, advertiser"})
    void badSettingsAreNamed(String advertiser, String ttl, String field) {
        assertThat(put("a", advertiser, ttl).expect(400).text("field")).isEqualTo(field);
        api.get("/v1/audiences/a").expect(404);
    }

    @Test
    void aFileWithABadLineOrTooManyAddsNobody() {
        put("a", "acme", "1d").expect(200);
        assertThat(add("a", "ann\nbob,cat").expect(400).text("line")).isEqualTo("2");
        add("a", ids(100_001)).expect(413);
        add("a", "[]", "Content-Type", "application/json").expect(415);
        assertThat(api.get("/v1/audiences/a").text("additions")).isEqualTo("0");
        assertThat(add("a", ids(100_000)).expect(200).text("additions")).isEqualTo("100000");
    }

    @Test
    void aLongFileWaitsForEachStoreThatIsServing() throws Exception {
        put("a", "acme", "1d").expect(200);
        long heardNanos = System.nanoTime();
        api.api.stores().hear("east", 1, 1, 0, StoreBoard.Shortage.NONE);
        var answer = CompletableFuture.supplyAsync(() -> add("a", ids(100_000)));
        long stored = 0;
        do {
            long added = api.get("/v1/audiences/a").json().get("additions").asLong();
            assumeTrue(System.nanoTime() - heardNanos < 3e9, "the test stalled, so its store counted as silent");
            assertThat(added - stored).as("ahead of the store").isLessThanOrEqualTo(32_768);
            stored = Math.min(added, stored + 500);
            heardNanos = System.nanoTime();
            api.api.stores().hear("east", 1, 1, stored, StoreBoard.Shortage.NONE);
        } while (stored < 100_000 && !(answer.isDone() && answer.get().status() != 200));
        assertThat(answer.get().expect(200).text("additions")).isEqualTo("100000");
    }

    @Test
    void anAudienceThatAStoreHasNoRoomForRefusesAdditionsAndWarnsOfThoseThatItLost() {
        put("a", "acme", "1d").expect(200);
        put("b", "acme", "1d").expect(200);
        long list = api.shards
                .getFirst()
                .read(books -> books.state().users().audience("a").orElseThrow().list());
        long heardNanos = System.nanoTime();
        api.api.stores().hear("east", 1, 1, 0, new StoreBoard.Shortage(Set.of(list), Set.of(list)));

        TestApi.Answer refused = add("a", "ann");
        TestApi.Answer shown = api.get("/v1/audiences/a");
        assumeTrue(System.nanoTime() - heardNanos < 3e9, "the test stalled, so its store counted as silent");
        assertThat(refused.expect(507).text("detail")).contains("east");
        assertThat(shown.text("warning")).contains("east had no room");
        assertThat(add("b", "ann").expect(200).json().has("warning")).isFalse();
    }

    @Test
    void aStoreThatFallsSilentHoldsUpNoFileForLong() {
        put("a", "acme", "1d").expect(200);
        api.api.stores().hear("east", 1, 1, 0, StoreBoard.Shortage.NONE);
        assertThat(add("a", ids(100_000)).expect(200).text("additions")).isEqualTo("100000");
    }

    @Test
    void underAnotherUserKeyItsWarningNamesACallThatItTakes() {
        put("a", "acme", "1d").expect(200);
        TestUsers.vote(api, "another-key-under-which-ids-are-hashed");
        assertThat(api.get("/v1/audiences/a").text("warning")).contains("PUT it again", "pixel_url");
    }

    @Test
    void additionsAndWholeListsDoNotMix() {
        put("live", "acme", "1d").expect(200);
        api.call("PUT", "/v1/audiences/whole/members", "ann").expect(200);

        api.call("PUT", "/v1/audiences/live/members", "ann").expect(409);
        add("whole", "bob").expect(409);
        put("whole", "acme", "1d").expect(409);
        put("live", "zenith", "1d").expect(409);
        add("absent", "bob").expect(404);

        api.call("DELETE", "/v1/audiences/live", "").expect(200);
        api.call("PUT", "/v1/audiences/live/members", "ann").expect(200);
    }

    @Test
    void aLimitedTokenHasItsOwnAdvertisersAudiencesAndNoOthers() {
        put("rivals", "rival", "1d").expect(200);
        api.call("PUT", "/v1/audiences/fleets/members", "ann").expect(200);
        put("own", "acme", "1d", AGENCY).expect(200);
        put("sisters", "zenith", "1d", AGENCY).expect(200);
        add("own", "ann", AGENCY).expect(200);
        target("acme", "own", AGENCY).expect(201);

        for (String id : List.of("rivals", "fleets")) {
            api.call("GET", "/v1/audiences/" + id, "", AGENCY).expect(403);
            put(id, "acme", "1d", AGENCY).expect(403);
            add(id, "ann", AGENCY).expect(403);
            target("acme", id, AGENCY).expect(403);
        }
        target("acme", "sisters", AGENCY).expect(403);
        put("new", "rival", "1d", AGENCY).expect(403);
        api.call("DELETE", "/v1/audiences/own", "", AGENCY).expect(403);
        assertThat(api.call("GET", "/v1/audiences", "", AGENCY).json().findValuesAsText("id"))
                .containsExactly("own", "sisters");
    }

    @Test
    void aLimitedTokenMakesNoAudienceThatAnothersCampaignNames() {
        target("rival", "awaited").expect(201);
        put("awaited", "acme", "1d", AGENCY).expect(403);
        put("awaited", "rival", "1d").expect(200);
    }

    @Test
    void norOneThatAnothersCampaignCameToNameWhileItWasBeingMade() {
        api.shards.getFirst().beforeSubmit = command -> {
            if (command instanceof UserCommand.SetLiveAudience) {
                target("rival", "awaited").expect(201);
            }
        };
        put("awaited", "acme", "1d", AGENCY).expect(403);
        api.get("/v1/audiences/awaited").expect(404);
    }

    @Test
    void noDownloadOrReportShowsAnAddition() {
        put("a", "acme", "1d").expect(200);
        add("a", "ann\nbob").expect(200);
        for (String path :
                List.of("wins", "events", "spend?group_by=creative,hour", "spend?group_by=exchange&time_zone=UTC")) {
            assertThat(api.get("/v1/" + path).expect(200).lines()).as(path).isEmpty();
        }
    }

    private String[] fenceOfNow() {
        var headers = api.get("/v1/audiences/a").response().headers();
        return new String[] {
            "Tamberlane-Fence", headers.firstValue("Tamberlane-Position").orElseThrow()
        };
    }

    private static String ids(int count) {
        return IntStream.range(0, count).mapToObj(i -> "user-" + i).collect(joining("\n"));
    }

    private TestApi.Answer target(String advertiser, String audience, String... headers) {
        var campaign = TestApi.campaign("c").put("advertiser", advertiser);
        campaign.putObject("targeting").putArray("audiences").add(audience);
        return api.call("PUT", "/v1/campaigns/c", campaign.toString(), headers);
    }

    private TestApi.Answer put(String id, String advertiser, String ttl, String... headers) {
        String body = "{\"advertiser\": \"%s\", \"member_ttl\": \"%s\"}".formatted(advertiser, ttl);
        return api.call("PUT", "/v1/audiences/" + id, body, headers);
    }

    private TestApi.Answer add(String id, String ids, String... headers) {
        return api.call("POST", "/v1/audiences/" + id + "/members", ids, headers);
    }
}
