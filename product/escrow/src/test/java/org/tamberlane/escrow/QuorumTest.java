package org.tamberlane.escrow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.escrow.message.FeedPosition;
import org.tamberlane.escrow.message.LoggedMembers;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.QuorumMessage;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.quorum.EditScope;
import org.tamberlane.escrow.quorum.PendingEdit;
import org.tamberlane.escrow.quorum.PendingEdit.Step;
import org.tamberlane.escrow.quorum.PendingEmbargo;
import org.tamberlane.escrow.quorum.PermitPoll;
import org.tamberlane.escrow.quorum.ReplicaEndpoint;
import org.tamberlane.escrow.quorum.ReplicaView;

/** Replicas and one broker's poll, with no log. Replica f is not yet a member. */
class QuorumTest {
    private static final long MILLI = Terms.NANOS_PER_MILLI;
    private static final String BROKER = "broker";
    private static final int CAMPAIGN = 7;
    private static final int CAMPAIGNS = 10;
    private static final Stops EXCHANGE = new Stops(false, List.of(), List.of("x"));
    private static final List<String> MEMBERS = List.of("a", "b", "c", "d", "e");
    private static final List<String> REPLACED = List.of("a", "b", "c", "d", "f");

    private final Map<String, ReplicaEndpoint> replicas = new LinkedHashMap<>();
    private final Map<String, List<String>> membersByReplica = new HashMap<>(Map.of("f", REPLACED));
    private final Map<String, LoggedMembers> loggedByReplica = new HashMap<>();
    private final Queue<Runnable> inFlight = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final PermitPoll poll = new PermitPoll(0, () -> MEMBERS, 0, 0);
    private BiPredicate<String, String> carries = (_, _) -> true;
    private Set<String> gated = Set.of();
    private FeedPosition applied = FeedPosition.START;
    private @Nullable String leader;
    private boolean ticksWithQueries = true;
    private long noteDelayMillis;
    private int queries;
    private long nowNanos;
    /** When the broker last renewed through the log. */
    private long loggedNanos;

    @BeforeEach
    void start() {
        MEMBERS.forEach(this::start);
        run(10_000);
        loggedNanos = nowNanos;
    }

    @Test
    void aMajorityGivesPermitsAndAMinorityDoesNot() {
        carries = within("a", "b", "c", BROKER);
        run(3_000);
        assertThat(permitMillis()).isGreaterThan(1_300);

        carries = within("a", "b", BROKER);
        run(1_500);
        assertThat(permitMillis()).isNotPositive();
    }

    @Test
    void theBrokerAsksLessOftenOnlyWhileEveryVoteIsForAFullPermitUnderALeader() {
        assertThat(queriesIn(1_500)).isEqualTo(10);

        leader = "a";
        run(500);
        assertThat(queriesIn(1_500)).isEqualTo(6);

        replicas.get("a").embargo(EditScope.stopSwitch(Stops.EVERYTHING), false, nowNanos);
        run(500);
        assertThat(queriesIn(1_500)).isEqualTo(10);
    }

    @Test
    void anUrgentEmbargoStopsItsCampaignUntilTheBrokerHasTheEdit() {
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), true, nowNanos);
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(CAMPAIGN);

        replicas.get("a").settle(embargo, new FeedPosition(9, 0), nowNanos);
        applied = new FeedPosition(8, 0);
        run(2_000);
        assertThat(embargo.isAcknowledgeable()).isTrue();
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(CAMPAIGN);
        assertThat(permitMillis()).isGreaterThan(1_300);

        applied = new FeedPosition(9, 0);
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).isEmpty();
    }

    @Test
    void anotherEmbargoFirstKeepsThePermitFromGrowing() {
        replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), false, nowNanos);
        run(700);
        assertThat(poll.embargoed(CAMPAIGNS)).isEmpty();
        assertThat(permitMillis()).isBetween(700L, 820L);

        run(300);
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(CAMPAIGN);
        assertThat(permitMillis()).isGreaterThan(1_300);
    }

    @Test
    void aNarrowStopIsNamedUntilTheBrokerHasIt() {
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.stopSwitch(EXCHANGE), false, nowNanos);
        run(700);
        assertThat(permitMillis()).isBetween(700L, 820L);

        replicas.get("a").settle(embargo, new FeedPosition(0, 9), nowNanos);
        run(2_000);
        assertThat(poll.stops()).isEqualTo(EXCHANGE);
        assertThat(permitMillis()).isGreaterThan(1_300);

        applied = new FeedPosition(0, 9);
        run(200);
        assertThat(poll.stops()).isEqualTo(Stops.NONE);
    }

    @Test
    void aNodeThatDiesAsItSpreadsABulkEditsEmbargoStopsNoBrokerThatHasTheEdit() {
        PendingEdit edit = arrive(EditScope.BULK);
        edit.propose(100, false, nowNanos);
        applied = new FeedPosition(9, 0);
        edit.committed(applied);
        Set<String> told = new HashSet<>();
        carries = (from, to) -> !from.equals("a") || told.add(to);
        edit.close(nowNanos);
        carries = within("b", "c", "d", "e", BROKER);
        run(2_000);
        assertThat(permitMillis()).isGreaterThan(1_300);
    }

    /** Expected to fail. The embargo names no campaigns, so any may have been cut. A fix must still stop those that were. */
    @Test
    void aBrokerThatLacksABulkEditKeepsItsPermitInALongElection() {
        PendingEdit edit = arrive(EditScope.BULK);
        edit.propose(100, false, nowNanos);
        edit.committed(new FeedPosition(9, 0));
        edit.close(nowNanos);
        run(1_000);
        assertThat(permitMillis()).isPositive();

        run(1_000);
        long withoutEditMillis = permitMillis();
        applied = new FeedPosition(9, 0);
        run(500);

        assertThat(permitMillis()).isPositive();
        expectToFail(() -> assertThat(withoutEditMillis).isPositive());
    }

    @Test
    void aReplicaThatMayHaveForgottenAnEmbargoCountsOnlyAfterANewerRenewal() {
        carries = within("a", "b", "c");
        replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), true, nowNanos);
        run(100);
        start("c");
        carries = within("c", "d", "e", BROKER);
        run(2_000);
        assertThat(permitMillis()).isNotPositive();

        loggedNanos = nowNanos;
        assertThat(permitMillis()).isPositive();
    }

    @Test
    void justAfterAChangeOfMembersTheOldMajorityIsNeededToo() {
        carries = within("a", "b", "e");
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), true, nowNanos);
        run(100);
        assertThat(embargo.isNoted()).isTrue();
        membersByReplica.putAll(Map.of("c", REPLACED, "d", REPLACED));
        start("f");
        carries = within("c", "d", "f", BROKER);

        run(2_000);
        loggedNanos = nowNanos;
        assertThat(permitMillis()).isNotPositive();

        run(5_000);
        loggedNanos = nowNanos;
        assertThat(permitMillis()).isPositive();
    }

    @Test
    void anEmbargoWithoutAMajorityIsRefusedAndWithdrawn() {
        carries = (from, to) -> from.equals(BROKER) || to.equals(BROKER);
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), true, nowNanos);
        run(330);
        assertThat(embargo.lacksMajority(nowNanos)).isFalse();
        run(20);
        assertThat(embargo.lacksMajority(nowNanos)).isTrue();

        replicas.get("a").abandon(embargo, nowNanos);
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).isEmpty();
    }

    @Test
    void anEditIsNotAcknowledgedOnNotesThatMayHaveRunOut() {
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.campaign(CAMPAIGN), true, nowNanos);
        run(100);
        carries = within("a", "b");
        run(1_100);
        assertThat(embargo.lacksMajority(nowNanos)).isTrue();

        replicas.get("a").settle(embargo, new FeedPosition(9, 0), nowNanos);
        run(500);
        assertThat(embargo.isAcknowledgeable()).isFalse();

        carries = (_, _) -> true;
        run(200);
        assertThat(embargo.isAcknowledgeable()).isTrue();
    }

    @Test
    void aStopIsRefusedBeforeARestartedReplicaCanRenewPermits() {
        PendingEmbargo embargo = stopEmbargoedByABareMajority();
        start("c");
        run(1_000);
        assertThat(embargo.lacksMajority(nowNanos)).isTrue();
    }

    @Test
    void aReplicaThatHearsOfAStopLateCannotStandInForAnother() {
        PendingEmbargo embargo = stopEmbargoedByABareMajority();
        carries = within("a", "b", "d");
        run(1_000);
        assertThat(embargo.lacksMajority(nowNanos)).isTrue();
    }

    @Test
    void aStopOutlastsRestartsOfAMinority() {
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.stopSwitch(Stops.EVERYTHING), false, nowNanos);
        run(2_000);
        start("b");
        start("c");
        run(1_300);
        loggedNanos = nowNanos;
        assertThat(embargo.lacksMajority(nowNanos)).isFalse();
        assertThat(permitMillis()).isNotPositive();
    }

    @Test
    void aCampaignThatTheNodeHasNotHeardOfIsEmbargoedWithAllNewerOnes() {
        PendingEdit edit = arrive(EditScope.unknownCampaign(CAMPAIGN));
        run(3_000);
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(7, 8, 9);
        assertThat(poll.embargoed(CAMPAIGN)).containsExactly(CAMPAIGN);
        assertThat(permitMillis()).isGreaterThan(1_300);

        edit.close(nowNanos);
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).isEmpty();
    }

    @Test
    void aRecallMakesTheEmbargoOfItsArrivalUrgent() {
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).isEmpty();
        edit.propose(100, true, nowNanos);
        run(200);
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(CAMPAIGN);
    }

    @Test
    void anEditIsSentOnceItIsEmbargoedAndAgainToEachNewLeader() {
        leader = "b";
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, false, nowNanos);
        assertThat(edit.next(nowNanos)).isEqualTo(Step.WAIT);
        run(50);
        assertThat(List.of(edit.next(nowNanos), edit.next(nowNanos))).containsExactly(Step.SEND, Step.WAIT);
        leader = "c";
        assertThat(List.of(edit.next(nowNanos), edit.next(nowNanos))).containsExactly(Step.SEND, Step.WAIT);
        run(700);
        assertThat(edit.next(nowNanos)).isEqualTo(Step.SEND);

        edit.committed(new FeedPosition(9, 0));
        edit.close(nowNanos);
        assertThat(edit.next(nowNanos)).isEqualTo(Step.PROCEED);
    }

    @Test
    void anEditThatIsStillQueuedLearnsThatItHasNoMajority() {
        carries = within("a", "b");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        run(350);
        assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatHasLongLackedAMajorityRefusesEveryEditOnArrival(boolean hearsOne) {
        carries = hearsOne ? within("a", "b") : within("a");
        idle(1_400);

        for (EditScope scope :
                List.of(EditScope.campaign(CAMPAIGN), EditScope.NOTHING, EditScope.BULK, EditScope.BULK_CREATION)) {
            PendingEdit edit = arrive(scope);
            edit.propose(100, false, nowNanos);
            assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_MAJORITY);
        }
    }

    @Test
    void itTakesEditsAgainAsSoonAsItHearsALeader() {
        carries = within("a");
        idle(5_000);
        carries = (_, _) -> true;
        leader = "b";
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);

        assertThat(stepsIn(edit, 1_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @CsvSource({"0, 350", "100, 250", "200, 210", "800, 210"})
    void aYoungerOutageCountsFromBeforeTheEdit(long outageMillis, long refusalMillis) {
        leader = "b";
        idle(1_000);
        carries = within("a", "e");
        idle(outageMillis);
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);

        assertThat(stepsIn(edit, refusalMillis)).endsWith(Step.NO_MAJORITY);
    }

    @Test
    void aStallDoesNotStartThatCountAgain() {
        carries = within("a", "b");
        idle(300);
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.allowLateEmbargo(true);
        edit.propose(100, false, nowNanos);
        nowNanos += 250 * MILLI;
        replicas.get("a").tick(nowNanos);

        assertThat(stepsIn(edit, 210)).endsWith(Step.NO_MAJORITY);
    }

    /** The survivors are a bare majority, and the one that stands still answers all that it was asked when it wakes. */
    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300, 600, 1_000})
    void noHiccupInAnElectionRefusesACutThatArrivesShortlyBeforeItsEnd(long hiccupMillis) {
        carries = within("a", "b", "c");
        idle(3_000);
        for (long leftMillis = 0; leftMillis <= 100; leftMillis += 10) {
            carries = within("a", "b");
            idle(hiccupMillis - leftMillis);
            carries = within("a", "b", "c");
            noteDelayMillis = leftMillis + 75;
            PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
            edit.propose(100, true, nowNanos);

            assertThat(stepsIn(edit, 1_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
            edit.committed(applied);
            edit.close(nowNanos);
            noteDelayMillis = 0;
            idle(1_000);
        }
    }

    @Test
    void aNodesOwnLongPauseIsNoOutage() {
        idle(1_000);
        nowNanos += 60_000 * MILLI;
        replicas.get("a").tick(nowNanos);
        noteDelayMillis = 180;
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);

        assertThat(stepsIn(edit, 1_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
    }

    @Test
    void anEditIsRefusedWithinHalfASecondOfLosingItsMajority() {
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        run(1_000);
        carries = within("a", "b");
        for (int tick = 0; tick < 5; tick++) {
            nowNanos += ReplicaEndpoint.TICK_NANOS;
            replicas.get("a").tick(nowNanos);
        }
        assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCutIsRefusedWithinHalfASecondOfItsArrivalIfByThenItsNodeHearsNobody(boolean hearsOne) {
        leader = "c";
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        assertThat(stepsIn(edit, 230)).contains(Step.SEND);
        carries = hearsOne ? within("a", "b") : within("a");

        assertThat(stepsIn(edit, 260).contains(Step.NO_MAJORITY)).isEqualTo(!hearsOne);
    }

    /** Expected to fail if the majority is lost after 230 ms. The 0.5 s run from the cut's arrival. */
    @ParameterizedTest
    @CsvSource({", 200, false", ", 230, false", "c, 200, true", "c, 230, true"})
    void soItIsInAnElectionOrWhileItsNodeHearsAMinority(
            @Nullable String leading, long lostAfterMillis, boolean hearsOne) {
        leader = leading;
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        assertThat(stepsIn(edit, lostAfterMillis)).contains(Step.SEND);
        carries = hearsOne ? within("a", "b") : within("a");

        List<Step> steps = stepsIn(edit, 500);

        assertThat(steps).endsWith(Step.NO_MAJORITY);
        expectToFailIf(
                lostAfterMillis > 200,
                () -> assertThat(lostAfterMillis + 10L * steps.size()).isLessThan(500));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditOutlastsAShortPauseOfItsNode(boolean cuts) {
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.allowLateEmbargo(!cuts);
        edit.propose(100, cuts, nowNanos);
        noteDelayMillis = 600;
        run(10);
        noteDelayMillis = 0;
        nowNanos += 600 * MILLI;
        assertThat(edit.next(nowNanos)).isEqualTo(Step.WAIT);
        replicas.get("a").tick(nowNanos);

        assertThat(edit.next(nowNanos)).isEqualTo(Step.WAIT);
        assertThat(stepsIn(edit, 2_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 250, 300})
    void aCutOffNodeThatPausesBrieflyStillRefusesACutWithinHalfASecond(int pauseMillis) {
        leader = null;
        carries = within("a");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        nowNanos += pauseMillis * MILLI;
        replicas.get("a").tick(nowNanos);

        assertThat(stepsIn(edit, 470 - pauseMillis)).endsWith(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @CsvSource({"0, 330", "0, 420", "100, 350", "190, 400", "290, 400", "290, 420"})
    void soItDoesIfThePauseEndsShortlyBeforeThat(int fromMillis, int untilMillis) {
        carries = within("a");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        stepsIn(edit, fromMillis);
        nowNanos += (untilMillis - fromMillis) * MILLI;
        replicas.get("a").tick(nowNanos);

        assertThat(stepsIn(edit, 480 - untilMillis)).endsWith(Step.NO_MAJORITY);
    }

    @Test
    void noPauseRefusesACutWhoseNotesLayUnreadThroughIt() {
        for (int pauseMillis = 200; pauseMillis <= 600; pauseMillis += 10) {
            PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
            edit.propose(100, true, nowNanos);
            // The node takes 40 ms to read its links after it wakes.
            noteDelayMillis = pauseMillis + 40L;
            ticksWithQueries = false;
            run(10);
            nowNanos += pauseMillis * MILLI;
            noteDelayMillis = 40;
            replicas.get("a").tick(nowNanos);

            assertThat(stepsIn(edit, 1_000))
                    .as("after a pause of %d ms", pauseMillis)
                    .contains(Step.SEND)
                    .doesNotContain(Step.NO_MAJORITY);
            edit.committed(applied);
            edit.close(nowNanos);
            run(1_000);
        }
    }

    @Test
    void anEditThatCutsNothingWaitsForAMajorityThatAnswersLate() {
        PendingEdit edit = arriveWhileAnswersTake(1_500);
        edit.allowLateEmbargo(true);
        edit.propose(100, false, nowNanos);

        assertThat(stepsIn(edit, 1_400)).containsOnly(Step.WAIT);
        assertThat(stepsIn(edit, 2_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
    }

    @Test
    void itIsStillRefusedWithinHalfASecondOfLosingItsMajority() {
        PendingEdit earlier = arrive(EditScope.campaign(CAMPAIGN));
        assertThat(stepsIn(earlier, 1_000)).doesNotContain(Step.NO_MAJORITY);
        carries = within("a", "b");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.allowLateEmbargo(true);
        edit.propose(100, false, nowNanos);

        assertThat(stepsIn(edit, 500)).doesNotContain(Step.SEND).endsWith(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 300, 400, 600, 790, 1_000})
    void aCutWhoseNodePausesBeforeItsEmbargoLeavesEndsEveryPermitWithinTwoSecondsOrIsRefused(int pauseMillis) {
        long arrivedNanos = nowNanos;
        carries = within("b", "c", "d", "e", BROKER);
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        ticksWithQueries = false;
        run(pauseMillis);

        // The embargo gets through just as the broker's region is cut off.
        carries = within("a", "b", "c", "d", "e");
        replicas.get("a").tick(nowNanos);
        List<Step> steps = stepsIn(edit, 400);

        if (pauseMillis < Terms.EMBARGO_MILLIS) {
            assertThat(steps).contains(Step.SEND);
            assertThat((poll.untilNanos(loggedNanos) - arrivedNanos) / MILLI).isLessThan(Terms.CUT_MILLIS);
        } else {
            assertThat(steps).doesNotContain(Step.SEND).endsWith(Step.NO_MAJORITY);
        }
    }

    @Test
    void aNodeThatKeepsStandingStillRefusesACutInTheEnd() {
        carries = within("a", "b");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        for (int tick = 0; tick < 8; tick++) {
            nowNanos += 250 * MILLI;
            replicas.get("a").tick(nowNanos);
        }
        assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_MAJORITY);
    }

    @Test
    void aCrowdOfWaitingEditsIsToldAgainOnlyAsOftenAsItsNotesNeed() {
        carries = within("a", "b", "c", BROKER);
        List<PendingEdit> crowd = IntStream.range(0, 200)
                .mapToObj(campaign -> arrive(EditScope.campaign(campaign)))
                .toList();
        int[] toB = {0};
        BiPredicate<String, String> links = carries;
        carries = (from, to) -> {
            toB[0] += from.equals("a") && to.equals("b") ? 1 : 0;
            return links.test(from, to);
        };

        assertThat(stepsIn(crowd.getFirst(), 2_000)).doesNotContain(Step.NO_MAJORITY);
        assertThat(crowd).noneMatch(edit -> edit.isTooLateToCut(nowNanos));
        assertThat(toB[0]).isLessThan(200 * 6);
    }

    @Test
    void aLostReplicaHearsOfACrowdsEndOnlyOnceItIsBack() {
        carries = within("a", "b", "c", "d");
        idle(500);
        List<PendingEdit> crowd = IntStream.range(0, 200)
                .mapToObj(campaign -> arrive(EditScope.campaign(campaign)))
                .toList();
        int[] toE = {0};
        carries = (from, to) -> {
            toE[0] += from.equals("a") && to.equals("e") ? 1 : 0;
            return within("a", "b", "c", "d").test(from, to);
        };
        crowd.forEach(edit -> edit.close(nowNanos));
        idle(2_000);
        assertThat(toE[0]).as("one call of the roll at each tick").isEqualTo(20);

        carries = (_, _) -> true;
        idle(1_000);
        assertThat(replicas.get("a").hasPendingEmbargoes()).isFalse();
    }

    @Test
    void timeLimitsThatDoNotAddUpAreRefused() {
        assertThatThrownBy(() -> Terms.requireWithin("a cut", 2_000, 840, 1_500))
                .hasMessage("a cut may take [840, 1500], which passes 2000");
    }

    /** Nothing shows that it would take hold within 2 s. */
    @Test
    void aCutIsRefusedByAMajorityThatAnswersLate() {
        PendingEdit edit = arriveWhileAnswersTake(600);
        edit.propose(100, true, nowNanos);

        assertThat(stepsIn(edit, 400)).doesNotContain(Step.SEND).endsWith(Step.NO_MAJORITY);
    }

    @Test
    void aReplicaAtItsGateMakesNoMajorityForAnEdit() {
        gated = Set.of("c");
        carries = within("a", "b", "c");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);

        assertThat(stepsIn(edit, 400)).endsWith(Step.NO_MAJORITY);
    }

    @Test
    void aReplicaAtItsGateThatAnswersFirstRefusesNoEdit() {
        gated = Set.of("c");
        carries = within("a", "b", "c");
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        assertThat(stepsIn(edit, 200)).doesNotContain(Step.NO_MAJORITY);

        carries = within("a", "b", "c", "d");
        assertThat(stepsIn(edit, 3_000)).doesNotContain(Step.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBulkEditIsRefusedWithinHalfASecondOfLosingItsMajority(boolean isCommitted) {
        leader = "b";
        PendingEdit edit = arrive(EditScope.BULK);
        edit.propose(100, false, nowNanos);
        assertThat(stepsIn(edit, 1_000)).doesNotContain(Step.NO_MAJORITY);

        carries = within("a", "b");
        if (isCommitted) {
            edit.committed(new FeedPosition(9, 0));
            edit.close(nowNanos);
        }
        assertThat(stepsIn(edit, 500)).endsWith(Step.NO_MAJORITY);
        edit.close(nowNanos);
        run(7_000);
        assertThat(replicas.get("a").hasPendingEmbargoes()).isFalse();
    }

    @Test
    void newCampaignsAreRefusedOnceTheyHaveNeitherLeaderNorMajority() {
        leader = "c";
        carries = within("a", "b");
        PendingEdit edit = arrive(EditScope.BULK_CREATION);
        edit.propose(100, false, nowNanos);
        assertThat(stepsIn(edit, 1_000)).doesNotContain(Step.NO_MAJORITY);

        leader = null;
        assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_MAJORITY);
    }

    @Test
    void aBulkEditWaitsOutAnElectionAndCostsNoPermit() {
        PendingEdit edit = arrive(EditScope.BULK);
        edit.propose(100, false, nowNanos);

        assertThat(stepsIn(edit, 3_000)).doesNotContain(Step.NO_MAJORITY);
        assertThat(permitMillis()).isGreaterThan(1_300);
    }

    @Test
    void anEditThatMayYetCommitKeepsItsEmbargoAfterItsRefusal() {
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        run(10_000);
        assertThat(edit.next(nowNanos)).isEqualTo(Step.NO_COMMIT);
        edit.close(nowNanos);
        run(4_000);
        assertThat(poll.embargoed(CAMPAIGNS)).containsExactly(CAMPAIGN);
    }

    @Test
    void replicasThatMissedAChangeMakeNoMajorityByTheirOldList() {
        commit(1, 10, MEMBERS, "c", "d", "e");
        start("f");
        commit(1, 20, List.of("a", "b", "f"), "a", "b", "f");
        run(10_000);
        loggedNanos = nowNanos;

        carries = within("c", "d", "e", BROKER);
        run(1_900);

        assertThat(permitMillis()).isNotPositive();
    }

    @Test
    void aListThatWasSupersededLongAgoStopsNeitherPermitsNorCuts() {
        commit(1, 10, List.of("c", "d", "e"), "c");
        commit(1, 20, List.of("a", "b", "c"), "a", "b");
        carries = within("a", "b", "c", BROKER);
        run(4_000);
        loggedNanos = nowNanos;
        assertThat(permitMillis())
                .as("the old members may still have embargoes")
                .isNotPositive();

        run(3_000);
        loggedNanos = nowNanos;

        assertThat(permitMillis()).isPositive();
        PendingEdit edit = arrive(EditScope.campaign(CAMPAIGN));
        edit.propose(100, true, nowNanos);
        leader = "a";
        assertThat(stepsIn(edit, 1_000)).contains(Step.SEND).doesNotContain(Step.NO_MAJORITY);
    }

    @Test
    void anotherLedgersListSupersedesNothing() {
        commit(1, 10, List.of("a", "b", "c"), "a", "b", "c");
        commit(2, 99, List.of("d", "e"), "d", "e");
        carries = within("a", "d", "e", BROKER);
        run(10_000);
        loggedNanos = nowNanos;
        assertThat(permitMillis()).isNotPositive();

        carries = within("a", "b", "c", BROKER);
        run(2_000);
        loggedNanos = nowNanos;
        assertThat(permitMillis()).isPositive();
    }

    @Test
    void aBrokerDoesNotTurnToTheLeaderOfAForeignMinority() {
        commit(1, 10, List.of("a", "b", "c"), "a", "b", "c");
        commit(2, 99, List.of("d", "e"), "d", "e");
        leader = "d";
        run(500);

        assertThat(poll.wayToLeader(null, nowNanos).orElseThrow().replica()).isIn("a", "b", "c");
    }

    @Test
    void aBrokerSendsNothingToALeaderWhoseListHasBeenSuperseded() {
        commit(1, 20, List.of("a", "b", "c"), "a", "b", "c");
        run(7_000);
        commit(1, 10, List.of("a"), "a");
        leader = "a";
        carries = within("a", BROKER);
        run(1_000);

        assertThat(poll.wayToLeader(null, nowNanos)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewBrokerTrustsASoleMemberOnlyIfThatListsEveryNode(boolean listsAll) {
        commit(1, 10, List.of("a"), "a");
        loggedByReplica.put("a", new LoggedMembers(1, 10, List.of("a"), true, listsAll ? MEMBERS : List.of("a")));
        leader = "a";
        carries = within("a", BROKER);
        start("a");
        run(2_000);
        loggedNanos = nowNanos;

        assertThat(poll.wayToLeader(null, nowNanos).isPresent()).isEqualTo(listsAll);
        assertThat(permitMillis() > 0).isEqualTo(listsAll);
        assertThat(poll.doubtsSoleMember()).isEqualTo(!listsAll);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoleMemberConfirmsNoEditOnceABrokerKnowsOfALaterList(boolean isOld) {
        commit(1, 20, MEMBERS, "a", "b", "c", "d", "e");
        run(500);
        commit(1, isOld ? 10 : 30, List.of("a"), "a");
        leader = "a";
        carries = within("a", BROKER);
        start("a");
        run(300);

        for (EditScope scope : List.of(EditScope.campaign(CAMPAIGN), EditScope.NOTHING, EditScope.BULK_CREATION)) {
            PendingEdit edit = arrive(scope);
            edit.propose(100, false, nowNanos);
            assertThat(edit.next(nowNanos)).isEqualTo(isOld ? Step.NO_MAJORITY : Step.SEND);
        }
    }

    private void commit(long epoch, long index, List<String> members, String... knownTo) {
        for (String replica : knownTo) {
            membersByReplica.put(replica, members);
            loggedByReplica.put(replica, new LoggedMembers(epoch, index, members, true, MEMBERS));
        }
    }

    private PendingEdit arrive(EditScope scope) {
        return new PendingEdit(replicas.get("a"), scope, () -> {}, nowNanos);
    }

    private PendingEdit arriveWhileAnswersTake(long millis) {
        noteDelayMillis = millis;
        PendingEdit earlier = arrive(EditScope.campaign(CAMPAIGN));
        for (long passed = 0; passed <= millis; passed += 100) {
            run(100);
            replicas.get("a").tick(nowNanos);
        }
        earlier.close(nowNanos);
        return arrive(EditScope.campaign(CAMPAIGN));
    }

    /** Lets time pass with no edit, while replica a ticks as its node would. */
    private void idle(long millis) {
        ticksWithQueries = false;
        for (long passed = 10; passed <= millis; passed += 10) {
            run(10);
            if (passed % 100 == 0) {
                replicas.get("a").tick(nowNanos);
            }
        }
        ticksWithQueries = true;
    }

    /** Ticks the edit's replica as its node would, and stops at a refusal. */
    private List<Step> stepsIn(PendingEdit edit, long millis) {
        List<Step> steps = new ArrayList<>();
        ticksWithQueries = false;
        for (long passed = 10; passed <= millis && !steps.contains(Step.NO_MAJORITY); passed += 10) {
            run(10);
            if (passed % 100 == 0) {
                replicas.get("a").tick(nowNanos);
            }
            steps.add(edit.next(nowNanos));
        }
        ticksWithQueries = true;
        return steps;
    }

    private PendingEmbargo stopEmbargoedByABareMajority() {
        carries = within("a", "b", "c");
        PendingEmbargo embargo = replicas.get("a").embargo(EditScope.stopSwitch(Stops.EVERYTHING), false, nowNanos);
        run(2_000);
        assertThat(embargo.lacksMajority(nowNanos)).isFalse();
        return embargo;
    }

    private static BiPredicate<String, String> within(String... nodes) {
        return (from, to) -> Set.of(nodes).containsAll(List.of(from, to));
    }

    private int queriesIn(long millis) {
        int before = queries;
        run(millis);
        return queries - before;
    }

    private long permitMillis() {
        return (poll.untilNanos(loggedNanos) - nowNanos) / MILLI;
    }

    private void start(String name) {
        replicas.put(
                name,
                new ReplicaEndpoint(
                        0,
                        name,
                        () -> new ReplicaView(
                                1,
                                leader,
                                membersByReplica.getOrDefault(name, MEMBERS),
                                gated.contains(name),
                                loggedByReplica.get(name)),
                        (to, message) -> send(name, to, message),
                        (_, _) -> {},
                        random,
                        nowNanos));
    }

    private void send(String from, String to, Message message) {
        if (message instanceof QuorumMessage.PermitVote vote && carries.test(from, to)) {
            inFlight.add(() -> poll.hear(from, vote, nowNanos));
        } else if (replicas.containsKey(to) && carries.test(from, to)) {
            long delayMillis = message instanceof QuorumMessage.EmbargoNoted ? noteDelayMillis : 0;
            deliverAt(nowNanos + delayMillis * MILLI, () -> replicas.get(to).receive(from, message, nowNanos));
        }
    }

    private void deliverAt(long dueNanos, Runnable delivery) {
        inFlight.add(() -> {
            if (nowNanos >= dueNanos) {
                delivery.run();
            } else {
                deliverAt(dueNanos, delivery);
            }
        });
    }

    private void run(long millis) {
        for (long left = millis; left > 0; left -= 10) {
            nowNanos += 10 * MILLI;
            for (int due = inFlight.size(); due > 0; due--) {
                inFlight.remove().run();
            }
            QuorumMessage.PermitQuery query = poll.ask(applied, nowNanos);
            if (query != null) {
                queries++;
                replicas.keySet().forEach(name -> send(BROKER, name, query));
                if (ticksWithQueries) {
                    replicas.values().forEach(replica -> replica.tick(nowNanos));
                }
            }
        }
    }
}
