package org.tamberlane.ledger.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.state.LeaderRegion.Choice;
import org.tamberlane.node.config.LedgerConfig;

class PreferredLeaderTest {
    @Test
    void shardsAreDealtOutToTheRegionWithTheMostNodes() {
        List<LedgerConfig> ledgers = ledgers("asia-1", "east-1", "east-2", "europe-1", "west-1");

        assertThat(PreferredLeader.betterLeader(ledgers, "asia-1", 0)).isEqualTo("east-1");
        assertThat(PreferredLeader.betterLeader(ledgers, "asia-1", 1)).isEqualTo("east-2");
        assertThat(PreferredLeader.betterLeader(ledgers, "east-2", 0)).isNull();
    }

    @Test
    void aLeaderStaysWhereNoRegionHasMoreNodes() {
        assertThat(PreferredLeader.betterLeader(ledgers("asia-1", "east-1", "west-1"), "west-1", 0))
                .isNull();
    }

    @Test
    void aNodeAsksForItsShardOnlyOnceItsDiskIsQuick() {
        var patience = new PreferredLeader.Patience();
        for (int check = 0; check < 100; check++) {
            assertThat(patience.hasRunOut(0, Duration.ofMillis(150))).isFalse();
        }

        assertThat(patience.hasRunOut(0, Duration.ofMillis(5))).isTrue();
        assertThat(patience.hasRunOut(0, Duration.ofMillis(5))).isFalse();
    }

    @Test
    void aStarvedNodeAsksOnlyAfterACalmSpell() {
        var patience = new PreferredLeader.Patience();
        for (int check = 0; check < 100; check++) {
            patience.hearOfStrain(Choice.NONE);
            assertThat(patience.hasRunOut(0, Duration.ZERO)).isFalse();
        }
        patience.hearOfStrain(Choice.NONE);

        assertThat(checksUntilItAsks(patience, 0)).isEqualTo(30);
    }

    @Test
    void strainDoesNotHoldUpAnOperatorsChoice() {
        var patience = new PreferredLeader.Patience();
        assertThat(patience.hasRunOut(0, Duration.ZERO)).isFalse();
        patience.hearOfStrain(new Choice("east", 1));

        assertThat(checksUntilItAsks(patience, 0)).isEqualTo(29);
    }

    @Test
    void aChosenRegionsNodesTakeTurnsAndOneWithoutMembersIsPassedOver() {
        List<LedgerConfig> ledgers = ledgers("asia-1", "east-1", "east-2", "west-1", "west-2", "west-3");

        assertThat(PreferredLeader.betterLeaders(ledgers, "west-1", 0, "east")).containsExactly("east-1", "east-2");
        assertThat(PreferredLeader.betterLeaders(ledgers, "west-1", 1, "east")).containsExactly("east-2", "east-1");
        assertThat(PreferredLeader.betterLeaders(ledgers, "east-2", 0, "east")).isEmpty();
        assertThat(PreferredLeader.betterLeaders(ledgers, "asia-1", 0, "gone")).containsExactly("west-1");
    }

    @Test
    void aNewChoiceEarnsOnePromptAttemptAndEachFurtherOneWaitsTwiceAsLong() {
        var patience = new PreferredLeader.Patience();
        patience.hear(4);
        assertThat(checksUntilItAsks(patience, 0)).isEqualTo(30);

        patience.hear(5);
        assertThat(Stream.generate(() -> checksUntilItAsks(patience, 0)).limit(10))
                .containsExactly(1, 30, 60, 120, 240, 480, 960, 1920, 3600, 3600);

        patience.hear(6);
        assertThat(checksUntilItAsks(patience, 1)).isEqualTo(4);
    }

    @Test
    void aNodeThatIsUnfitWhenItHearsOfAChoiceMustKeepUpForAWhile() {
        var patience = new PreferredLeader.Patience();
        patience.hear(0);
        patience.hear(1);
        assertThat(patience.hasRunOut(-1, Duration.ZERO)).isFalse();

        assertThat(checksUntilItAsks(patience, 0)).isEqualTo(30);
    }

    private static int checksUntilItAsks(PreferredLeader.Patience patience, int place) {
        int checks = 1;
        while (!patience.hasRunOut(place, Duration.ZERO)) {
            checks++;
        }
        return checks;
    }

    private static List<LedgerConfig> ledgers(String... names) {
        return Stream.of(names)
                .map(name -> new LedgerConfig(name, name.replaceAll("-.*", ""), "host", "host", 1, 2, 3, Path.of(name)))
                .toList();
    }
}
