package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.campaign;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.books.command.TimeCommand.WallTime.Taken;
import org.tamberlane.books.leader.Leader;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.BooksTime;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.message.LeaseMessage.Reply;
import org.tamberlane.escrow.message.Receipt;
import org.tamberlane.escrow.wire.Format;

/** Wrong wall clocks move no date. The five machines' clocks are driven a second at a time. */
class WrongClockTest {
    private static final long MINUTE = 60;
    private static final long HOUR = 3_600;
    private static final long DAY = 86_400;
    private static final long YEAR = 365 * DAY;

    private Story story = new Story(10);
    private long nowMillis = Instant.parse("2027-01-04T12:00:00Z").toEpochMilli();
    private final List<Machine> machines =
            Story.REPLICAS.stream().map(Machine::new).toList();

    private final class Machine {
        final String name;
        boolean isUp = true;
        long boot = 1;
        long bootMillis;
        long errorMillis;

        Machine(String name) {
            this.name = name;
        }

        TimeCommand.WallTime read() {
            var clocks = new ClockReading(nowMillis + errorMillis, boot, nowMillis - bootMillis);
            return new TimeCommand.WallTime(name, clocks, story.books.reports().wallMillis(), Story.REPLICAS, null);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {11, 4 * MINUTE, DAY, YEAR, -MINUTE, -YEAR})
    void aLeapOfEveryClockOpensNoBudgetAndMidnightComesOnTime(long leap) {
        outageUntil("2027-01-04T23:57:00Z");
        assertThat(story.holder().want(10).granted).isEqualTo(10);
        setErrors(leap, "abcde");

        run(179);
        assertThat(story.holder().want(10).granted).isZero();
        assertThat(lead()).isZero();
        run(1);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
    }

    @Test
    void aSmallCorrectionIsFollowedByAMillisecondASecond() {
        setErrors(2, "abcde");
        run(1_000);
        assertThat(lead()).isEqualTo(Duration.ofSeconds(1));
        run(2_000);
        assertThat(lead()).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void clocksThatLeapALittleEverySecondDoNotCarryItAway() {
        for (int second = 1; second <= 600; second++) {
            setErrors(second, "abcde");
            run(1);
        }
        assertThat(lead()).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, YEAR, -10 * MINUTE})
    void processesThatRestartAfterDaysNeedNoOperator(long error) {
        setErrors(error, "abcde");
        story.restart();
        outageUntil("2027-01-09T08:00:00Z");

        assertThat(lead()).isZero();
        assertThat(story.holder().want(10).granted).isEqualTo(10);
    }

    @Test
    void aLeapOfTheMonotonicClocksAloneMovesNothing() {
        run(1);
        machines.forEach(machine -> machine.bootMillis -= YEAR * 1_000);
        run(2);

        assertThat(lead()).isZero();
        assertThat(awaitsTime()).isFalse();
    }

    @Test
    void soAnOutageOfDaysThatTheWallClocksDoNotBearOutAwaitsTheOperator() {
        setErrors(-DAY, "abcde");
        outageUntil("2027-01-09T08:00:00Z");
        run(10);

        assertThat(awaitsTime()).isTrue();
    }

    @Test
    void machinesThatBootOneAtATimeOnWrongClocksTakeTheTimeFromTheOthers() {
        for (String name : Story.REPLICAS) {
            setErrors(10 * MINUTE, name);
            boot(name);
            run(5);
            assertThat(awaitsTime()).isFalse();
        }
        run(60);
        assertThat(lead()).isBetween(Duration.ofSeconds(-5), Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource({"'', 600", "d, 0", "d, -600"})
    void oneMachineThatKeptRunningTellsAMajorityThatBooted(String dead, long error) {
        nowMillis += 2 * DAY * 1_000;
        boot("abc");
        setErrors(error, "abc");
        machines.forEach(machine -> machine.isUp = !machine.name.equals(dead));
        run(20);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcde", "abc"})
    void aBriefOutageInWhichEveryMachineBootedNeedsNoOperator(String back) {
        nowMillis += 14 * MINUTE * 1_000;
        boot("abcde");
        machines.forEach(machine -> machine.isUp = back.contains(machine.name));
        run(7);

        assertThat(lead()).isZero();
        assertThat(story.holder().want(10).granted).isEqualTo(10);
    }

    @Test
    void afterALongerOneWinsAreTakenButNothingIsBidUntilTheTimeIsConfirmed() {
        Story.Holder holder = story.holder().want(4);
        Bid open = holder.bid();
        nowMillis += DAY * 1_000;
        boot("abcde");
        run(2);
        story.restart();

        assertThat(story.win(open, 1)).isEqualTo(Receipt.SAVED);
        assertThat(((Reply) holder.renew()).stops().everything()).isTrue();
        assertThat(holder.want(10).granted).isEqualTo(4);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");

        confirm();
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(((Reply) holder.renew()).stops().everything()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {YEAR, -50 * YEAR})
    void machinesThatBootOnWrongClocksGoOnOnceThoseAreRight(long error) {
        boot("abcde");
        setErrors(error, "abcde");
        run(30);
        assertThat(awaitsTime()).isTrue();

        setErrors(0, "abcde");
        run(1);
        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isZero();
    }

    @Test
    void oneClockThatStoodStillDoesNotSpeakForTheOthers() {
        nowMillis += DAY * 1_000;
        boot("abcde");
        setErrors(-DAY, "a");
        run(30);
        assertThat(awaitsTime()).isTrue();
    }

    @Test
    void repeatedBootsCreepNoFurtherThanOneAndAnHourRenewsTheTrust() {
        for (int time = 1; time <= 3; time++) {
            boot("abcde");
            setErrors(time * 7L * MINUTE, "abcde");
            run(2);
            story.restart();
        }
        assertThat(awaitsTime()).isTrue();
        assertThat(lead()).isLessThan(Duration.ofMinutes(15));

        story.pass(HOUR * 1_000);
        run(1);
        assertThat(awaitsTime()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {14 * MINUTE, 20, -20})
    void twoRegionsBrokersThatKeptRunningCorrectTheClocksOfALedgerThatBooted(long error) {
        outageUntil("2027-01-04T23:50:00Z");
        story.holder().want(10);
        nowMillis += 30_000;
        boot("abcde");
        setErrors(error, "abcde");
        run(2);
        tell("east", 0, 0);
        tell("west", 0, 0);
        story.restart();
        run(6);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
    }

    /** Either the broker was suspended, or the clocks are wrong. */
    @ParameterizedTest
    @CsvSource({"-600, 0", "0, 20", "0, -600"})
    void oneRegionsBrokersOnlyRefuteTheClocks(long countError, long clockError) {
        story.holder();
        nowMillis += 12 * MINUTE * 1_000;
        boot("abcde");
        setErrors(clockError, "abcde");
        run(2);
        tell("east", countError, 0);
        tell("east", countError, 0);
        run(20);
        assertThat(awaitsTime()).isTrue();

        tell("west", 0, 0);
        run(3);
        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource({"600, 0", "0, 600"})
    void aLoneSurvivorThatIsBehindTheBootedClocksNeedsASecondWitness(long suspended, long clockError) {
        nowMillis += 2 * DAY * 1_000;
        boot("abc");
        setErrors(clockError, "abc");
        machines.get(3).isUp = false;
        machines.get(4).bootMillis += suspended * 1_000;
        run(20);
        assertThat(awaitsTime()).isTrue();

        tell("east", 0, 0);
        run(3);
        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @ParameterizedTest
    @ValueSource(longs = {10 * MINUTE, -10 * MINUTE})
    void brokersThatMissedAConfirmationAreNoWitnesses(long countError) {
        run(1);
        confirm();
        story.holder();
        story.restart();
        nowMillis += (countError > 0 ? 2 : 12) * MINUTE * 1_000;
        boot("abcde");
        run(2);
        tell("east", countError, 0);
        tell("west", countError, 0);
        run(6);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isZero();
    }

    @Test
    void aLoneSurvivorsCountOutweighsItsWallClockThatFellBehindInTheOutage() {
        nowMillis += 22_000;
        boot("abcd");
        setErrors(-16, "e");
        run(15);

        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @Test
    void oneSlowClockInABareMajorityThatBootedDoesNotSetTheTime() {
        nowMillis += 30_000;
        boot("abcde");
        machines.subList(3, 5).forEach(machine -> machine.isUp = false);
        setErrors(-15, "a");
        run(20);
        setErrors(0, "a");
        run(2);

        assertThat(lead()).isZero();
    }

    @Test
    void countsFromBeforeAnOutageDoNotOutvoteTheOneThatWentThroughIt() {
        run(1);
        nowMillis += 25_000;
        boot("bc");
        machines.subList(3, 5).forEach(machine -> machine.isUp = false);
        run(2);

        assertThat(lead()).isZero();
    }

    @Test
    void aCountDoesNotFallToAWallClockThatLostLessThanTheOutageTook() {
        run(15);
        nowMillis += 8_000;
        boot("bcde");
        setErrors(-8, "a");
        setErrors(-HOUR, "bcde");
        run(2);

        assertThat(lead()).isBetween(Duration.ofSeconds(-1), Duration.ZERO);
    }

    @Test
    void aMachineThatBootsOnASlowClockCountsFromNoLessThanItHasSeen() {
        boot("a");
        setErrors(-9, "a");
        run(2);
        nowMillis += 20_000;
        boot("bcde");
        setErrors(-HOUR, "bcde");
        run(2);

        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @Test
    void aMachineThatBootsOnAWrongClockDoesNotCountFromBooksThatLag() {
        boot("a");
        setErrors(-HOUR, "a");
        run(1);
        ClockReading clocks = machines.getFirst().read().clocks();
        story.apply(new TimeCommand.WallTime("a", clocks, nowMillis - 9_000, Story.REPLICAS, null));
        nowMillis += 20_000;
        boot("bcde");
        setErrors(-HOUR, "bcde");
        run(2);

        assertThat(awaitsTime()).isTrue();
    }

    @Test
    void clocksFromBeforeABootThatAreReportedAgainAreNoWitnesses() {
        story.apply(new EpochCommand.Restore(nowMillis, 0, 7));
        List<TimeCommand.WallTime> prepared = machines.stream()
                .map(machine -> new TimeCommand.WallTime(
                        machine.name,
                        machine.read().clocks(),
                        0,
                        Story.REPLICAS,
                        null,
                        KeyPins.NONE,
                        0,
                        Taken.BEFORE_BOOT))
                .toList();
        nowMillis += 10 * MINUTE * 1_000;
        boot("abcde");
        prepared.forEach(story::apply);
        for (int round = 0; round < 2; round++) {
            machines.subList(0, 3).forEach(machine -> story.apply(machine.read()));
            prepared.subList(3, 5).forEach(story::apply);
        }
        run(10);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isZero();
    }

    @Test
    void reportsFromBeforeASecondOutageDoNotSetTheTime() {
        boot("abcde");
        machines.get(4).isUp = false;
        run(2);
        nowMillis += 20_000;
        machines.forEach(machine -> machine.isUp = true);
        story.holder();
        story.apply(machines.get(4).read());
        run(10);

        assertThat(lead()).isZero();
    }

    /** The other two that are heard may be the wrong ones, and a correction looks like a leap. */
    @Test
    void timeThatWasLostToASlowClockOfABareMajorityIsMadeUpByAMillisecondASecond() {
        named("de").forEach(machine -> machine.isUp = false);
        setErrors(-7, "c");
        boot("abc");
        nowMillis += 20_000;
        run(10);
        assertThat(lead()).isEqualTo(Duration.ofSeconds(-7));

        setErrors(0, "c");
        machines.forEach(machine -> machine.isUp = true);
        run(1_000);
        assertThat(lead()).isCloseTo(Duration.ofSeconds(-6), Duration.ofMillis(10));
        run(6_000);
        assertThat(lead()).isZero();
    }

    @Test
    void clocksThatAreMinutesAheadAfterEveryMachineBootedAreBelievedUntilTheOperatorCorrectsThem() {
        boot("abcde");
        setErrors(10 * MINUTE, "abcde");
        run(2);
        assertThat(lead()).isEqualTo(Duration.ofMinutes(10));

        setErrors(0, "abcde");
        run(2);
        confirm();
        run(2);
        assertThat(lead()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 10 * MINUTE})
    void onceTheyAreCorrectedNoDayOpensEarly(long error) {
        outageUntil("2027-01-04T21:00:00Z");
        boot("abcde");
        setErrors(error, "abcde");
        run(HOUR + 10);
        boot("abcde");
        run(10);
        story.restart();
        outageUntil("2027-01-04T23:45:00Z");

        setErrors(0, "abcde");
        run(15 * MINUTE - 1);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        run(1);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
        assertThat(lead()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"abcde, '', 11", "a, de, 5", "ab, '', 5"})
    void clocksTakeBackNoMoreThanWasBelievedAndOnlyAsAMajority(String slow, String dead, long minutes) {
        nowMillis += 10 * MINUTE * 1_000;
        boot("abcde");
        run(2);
        named(dead).forEach(machine -> machine.isUp = false);
        setErrors(-minutes * MINUTE, slow);
        run(60);

        assertThat(lead()).isZero();
    }

    @Test
    void norWhatABrokerHasWitnessed() {
        story.holder();
        nowMillis += 10 * MINUTE * 1_000;
        boot("abcde");
        run(2);
        tell("east", 0, 0);
        run(2);
        setErrors(-5 * MINUTE, "abcde");
        run(60);

        assertThat(lead()).isZero();
    }

    /** Once a bare majority is left, its own clock's next error leaves too few to hold its count back. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "abcde"})
    void aMachineThatBootsOnAClockThatIsSecondsAheadDoesNotKeepThatLead(String booted) {
        boot(booted);
        setErrors(9, "a");
        run(2);
        setErrors(-HOUR, "a");
        boot("bc");
        named("de").forEach(machine -> machine.isUp = false);
        run(8);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @Test
    void reportsThatAreASecondOldHoldBackACountThatHasFollowedItsClockAhead() {
        machines.getFirst().errorMillis = 9_500;
        run(3 * HOUR);
        boot("bcde");
        run(1);
        nowMillis += 1_000;
        story.apply(machines.getFirst().read());

        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 20", "3, 1", "3, 20"})
    void aBudgetThatIsSetWhileTheTimeIsAwaitedChangesNoDateThatHasEnded(long days, long dollars) {
        outageUntil("2027-01-04T23:59:55Z");
        run(1);
        story.win(story.holder().want(5).bid(), 1);
        nowMillis += days * DAY * 1_000;
        boot("abcde");
        run(2);
        story.put(campaign(dollars));
        story.put(campaign("new", dollars, null, "UTC", null, null));
        story.restart();
        confirm();

        LocalDate today = story.spend().day();
        assertThat(story.history().spend(LocalDate.parse("2027-01-04"), today.minusDays(1)))
                .isNotEmpty()
                .allMatch(day -> day.budgetNanoUsd() == 10 * Story.DOLLAR);
        assertThat(story.books
                        .reports()
                        .spend("new", LocalDate.parse("2027-01-04"))
                        .orElseThrow()
                        .budgetNanoUsd())
                .isZero();
        assertThat(story.spend().budgetNanoUsd()).isEqualTo(dollars * Story.DOLLAR);
        assertThat(story.holder("new", 0).want(30).granted).isEqualTo(dollars);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itAppliesToTheSameDayIfThatHasNotEnded(boolean isRestored) {
        Story.Holder holder = story.holder().want(5);
        nowMillis += HOUR * 1_000;
        boot("abcde");
        run(2);
        story.put(campaign(1));
        if (isRestored) {
            story.apply(new EpochCommand.Restore(nowMillis, 0, 7));
            run(1);
        } else {
            confirm();
        }

        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(Story.DOLLAR);
        assertThat(story.book().listing().generation()).isGreaterThan(holder.generation);
    }

    /** The old report of one that had booted makes a majority with the first two fresh ones. */
    @Test
    void aDoubtLastsUntilTheTimeHasCaughtUp() {
        outageUntil("2027-01-04T23:59:52Z");
        boot("d");
        story.apply(machines.get(3).read());
        nowMillis += 9_000;
        story.apply(machines.get(0).read());
        story.put(campaign(1));
        boot("b");
        story.apply(machines.get(1).read());
        story.restart();
        assertThat(((Reply) story.holder().renew()).stops().everything()).isTrue();
        run(2);

        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(10 * Story.DOLLAR);
        assertThat(story.spend("2027-01-05").budgetNanoUsd()).isEqualTo(Story.DOLLAR);
        assertThat(story.holder().want(10).granted).isOne();
    }

    /** Ledger time leaves the second outage out, so the reports from before it still make a majority, which is believed. */
    @ParameterizedTest
    @ValueSource(longs = {0, -HOUR})
    void aDoubtOutlastsTheBeliefInReportsFromBeforeASecondOutage(long errorOfFirstHeard) {
        machines.getLast().isUp = false;
        outageUntil("2027-01-04T23:59:00Z");
        run(4);
        Story.Holder broker = story.holder();
        boot("abcde");
        run(5);
        assertThat(awaitsTime()).isTrue();
        story.put(campaign(20));
        story.pass(1_000);

        nowMillis += 2 * MINUTE * 1_000;
        setErrors(errorOfFirstHeard, "e");
        story.apply(machines.getLast().read());
        assertThat(awaitsTime()).isFalse();
        assertThat(((Reply) broker.renew()).stops().everything()).isTrue();
        run(1);

        assertThat(story.spend("2027-01-04").budgetNanoUsd()).isEqualTo(10 * Story.DOLLAR);
        assertThat(story.spend("2027-01-05").budgetNanoUsd()).isEqualTo(20 * Story.DOLLAR);
        assertThat(((Reply) broker.renew()).stops().everything()).isFalse();
    }

    /** Every clock is right. These replicas report first, in this order, and "e" was not heard before the outage. */
    @ParameterizedTest
    @CsvSource({"e, false", "e, true", "ae, false", "ae, true"})
    void aCountThatBeganByReportsFromBeforeASecondOutageLeavesNoLag(String first, boolean leaderWasFrozen) {
        machines.getLast().isUp = false;
        run(4);
        boot("abcde");
        run(5);
        story.pass(500);
        Leader frozen = elect();
        reportTo(frozen, "abcd");
        story.pass(500);
        assertThat(awaitsTime()).isTrue();

        nowMillis += 9_700;
        boot("abcd");
        Leader leader = leaderWasFrozen ? frozen : elect();
        first.chars().forEach(name -> reportTo(leader, Character.toString(name)));
        runUnder(leader, 30);

        assertThat(awaitsTime()).isFalse();
        assertThat(lead()).isBetween(Duration.ofSeconds(-1), Duration.ZERO);
    }

    @Test
    void aNewLeaderLogsALoneReportAtOnceUnlessTheTimeIsAwaited() {
        run(1);
        assertThat(reportTo(elect(), "a")).containsExactly("a");
    }

    @Test
    void whileItIsAwaitedAMajoritysReportsGoTogetherAndTheUnheardLast() {
        machines.getLast().isUp = false;
        run(4);
        boot("abcde");
        run(1);
        Leader leader = elect();

        assertThat(reportTo(leader, "e")).isEmpty();
        assertThat(reportTo(leader, "a")).isEmpty();
        assertThat(reportTo(leader, "b")).containsExactly("a", "b", "e");
        assertThat(reportTo(leader, "c")).containsExactly("c");
    }

    @Test
    void aMinoritysReportsWaitOnlyUntilTheOldOnesAreSilent() {
        machines.getLast().isUp = false;
        boot("abcde");
        run(1);
        Leader leader = elect();

        assertThat(reportTo(leader, "a")).isEmpty();
        story.pass(3_000);
        assertThat(reportTo(leader, "")).containsExactly("a");
    }

    @Test
    void aDoubtThatTheTrueTimeHasEndedMayReturnInTheSameEntry() {
        boot("abcde");
        machines.subList(0, 4).forEach(machine -> story.apply(machine.read()));
        story.put(campaign(20));
        List<Command> entry = new ArrayList<>(List.of(machines.getLast().read()));
        boot("abc");
        machines.subList(0, 3).forEach(machine -> entry.add(machine.read()));

        story.books.apply(entry, _ -> {});
        story.put(campaign(30));

        assertThat(awaitsTime()).isTrue();
        assertThat(story.book().today().budgetNanoUsd()).isEqualTo(20 * Story.DOLLAR);
    }

    /** Expected to fail. */
    @Test
    void suchClocksOpenNoDayEarly() {
        nowMillis += (11 * HOUR + 55 * MINUTE) * 1_000;
        run(2);
        boot("abcde");
        setErrors(10 * MINUTE, "abcde");
        run(2);

        long granted = story.holder().want(10).granted;

        expectToFail(() -> assertThat(granted == 0 || story.spend().day().getDayOfMonth() == 4)
                .isTrue());
    }

    @Test
    void twoMachinesWhoseClocksBothRunFastMoveNothingAndRecoverOnceCorrected() {
        for (int second = 0; second < 600; second++) {
            for (Machine fast : machines.subList(0, 2)) {
                fast.errorMillis += 100;
                fast.bootMillis -= 100;
            }
            run(1);
        }
        assertThat(lead()).isZero();

        setErrors(0, "ab");
        run(1);
        machines.subList(3, 5).forEach(machine -> machine.isUp = false);
        run(10);
        assertThat(lead()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR, -HOUR})
    void oneWrongClockAndTwoLostReplicasLeaveMidnightOnTime(long error) {
        outageUntil("2027-01-04T23:59:00Z");
        setErrors(error, "a");
        machines.subList(3, 5).forEach(machine -> machine.isUp = false);
        run(59);
        assertThat(story.spend().day()).isEqualTo("2027-01-04");
        run(1);
        assertThat(story.spend().day()).isEqualTo("2027-01-05");
    }

    @Test
    void aConfirmationCoversOnlyTheTimeThatTheOperatorWasShown() {
        setErrors(YEAR, "abcde");
        run(1);
        story.apply(new TimeCommand.ConfirmTime(nowMillis));
        assertThat(lead()).isZero();
    }

    @Test
    void aMinorityThatIsWrongAtAConfirmationNeverSetsTheTime() {
        setErrors(YEAR, "e");
        run(1);
        confirm();
        run(2);
        boot("abcd");
        run(10);
        assertThat(lead()).isBetween(Duration.ofSeconds(-2), Duration.ZERO);
    }

    @Test
    void reportsFromBeforeAFalseDateWasTakenBackDoNotRestoreIt() {
        setErrors(YEAR, "abcde");
        run(1);
        confirm();
        setErrors(0, "abcde");
        run(1);
        List<TimeCommand.WallTime> late = new ArrayList<>();
        machines.forEach(machine -> late.add(machine.read()));
        confirm();
        late.forEach(story::apply);
        run(1);
        assertThat(lead()).isZero();
    }

    @Test
    void aRestoreTakesTheClocksAndSoDoesTheUpgrade() {
        nowMillis += 3 * DAY * 1_000;
        boot("abcde");
        story.apply(new EpochCommand.Restore(nowMillis, 0, 7));
        run(1);
        assertThat(lead()).isZero();

        story = new Story(10, Format.STEADY_TIME - 1);
        run(1);
        story.upgrade();
        // These were on their way.
        var old = new ClockReading(nowMillis, ClockReading.NO_BOOT, 0);
        Story.REPLICAS.forEach(name -> story.apply(new TimeCommand.WallTime(name, old, 0, Story.REPLICAS, null)));
        for (Machine machine : machines) {
            story.apply(machine.read());
            assertThat(awaitsTime()).isFalse();
        }
        story.put(campaign(20));
        setErrors(YEAR, "abcde");
        run(40);
        assertThat(lead()).isZero();
    }

    private void tell(String region, long errorSeconds, int confirmations) {
        Story.Holder broker = story.holder(Story.ID, 0, region);
        broker.counted = new BooksTime(nowMillis + errorSeconds * 1_000, confirmations);
        broker.renew();
    }

    private void run(long seconds) {
        for (long second = 0; second < seconds; second++) {
            nowMillis += 1_000;
            story.pass(1_000);
            report();
        }
    }

    private Leader elect() {
        return new Leader(story.books, (_, _, _) -> List.of(), (_, _) -> {}, nowMillis * Terms.NANOS_PER_MILLI);
    }

    private void runUnder(Leader leader, long seconds) {
        for (long tenth = 0; tenth < 10 * seconds; tenth++) {
            reportTo(leader, tenth % 10 == 9 ? "abcde" : "");
        }
    }

    /** Takes a tenth of a second, and returns those whose reports were logged. */
    private List<String> reportTo(Leader leader, String names) {
        nowMillis += 100;
        long nowNanos = nowMillis * Terms.NANOS_PER_MILLI;
        named(names).forEach(machine -> leader.report(machine.read()));
        leader.checkDate(machines.getLast().read().clocks());
        List<Command> entry = leader.poll(nowNanos);
        leader.applied(story.books.apply(entry, _ -> {}), nowNanos);
        return entry.stream()
                .filter(TimeCommand.WallTime.class::isInstance)
                .map(time -> ((TimeCommand.WallTime) time).replica())
                .toList();
    }

    private void outageUntil(String time) {
        nowMillis = Instant.parse(time).toEpochMilli();
        report();
    }

    private void report() {
        machines.stream()
                .filter(machine -> machine.isUp)
                .map(Machine::read)
                .toList()
                .forEach(story::apply);
    }

    private void setErrors(long seconds, String names) {
        named(names).forEach(machine -> machine.errorMillis = seconds * 1_000);
    }

    private void boot(String names) {
        for (Machine machine : named(names)) {
            machine.boot++;
            machine.bootMillis = nowMillis;
        }
    }

    private List<Machine> named(String names) {
        return machines.stream().filter(machine -> names.contains(machine.name)).toList();
    }

    private void confirm() {
        story.apply(new TimeCommand.ConfirmTime(nowMillis + machines.getFirst().errorMillis));
    }

    private Duration lead() {
        return Duration.ofMillis(story.books.reports().wallMillis() - nowMillis);
    }

    private boolean awaitsTime() {
        return story.books.state().timeline().wallClock().awaitsTime();
    }
}
