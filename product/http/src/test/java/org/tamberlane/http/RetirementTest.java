package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetirementTest {
    private static final long CHECK_NANOS = 200_000_000;

    private final Retirement retirement = new Retirement(Duration.ofSeconds(45), 0);
    private final Random random = new Random(1);
    private long now;
    private List<Retirement.Stay> stays = open();

    @Test
    void withNoAdviceConnectionsLastForThirtyToFortyFiveSeconds() {
        assertThat(percentGoneAfter(30, _ -> {})).isZero();
        assertThat(percentGoneAfter(16, _ -> {})).isEqualTo(100);
    }

    @Test
    void whileTheLoadIsEvenOnlyFarConnectionsAgeAsUsual() {
        assertThat(percentGoneAfter(46, retirement::keep)).isZero();
        assertThat(stays).allMatch(each -> each.isOverIfFar(now));
        assertThat(percentGoneAfter(250, retirement::keep)).isZero();
        assertThat(percentGoneAfter(160, retirement::keep)).isEqualTo(100);
    }

    @Test
    void theyDoNotLeaveTogetherWhenTheAdviceEnds() {
        percentGoneAfter(290, retirement::keep);
        assertThat(percentGoneAfter(3, _ -> {})).isBetween(10.0, 17.0);
    }

    @Test
    void givesUpTheShareThatItIsToldAndNoMoreThanFifteenPercentASecond() {
        assertThat(percentGoneAfter(1, at -> retirement.giveUp(0.05, at))).isBetween(4.0, 6.0);
        stays = open();
        assertThat(percentGoneAfter(5, _ -> {})).isZero();
        retirement.keep(now);
        assertThat(percentGoneAfter(1, at -> retirement.giveUp(1, at))).isBetween(13.0, 15.0);
    }

    @Test
    void twoBalancersAreNoFasterThanOne() {
        LongConsumer both = at -> {
            retirement.giveUp(0.05, at - 1_000_000);
            retirement.giveUp(0.05, at);
        };
        assertThat(percentGoneAfter(1, both)).isBetween(4.0, 6.0);
    }

    @Test
    void anUnreadyServerSendsAllAwayHoweverEvenTheLoad() {
        percentGoneAfter(1, retirement::keep);
        retirement.setReady(false, now);
        assertThat(percentGoneAfter(1, retirement::keep)).isEqualTo(100);
    }

    private List<Retirement.Stay> open() {
        return Stream.generate(() -> retirement.new Stay(now, random))
                .limit(10_000)
                .toList();
    }

    private double percentGoneAfter(int seconds, LongConsumer check) {
        for (int i = 0; i < 5 * seconds; i++) {
            now += CHECK_NANOS;
            check.accept(now);
        }
        return 100.0 * stays.stream().filter(each -> each.isOver(now)).count() / stays.size();
    }
}
