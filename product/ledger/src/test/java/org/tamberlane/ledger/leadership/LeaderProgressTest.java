package org.tamberlane.ledger.leadership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;
import static org.tamberlane.ledger.leadership.LeaderProgress.Verdict.SLOW_DISK;
import static org.tamberlane.ledger.leadership.LeaderProgress.Verdict.STUCK;

import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.tamberlane.ledger.leadership.LeaderProgress.Sample;

class LeaderProgressTest {
    private static final int NEVER = -1;
    private static final long BUSY = LeaderProgress.INTERVAL.toNanos() / 20;

    @Test
    void aLeaderThatKeepsUpOrHasNothingToDoStays() {
        assertThat(firstAt(STUCK, n -> new Sample(n, n, n, n - 1, n, 0, n, 0))).isEqualTo(NEVER);
        assertThat(firstAt(STUCK, _ -> new Sample(5, 5, 5, 5, 5, 0, 0, 0))).isEqualTo(NEVER);
    }

    @Test
    void oneThatCannotApplyWhatFollowersHaveIsStuck() {
        assertThat(firstAt(STUCK, _ -> new Sample(6, 6, 6, 5, 6, 0, 1, 0))).isEqualTo(10);
    }

    @Test
    void soIsOneThatWaitsForItsDiskAtEachEntry() {
        assertThat(firstAt(STUCK, n -> new Sample(n, n, n, n / 7, n, 0, 0, 0))).isBetween(10, 30);
    }

    @Test
    void anEntryThatKeepsEveryReplicaWaitingDeposesNobody() {
        assertThat(firstAt(STUCK, _ -> new Sample(6, 6, 6, 5, 5, 0, 1, 0))).isEqualTo(NEVER);
    }

    @Test
    void aTickThatWaitsIsStuck() {
        assertThat(firstAt(STUCK, _ -> new Sample(5, 5, 5, 5, 5, 0, 1, 0))).isEqualTo(10);
    }

    @Test
    void aThreadThatComputesHasTenSeconds() {
        assertThat(firstAt(STUCK, n -> new Sample(6, 6, 6, 5, 6, n * BUSY, 1, 0)))
                .isEqualTo(67);
        assertThat(firstAt(STUCK, n -> new Sample(5, 5, 5, 5, 5, 0, 1, n * BUSY)))
                .isEqualTo(67);
    }

    @Test
    void oneThatSpinsHasUnderThreeOnceTheTermIsUnderWay() {
        long spin = LeaderProgress.INTERVAL.toNanos();
        var fine = new Sample(5, 5, 5, 5, 5, 0, 0, 0);
        assertThat(firstAt(STUCK, n -> n <= 100 ? fine : new Sample(6, 6, 6, 5, 6, (n - 100) * spin, 1, 0)))
                .isBetween(115, 120);
        assertThat(firstAt(STUCK, n -> n <= 100 ? fine : new Sample(5, 5, 5, 5, 5, 0, 1, (n - 100) * spin)))
                .isBetween(115, 120);
    }

    /** That looks like the work of taking office, which a successor would have to repeat. */
    @Test
    void oneThatSpinsAsItTakesOfficeHasTenSeconds() {
        assertThat(samplesOfASpinFromTheStart()).isEqualTo(67);
    }

    /** Expected to fail. Brokers have money for about 4 s. */
    @Test
    void itIsFoundStuckBeforeBiddingStops() {
        long millis = samplesOfASpinFromTheStart() * LeaderProgress.INTERVAL.toMillis();

        expectToFail(() -> assertThat(millis).isLessThan(4_000));
    }

    @Test
    void longTicksThatEndDoNotAddUp() {
        long spin = LeaderProgress.INTERVAL.toNanos();
        assertThat(firstAt(STUCK, n -> new Sample(5, 5, 5, 5, 5, 0, 1 + n / 15, n * spin)))
                .isEqualTo(NEVER);
    }

    @Test
    void ticksThatGoOnDoNotHideStuckApplying() {
        assertThat(firstAt(STUCK, n -> new Sample(6, 6, 6, 5, 6, 0, n, n * BUSY)))
                .isEqualTo(10);
    }

    @Test
    void aLogThatTrailsIsSlowAndOneThatStandsStillIsStuck() {
        IntFunction<Sample> slow = n -> new Sample(n, n + 3, n, n, n, 0, 0, 0);
        assertThat(firstAt(SLOW_DISK, slow)).isEqualTo(4);
        assertThat(firstAt(STUCK, slow)).isEqualTo(NEVER);
        assertThat(firstAt(STUCK, _ -> new Sample(5, 6, 5, 5, 5, 0, 0, 0))).isEqualTo(10);
    }

    /** An entry comes with each sample, and a sync takes six. The others' end one sample after the leader's. */
    @Test
    void aDiskThatIsNoSlowerThanTheOthersKeepsItsShard() {
        assertThat(firstAt(SLOW_DISK, n -> new Sample(n / 6 * 6L, (n + 5) / 6 * 6L - 5, n, n, n, 0, 0, 0)))
                .isEqualTo(NEVER);
        assertThat(firstAt(SLOW_DISK, n -> new Sample(n / 6 * 6L, n, n, n, n, 0, 0, 0)))
                .isEqualTo(5);
    }

    /** A hand-over that is refused is not tried again for 10 s. */
    @Test
    void aSlowLogIsReportedOnlyOnceItsLeaderCanHandOver() {
        assertThat(firstAt(SLOW_DISK, 8, n -> new Sample(n, n + 3, n, n, n, 0, 0, 0)))
                .isEqualTo(8);
        assertThat(firstAt(STUCK, 100, _ -> new Sample(5, 6, 5, 5, 5, 0, 0, 0))).isEqualTo(10);
    }

    private static int samplesOfASpinFromTheStart() {
        return firstAt(STUCK, n -> new Sample(5, 5, 5, 5, 5, 0, 1, n * LeaderProgress.INTERVAL.toNanos()));
    }

    private static int firstAt(LeaderProgress.Verdict verdict, IntFunction<Sample> samples) {
        return firstAt(verdict, 0, samples);
    }

    private static int firstAt(LeaderProgress.Verdict verdict, int readyAt, IntFunction<Sample> samples) {
        var progress = new LeaderProgress(samples.apply(0));
        for (int n = 1; n < 200; n++) {
            if (progress.judge(samples.apply(n), n >= readyAt) == verdict) {
                return n;
            }
        }
        return NEVER;
    }
}
