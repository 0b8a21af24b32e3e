package org.tamberlane.admin;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.Conditions;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.books.command.UserCommand;
import org.tamberlane.escrow.token.UserHasher;
import org.tamberlane.escrow.wire.Format;

/** Audiences and erasures, at a node whose clock is years ahead of the books. */
class UsersTest {
    private static final long BOB = new UserHasher(TestUsers.KEY).hash("bob");
    private static final long NOW_MILLIS = TestApi.START.toEpochMilli();

    @TempDir
    Path dir;

    private TestApi api;

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void anErasureIsDatedByTheBooks() throws IOException {
        api = TestUsers.api(dir);
        upload("a", "ann\nbob").expect(200);
        erase().expect(200);

        assertThat(members()).isEqualTo("1");
        List<Erasure> erasures = api.shards
                .getFirst()
                .read(books -> books.state().users().erasures().after(0));
        assertThat(erasures.getFirst().wallMillis()).isBetween(NOW_MILLIS, NOW_MILLIS + 3_000);
        assertThat(upload("a", "ann\nbob").text("members")).isEqualTo("2");
    }

    @Test
    void anErasureJustAfterAnOutageCoversWhatWasSentDuringIt() throws IOException {
        api = TestUsers.api(dir);
        MemoryShard home = api.shards.getFirst();
        long sentMillis = System.currentTimeMillis();
        var reads = new AtomicInteger();
        home.beforeRead = () -> {
            if (reads.incrementAndGet() == 10) { // A call that does not wait has taken its date by then.
                TestUsers.report(api, TestUsers.KEY, System.currentTimeMillis());
                home.catchUp();
            }
        };
        erase().expect(200);

        boolean isCovered = home.read(books -> books.state().users().erasures().coversWin(BOB, sentMillis, false));
        assertThat(isCovered).isTrue();
    }

    @Test
    void whatAFastClockHasDatedKeepsItsPlaceInTheOrder() throws IOException {
        api = TestUsers.api(dir);
        long aheadMillis = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        MemoryShard home = api.shards.getFirst();
        home.commit(new UserCommand.Erase(List.of(new Erasure(BOB, aheadMillis)), Conditions.NONE));
        assertThat(upload("a", "bob").text("members")).isEqualTo("1");

        home.commit(new UserCommand.AddMembers(new Members(1, aheadMillis + 5, 0, new long[] {BOB})));
        home.commit(new UserCommand.SetAudience("a", 1, 1, 0, new UserHasher(TestUsers.KEY).fingerprint()));
        erase().expect(200);
        assertThat(members()).isEqualTo("0");
        boolean endsLaterWins =
                home.read(books -> books.state().users().erasures().coversWin(BOB, aheadMillis + 1, false));
        assertThat(endsLaterWins).isFalse();
    }

    @Test
    void aNodeWithAnotherKeyThanTheMajoritysWritesNothing() throws IOException {
        api = TestUsers.api(dir);
        TestUsers.vote(api, "another key");

        assertThat(erase().expect(503).text("detail")).contains("user key");
        upload("a", "ann").expect(503);
        assertThat(api.shards.getFirst().submitted).isEmpty();
    }

    @Test
    void anErasureIsConfirmedOnlyOnceAProfilesNodeHasIt() throws IOException {
        api = TestUsers.api(dir, Format.NEWEST);
        assertThat(erase("Idempotency-Key", "k").expect(503).text("detail")).contains("a restore would undo");

        TestUsers.copy(api, new UserHasher(TestUsers.KEY).erasedWith("bob").count());
        erase("Idempotency-Key", "k").expect(200);
    }

    @Test
    void aVersionNamesOneListThroughDeletionsSnapshotsAndRestores() throws IOException {
        api = TestUsers.api(dir);
        String first = upload("a", "ann", "If-None-Match", "*").expect(200).text("version");
        String second = upload("a", "bob", "If-Match", first).expect(200).text("version");
        assertThat(upload("a", "bob", "If-Match", first).expect(200).text("version"))
                .isEqualTo(second);
        assertThat(upload("a", "cat", "If-Match", first).expect(412).text("current_version"))
                .isEqualTo(second);

        String position = positionOf("a");
        api.call("DELETE", "/v1/audiences/a", "", "If-Match", second).expect(200);
        upload("a", "cat", "Tamberlane-Fence", position).expect(412);
        upload("b", "cat", "Tamberlane-Fence", position).expect(200);
        assertThat(upload("a", "cat").text("version")).isNotIn(first, second);

        api.close();
        api = TestUsers.api(dir);
        api.commit(new EpochCommand.Restore(NOW_MILLIS, 0, 1));
        TestUsers.vote(api, TestUsers.KEY);
        api.shards.forEach(MemoryShard::restart);
        assertThat(upload("a", "cat").expect(200).text("version")).isNotIn(first, second);
    }

    @Test
    void anErasureChangesTheVersionOfEachAudienceThatLosesAMember() throws IOException {
        api = TestUsers.api(dir);
        String before = upload("a", "ann\nbob").text("version");
        String ofOther = upload("b", "ann").text("version");
        erase().expect(200);
        api.shards.forEach(MemoryShard::restart);

        String after =
                upload("a", "ann\nbob\ncat", "If-Match", before).expect(412).text("current_version");
        assertThat(members()).isEqualTo("1");
        assertThat(api.get("/v1/audiences/a").text("version")).isEqualTo(after);
        upload("a", "cat", "If-Match", after).expect(200);
        upload("b", "cat", "If-Match", ofOther).expect(200);
    }

    @Test
    void anErasureSparesTheIdThatDiffersInCase() throws IOException {
        api = TestUsers.api(dir);
        assertThat(uploadWith("id_type=user", "Kx7Qa\nkx7qa").text("members")).isEqualTo("2");
        api.call("DELETE", "/v1/users/Kx7Qa", "").expect(200);
        assertThat(members()).isEqualTo("1");
    }

    @Test
    void anErasureChangesTheVersionOfAnAudienceThatHasTheDeviceInAnotherCase() throws IOException {
        api = TestUsers.api(dir);
        String ofOther = upload("b", "ann").text("version");
        String position = positionOf("b");
        String before = upload("a", "tv-x1").text("version");
        api.call("DELETE", "/v1/users/TV-X1", "", "Tamberlane-Fence", position).expect(412);
        api.call("DELETE", "/v1/users/TV-X1", "").expect(200);
        api.shards.forEach(MemoryShard::restart);

        upload("a", "tv-x1\ncat", "If-Match", before).expect(412);
        upload("b", "cat", "If-Match", ofOther).expect(200);
    }

    @Test
    void anIdWhoseCapitalsMayMatterNeedsItsType() throws IOException {
        api = TestUsers.api(dir);
        upload("a", "ID\ntv-x1\nNULL\n9774D56D682E549C\n6D92078A-8246-4BA4-AE5B-76104861E7DC")
                .expect(200);
        TestApi.Answer refusal = upload("a", "ann\nTv-X1").expect(400);
        assertThat(refusal.text("field")).isEqualTo("id_type");
        assertThat(refusal.text("line")).isEqualTo("2");
        uploadWith("id_type=cookie", "ann").expect(400);
        assertThat(members()).isEqualTo("3");
    }

    @Test
    void anErasureInAnyCaseDeletesAListedDevice() throws IOException {
        api = TestUsers.api(dir);
        assertThat(uploadWith("id_type=device", "Tv-X1\ntv-x1\nann").text("members"))
                .isEqualTo("2");
        api.call("DELETE", "/v1/users/TV-X1", "").expect(200);
        assertThat(members()).isEqualTo("1");
    }

    @Test
    void anErasureReachesTheWinsOfAnExchangesOwnId() throws IOException {
        api = TestUsers.api(dir, Format.NEWEST, TestUsers.FLEET.replace("[one]", "[one], uses_user_id: true"));
        TestUsers.copy(api, Long.MAX_VALUE);
        erase().expect(200);
        long own = UserHasher.within(UserHasher.scopeOf("one"), BOB);
        long unused = UserHasher.within(UserHasher.scopeOf("two"), BOB);
        List<Erasure> erasures = api.shards
                .getFirst()
                .read(books -> books.state().users().erasures().after(0));
        assertThat(erasures).map(Erasure::user).contains(BOB, own).doesNotContain(unused);
    }

    @Test
    void onlyAForcedUploadEmptiesAList() throws IOException {
        api = TestUsers.api(dir);
        upload("a", "", "Idempotency-Key", "k").expect(200);
        upload("a", "ifa\n").expect(200);
        upload("a", "ann").expect(200);
        upload("a", "", "Idempotency-Key", "k").expect(200);
        for (String file : List.of("", "\uFEFF\r\n", "ifa\n", "ifa\nnull\n0\n")) {
            assertThat(upload("a", file).expect(409).text("detail")).contains("force=true");
        }
        assertThat(members()).isEqualTo("1");
        assertThat(uploadWith("force=true", "").expect(200).text("members")).isEqualTo("0");
    }

    @Test
    void aHeadingThatIsNotPassedOverReplacesNoShortListEither() throws IOException {
        api = TestUsers.api(dir);
        upload("a", "ann\nbob").expect(200);
        for (String file : List.of(
                "hashed_id\n",
                "idfv\r\n",
                "uuid",
                "androidId\n",
                "USER_PSEUDO_ID\n\\N\n",
                "advertising_identifier\n",
                "device_id_sha256\n",
                "email\n",
                "_c0\n",
                "Column1\n",
                "f0_\n",
                "ifa\nifa\n")) {
            assertThat(uploadWith("id_type=user", file).expect(409).text("detail"))
                    .contains("force=true");
        }
        assertThat(members()).isEqualTo("2");
        for (String file : List.of("hashed_id\ncat\n", "david", "user_id_7", "=\"test-id\"")) {
            upload("a", file).expect(200);
        }
        assertThat(uploadWith("force=true", "test-id").expect(200).text("members"))
                .isEqualTo("1");
    }

    @Test
    void onlyAForcedUploadShrinksAListToAQuarter() throws IOException {
        api = TestUsers.api(dir);
        upload("a", ids(4)).expect(200);
        for (String file : List.of(
                "hashed_id\n",
                "androidId\n",
                "Column1\n",
                "ifa\nifa\n",
                "ifa\ntimeout",
                "leer\nleer\n",
                "404",
                "error403",
                "Forbidden",
                "user-7",
                "=\"visitor\"")) {
            assertThat(uploadWith("id_type=user", file).expect(409).text("detail"))
                    .contains("force=true");
        }
        assertThat(members()).isEqualTo("4");

        upload("a", ids(100)).expect(200);
        upload("a", ids(25)).expect(409);
        assertThat(upload("a", ids(26)).expect(200).text("members")).isEqualTo("26");
        assertThat(uploadWith("force=true", "ann").expect(200).text("members")).isEqualTo("1");
    }

    @Test
    void aShortFileDoesNotReplaceALongListThatOvertookIt() throws IOException {
        api = TestUsers.api(dir);
        upload("a", "ann").expect(200);
        MemoryShard home = api.shards.getFirst();
        var isOvertaken = new AtomicBoolean();
        home.beforeRead = () -> {
            boolean hasPage = home.submitted.getLast() instanceof UserCommand.AddMembers;
            if (hasPage && !isOvertaken.getAndSet(true)) {
                home.commit(new UserCommand.AddMembers(new Members(1, NOW_MILLIS, 0, new long[] {1, 2, 3, 4})));
                home.commit(new UserCommand.SetAudience("a", 1, 1, 0, new UserHasher(TestUsers.KEY).fingerprint()));
            }
        };
        assertThat(upload("a", "404").expect(409).text("detail")).contains("force=true");
        assertThat(members()).isEqualTo("4");
    }

    @Test
    void audiencesComeInPages() throws IOException {
        api = TestUsers.api(dir);
        List.of("a", "b", "c").forEach(id -> upload(id, "ann").expect(200));

        assertThat(api.get("/v1/audiences?limit=2").text("next")).isEqualTo("b");
        TestApi.Answer last = api.get("/v1/audiences?limit=2&after=b");
        assertThat(last.json().findValuesAsText("id")).containsExactly("c");
        assertThat(last.json().get("next").isNull()).isTrue();
    }

    @Test
    void beforeTheUpgradeAnErasureStillFollowsEveryList() throws IOException {
        api = TestUsers.api(dir, Format.FENCED_USERS);
        TestUsers.copy(api, Long.MAX_VALUE);
        erase().expect(200);
        assertThat(upload("a", "ann\nbob").text("members")).isEqualTo("2");
        erase().expect(200);
        assertThat(members()).isEqualTo("1");
    }

    private static String ids(int count) {
        return IntStream.range(0, count).mapToObj(i -> "user-" + i).collect(joining("\n"));
    }

    private TestApi.Answer upload(String id, String ids, String... headers) {
        return api.call("PUT", "/v1/audiences/" + id + "/members", ids, headers);
    }

    private TestApi.Answer uploadWith(String query, String ids) {
        return api.call("PUT", "/v1/audiences/a/members?" + query, ids);
    }

    private TestApi.Answer erase(String... headers) {
        return api.call("DELETE", "/v1/users/bob", "", headers);
    }

    private String members() {
        return api.get("/v1/audiences/a").text("members");
    }

    private String positionOf(String audience) {
        return api.get("/v1/audiences/" + audience)
                .response()
                .headers()
                .firstValue("Tamberlane-Position")
                .orElseThrow();
    }
}
