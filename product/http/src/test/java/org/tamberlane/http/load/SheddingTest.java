package org.tamberlane.http.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A model of one thread, and of a client that sends at a steady rate on whichever of its connections are idle. */
@ParameterizedClass(name = "an answer takes {0} ns")
@CsvSource({"16000, 2000, 4000", "24000, 4000, 5000"})
class SheddingTest {
    private static final long MILLIS = 1_000_000;

    private final Shedding shedding = new Shedding(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private final long serveNanos;
    private final long readNanos;
    private long sendNanos;
    private long mostAgeNanos = 45 * MILLIS;
    private long deadlineNanos = Long.MAX_VALUE;
    private long roundTripNanos;
    private int connections = 9_000;
    private double[] chances = {0.4};
    private long now;
    private long polled;
    private double due;
    private int withheld;

    /** When each answer that is on its way frees its connection. */
    private final ArrayDeque<Long> answers = new ArrayDeque<>();

    // Of the last run.
    private double bids;
    private int served;
    private int shed;
    private int late;
    private int inLongQueues;
    private int mostWithheld;
    private long longestWaitNanos;

    SheddingTest(long serveNanos, long readNanos, long sendNanos) {
        this.serveNanos = serveNanos;
        this.readNanos = readNanos;
        this.sendNanos = sendNanos;
    }

    /** A refusal costs 0.375 of an answer, so at 2.3 times capacity the refusals leave just over a fifth for bids. */
    @ParameterizedTest
    @ValueSource(doubles = {1.05, 1.3, 1.6, 1.9, 2, 2.3})
    void anExcessCostsOnlyWhatRefusingItTakes(double load) {
        run(load, 3_000);
        double refusal = (double) (readNanos + sendNanos) / serveNanos;
        assertThat(run(load, 5_000)).isCloseTo((1 - load * refusal) / (1 - refusal), within(0.01));
        assertThat(longestWaitNanos).isLessThan(10 * MILLIS);
        assertThat(mostWithheld).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 2.3, 2.9})
    void cheaperRefusalsAnswerMore(double load) {
        sendNanos = serveNanos * 28 / 100 - readNanos;
        anExcessCostsOnlyWhatRefusingItTakes(load);
    }

    /** A real refusal costs about half of an answer. */
    @Test
    void dearerRefusalsStillAnswerAllOfThreeFifthsTooMuch() {
        sendNanos = serveNanos * 55 / 100 - readNanos;
        anExcessCostsOnlyWhatRefusingItTakes(1.6);

        connections = 2_400;
        run(3, 2_000);
        assertThat(withheld).isPositive();
        anExcessCostsOnlyWhatRefusingItTakes(1.6);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.4, 1.6, 2})
    void aHeavyExcessHasAShortQueueForMostRequests(double load) {
        run(load, 1_000);
        run(load, 5_000);
        assertThat(inLongQueues).isLessThan((served + shed) / 5);
    }

    /** Other threads take the processor for milliseconds, and a short quota would refuse all that came meanwhile. */
    @Test
    void aMildExcessKeepsItsLongerQueue() {
        run(1.1, 3_000);
        run(1.1, 5_000);
        assertThat(inLongQueues).isEqualTo(served + shed);
    }

    /** Refusing blindly would leave a bid for 0.225 of those served. */
    @ParameterizedTest
    @CsvSource({"1.3, 0.3", "1.6, 0.34"})
    void itRefusesFirstWhereABidIsLeastLikely(double load, double leastBidShare) {
        chances = new double[] {0.4, 0.05};
        anExcessCostsOnlyWhatRefusingItTakes(load);
        assertThat(bids / served).isGreaterThan(leastBidShare);
    }

    @Test
    void aRareRequestWithAGoodChanceCostsTheOthersNothing() {
        chances = IntStream.range(0, 1_000).mapToDouble(i -> i == 0 ? 1 : 0).toArray();
        anExcessCostsOnlyWhatRefusingItTakes(1.3);
        run(0.9, 1_000);
        run(0.9, 1_000);
        assertThat(shed).isZero();
    }

    @ParameterizedTest
    @CsvSource({"5000, 9000", "10000, 9000", "14000, 9000", "10000, 1000"})
    void atAnyLoadItServesForAboutAFifthOfEachSecond(long sendNanos, int connections) {
        this.sendNanos = sendNanos * serveNanos / 24_000;
        this.connections = connections;
        for (double load = 1; load < 3.05; load += 0.1) {
            for (int second = 0; second < 3; second++) {
                assertThat(run(load, 1_000)).as("at %.1f", load).isGreaterThan(0.19);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1.9, 0.4", "2, 0.39", "2.2, 0.27", "2.5, 0.4", "3, 0.4"})
    void theFirstSecondOfASuddenLoadKeepsTwoFifthsOrWhatAnsweringAllLeaves(double load, double leastServing) {
        run(0.5, 2_000);
        assertThat(run(load, 1_000)).isGreaterThan(leastServing);
    }

    @ParameterizedTest
    @CsvSource({"2.7, 0, 0.8", "3, 0, 0.8", "10, 0, 0.8", "2.7, 30, 0.7", "10, 30, 0.7"})
    void aThreadThatCannotRefuseAllGoesOnServingAndAnswersAllOnceItCan(
            double load, long roundTripMillis, double leastServing) {
        roundTripNanos = roundTripMillis * MILLIS;
        assertThat(run(load, 20_000)).isGreaterThan(leastServing);

        run(1.6, 3_000);
        run(1.6, 5_000);
        assertThat(mostWithheld).isZero();
        assertThat(withheld).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2.3, 3})
    void fewAnswersAreLateWhileClientsAreHeldBack(double load) {
        run(load, 3_000);
        run(load, 10_000);
        assertThat(late / (load * 10_000 * MILLIS / serveNanos)).isLessThan(0.02);
    }

    @Test
    void serviceIsNormalSoonAfterTheLoadIs() {
        run(3, 1_500);
        assertThat(withheld).isPositive();
        run(0.6, 300);
        assertThat(withheld).isZero();
        run(0.6, 1_000);
        assertThat(shed).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.6, 0.9})
    void serviceIsNormalWithinASecondWheneverAnOverloadEnds(double load) {
        for (int millis = 100; millis < 3_000; millis += 130) {
            run(3, millis);
            run(load, 1_000);
            assertThat(withheld).isZero();
            run(load, 200);
            assertThat(shed).isZero();
        }
    }

    @Test
    void aClientThatWaitsForItsAnswersIsServedInFullAfterABurstAsBefore() {
        connections = 240;
        run(10, 1_000);
        assertThat(shed).isZero();

        connections = 9_000;
        run(1.6, 2_000);
        assertThat(shed).isPositive();

        connections = 240;
        run(10, 1_000);
        assertThat(shed).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 130, 190, 250})
    void soIsAnySmallerOneAfterAFifthOfASecond(int waiting) {
        run(1.6, 2_000);
        connections = waiting;
        run(10, 200);
        run(10, 1_000);
        assertThat(shed).isZero();
    }

    @Test
    void aLargerOneIsStillServedForMostOfTheTime() {
        run(1.6, 2_000);
        connections = 300;
        assertThat(run(10, 3_000)).isGreaterThan(0.8);
        assertThat(mostWithheld).isZero();
    }

    /** The queue of the longer pause is over 45 ms old before it is worked off, so only a patient exchange gets it all. */
    @ParameterizedTest
    @CsvSource({"25, 45", "40, 100"})
    void pausesThatPassShedNothing(long pauseMillis, long mostAgeMillis) {
        mostAgeNanos = mostAgeMillis * MILLIS;
        for (int i = 0; i < 20; i++) {
            now += pauseMillis * MILLIS;
            run(0.7, 500);
            assertThat(shed).isZero();
        }
    }

    @Test
    void aNearlyFullThreadWorksOffASwell() {
        for (int i = 0; i < 10; i++) {
            run(1.2, 100);
            assertThat(shed).isZero();
            run(0.9, 1_000);
            assertThat(shed).isZero();
        }
    }

    /** As after a lost region: two seconds with new connections, and then hardly any time to spare. */
    @Test
    void aFullThreadWithAnUnevenLoadShedsLittle() {
        mostAgeNanos = 80 * MILLIS; // The model counts an age from the turn before, which nearly doubles it.
        int offered = 0;
        int lost = 0;
        for (int trial = 0; trial < 60; trial++) {
            run(0.6, 3_000);
            for (int tenth = 0; tenth < 60; tenth++) {
                run((tenth < 20 ? 1 : 0.95) * random.nextGaussian(1, 0.1), 100);
                offered += served + shed;
                lost += shed;
            }
        }
        assertThat(lost).isLessThan(offered / 100);
    }

    /** A request's own deadline is known only once it is read, so nothing sheds it for its age. */
    @ParameterizedTest
    @ValueSource(doubles = {1.05, 1.1, 1.2})
    void savedTimeKeepsNoQueueThatOutlastsShortDeadlines(double load) {
        deadlineNanos = 9 * MILLIS;
        run(0.6, 3_000);
        for (int second = 0; second < 3; second++) {
            run(load, 1_000);
            assertThat(bids / chances[0] * serveNanos / (1_000 * MILLIS)).isGreaterThan(second == 0 ? 0.65 : 0.85);
        }
    }

    @Test
    void theQueueOfALongPauseIsRefusedAtOnce() {
        run(0.7, 500);
        now += 200 * MILLIS;
        run(0.7, 500);
        assertThat(shed).isPositive();
        assertThat(mostWithheld).isZero();
    }

    @Test
    void aPauseAmongRefusalsWithholdsNothing() {
        shedding.startTurn(100);
        assertThat(shedding.judge(0, true, 1)).isEqualTo(Shedding.Verdict.REFUSE);
        assertThat(shedding.judge(2_000 * MILLIS, true, 1)).isEqualTo(Shedding.Verdict.REFUSE);
    }

    @Test
    void slowTurnsOfFewRequestsAreNoExcess() {
        for (; now < 2_000 * MILLIS; now += 20 * MILLIS) {
            shedding.startTurn(100);
            for (int i = 0; i < 100; i++) {
                assertThat(shedding.judge(now + i * MILLIS / 5, false, 1)).isEqualTo(Shedding.Verdict.SERVE);
            }
            shedding.endTurn(now + 20 * MILLIS, false);
        }
    }

    /** Returns the share of the time in which it served. */
    private double run(double load, long millis) {
        longestWaitNanos = served = shed = late = inLongQueues = mostWithheld = 0;
        bids = 0;
        long began = now;
        while (now - began < millis * MILLIS) {
            turn(load);
        }
        return (double) served * serveNanos / (now - began);
    }

    private void turn(double load) {
        now += readNanos;
        long gathered = now - polled;
        due += load * gathered / serveNanos;
        while (!answers.isEmpty() && answers.peek() <= now) {
            answers.remove();
        }
        int ready = Math.clamp(connections - withheld - answers.size(), 0, (int) due);
        due %= 1;
        inLongQueues += ready > 128 ? ready : 0;
        shedding.startTurn(ready);
        for (int i = 0; i < ready; i++) {
            double chance = chances[random.nextInt(chances.length)];
            switch (shedding.judge(now, now - polled > mostAgeNanos, chance)) {
                case SERVE -> {
                    served++;
                    if (now - polled - gathered * i / ready < deadlineNanos) {
                        bids += chance;
                    } else {
                        shedding.servedTooLate();
                    }
                    answerAfter(serveNanos);
                }
                case REFUSE -> {
                    shed++;
                    answerAfter(readNanos + sendNanos);
                }
                case WITHHOLD -> {
                    shed++;
                    mostWithheld = Math.max(mostWithheld, ++withheld);
                    now += readNanos;
                }
            }
            longestWaitNanos = Math.max(longestWaitNanos, now - polled - gathered * i / ready);
        }
        polled += gathered;
        for (int left = shedding.releases(); withheld > 0 && left > 0; withheld--, left--) {
            late++;
            answerAfter(sendNanos);
        }
        shedding.endTurn(now, withheld > 0);
    }

    private void answerAfter(long workNanos) {
        now += workNanos;
        answers.add(now + roundTripNanos);
    }
}
