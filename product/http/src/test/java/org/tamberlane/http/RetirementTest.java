package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetirementTest {
    private static final long CHECK_NANOS = 200_000_000;
    private static final InetAddress BALANCER = InetAddress.ofLiteral("192.0.2.1");

    private final Retirement retirement = new Retirement(Duration.ofSeconds(45), 0);
    private final Advice advice = retirement.adviceOf(BALANCER, 0);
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
        assertThat(percentGoneAfter(46, advice::keep)).isZero();
        assertThat(stays).allMatch(each -> each.isOverIfFar(now));
        assertThat(percentGoneAfter(250, advice::keep)).isZero();
        assertThat(percentGoneAfter(160, advice::keep)).isEqualTo(100);
    }

    @Test
    void theyDoNotLeaveTogetherWhenTheAdviceEnds() {
        percentGoneAfter(290, advice::keep);
        assertThat(percentGoneAfter(3, _ -> {})).isBetween(10.0, 17.0);
    }

    @Test
    void givesUpTheShareThatItIsToldAndNoMoreThanFifteenPercentASecond() {
        assertThat(percentGoneAfter(1, at -> advice.giveUp(0.05, at))).isBetween(4.0, 6.0);
        stays = open();
        assertThat(percentGoneAfter(5, _ -> {})).isZero();
        advice.keep(now);
        assertThat(percentGoneAfter(1, at -> advice.giveUp(1, at))).isBetween(13.0, 15.0);
    }

    @Test
    void twoBalancersAtOneAddressAreNoFasterThanOne() {
        LongConsumer both = at -> {
            advice.giveUp(0.05, at - 1_000_000);
            advice.giveUp(0.05, at);
        };
        assertThat(percentGoneAfter(1, both)).isBetween(4.0, 6.0);
    }

    @Test
    void adviceFromAnotherAddressNeitherEndsNorKeepsThem() {
        Advice other = retirement.adviceOf(InetAddress.ofLiteral("192.0.2.2"), now);
        assertThat(percentGoneAfter(10, at -> other.giveUp(1, at))).isZero();
        assertThat(percentGoneAfter(36, other::keep)).isEqualTo(100);
    }

    @Test
    void theServerItselfGivesUpAnyAtFullPaceWhileItsBalancerSaysToKeepThem() {
        LongConsumer both = at -> {
            advice.keep(at - 1_000_000);
            retirement.own.giveUp(0.1, at);
        };
        assertThat(percentGoneAfter(1, both)).isBetween(8.5, 10.5);
    }

    @Test
    void anUnreadyServerSendsAllAwayHoweverEvenTheLoad() {
        percentGoneAfter(1, advice::keep);
        retirement.setReady(false, now);
        assertThat(percentGoneAfter(1, advice::keep)).isEqualTo(100);
    }

    private List<Retirement.Stay> open() {
        return Stream.generate(() -> retirement.new Stay(BALANCER, now, random))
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
