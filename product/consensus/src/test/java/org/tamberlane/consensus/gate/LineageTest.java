package org.tamberlane.consensus.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five nodes, a to e, that hear each other in a random order. */
class LineageTest {
    private static final String ALL = "abcde";

    private final Map<String, Lineage> running = new TreeMap<>();
    private final Set<String> disowned = new HashSet<>();
    private final Map<String, String> stopped = new TreeMap<>();
    private final Random random = new Random(1);
    private long nowNanos;

    @Test
    void foundersThatStartAtAnyTimesEndWithOneHistory() throws IOException {
        for (int run = 0; run < 500; run++) {
            running.clear();
            for (String name : each(ALL)) {
                prepare(name, "init");
                talk(random.nextInt(150));
            }
            talk(500);
            assertKin(ALL);
            assertThat(stopped).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"init", "a backup"})
    void nodesThatArePreparedAgainInALiveClusterStop(String seed) throws IOException {
        found(ALL, "init");

        prepare("de", seed);
        talk(500);

        assertThat(stopped).containsOnlyKeys("d", "e");
        assertKin("abc");
    }

    @Test
    void aPreparedNodeStopsBesideNodesWithoutOrigins() throws IOException {
        start("abcd", Origin.UNNAMED);
        found("e", "init");

        assertThat(stopped).containsOnlyKeys("e");
        start("e", Origin.BLANK);
        talk(500);
        assertKin(ALL);
    }

    @Test
    void aDiskFromAnEarlierRestoreOfTheSameBackupStops() throws IOException {
        found(ALL, "a backup");

        found("abcd", "a backup");

        assertThat(stopped).containsOnlyKeys("e");
        assertKin("abcd");
    }

    @Test
    void differentBackupsFoundNothingAndAreBothNamed() throws IOException {
        prepare("abc", "Monday's backup");
        found("de", "Sunday's backup");

        assertThat(stopped).containsOnlyKeys("d", "e");
        assertThat(stopped.get("d")).contains("Monday's backup", "Sunday's backup");
        assertThat(running.values()).allMatch(node -> node.own().stage() == Origin.Stage.PREPARED);
    }

    @Test
    void theAdviceToAStoppedNodeLeadsToALedger() throws IOException {
        prepare("abc", "Monday's backup");
        found("de", "Sunday's backup");
        assertThat(stopped.get("d")).contains("prepare it as they were").doesNotContain("without init or restore");

        start("de", Origin.BLANK);
        talk(500);
        assertThat(running.get("a").obstacle().orElseThrow()).contains("4 prepared nodes", "[d, e] have empty disks");

        found("de", "Monday's backup");
        assertKin(ALL);

        found("e", "Sunday's backup");
        assertThat(stopped.get("e")).contains("without init or restore");
        start("e", Origin.BLANK);
        talk(500);
        assertKin(ALL);
    }

    @Test
    void aLedgersLastDisksDoNotGiveWayToPreparedOnes() throws IOException {
        found(ALL, "init");

        found("abc", "init");

        assertThat(stopped).isEmpty();
        assertThat(running.get("a").own().stage()).isEqualTo(Origin.Stage.PREPARED);
        assertThat(running.get("e").obstacle().orElseThrow()).contains("a is prepared to found");
    }

    @Test
    void anEmptyDiskJoinsNoMinority() throws IOException {
        found(ALL, "init");
        running.keySet().retainAll(List.of("a", "b"));

        start("c", Origin.BLANK);
        talk(500);

        assertThat(running.get("c").own()).isEqualTo(Origin.BLANK);
    }

    @Test
    void anEmptyDiskCountsAgainWhenTheFleetFileChanges() throws IOException {
        found(ALL, "init");
        running.keySet().retainAll(List.of("a", "b"));
        start("c", Origin.BLANK);

        running.get("c").relist(3, 5);
        talk(500);

        assertKin("abc");
    }

    @Test
    void aFounderThatMissedTheFoundingJoinsAsAnEmptyDisk() throws IOException {
        found("abcd", "a backup");
        found("e", "a backup");

        assertKin(ALL);
        assertThat(disowned).containsExactly("e");
    }

    @Test
    void aDiskThatIsSentTheStateOfAnotherEpochStopsThoughItsPeersNameNone() throws IOException {
        start(ALL, Origin.UNNAMED);
        Lineage node = Objects.requireNonNull(running.get("e"));
        node.learnEpoch(7);
        talk(500);
        node.learnEpoch(7);
        node.learnEpoch(0);

        assertThatThrownBy(() -> node.learnEpoch(8)).hasMessageContaining("another founding, restore or backup");
    }

    @Test
    void aBareMajorityFoundsOnlyIfVouchedFor() throws IOException {
        found("abc", "a backup");
        assertThat(running.values()).allMatch(node -> node.own().stage() == Origin.Stage.PREPARED);

        running.values().forEach(Lineage::vouch);
        talk(500);

        assertKin("abc");
    }

    private void found(String names, String seed) throws IOException {
        prepare(names, seed);
        talk(1_000);
    }

    private void prepare(String names, String seed) throws IOException {
        for (String name : each(names)) {
            start(name, Origin.prepared(seed, name, random.nextLong()));
        }
    }

    @Test
    void anUpgradeMarksAnUnmarkedLedgerInAnyOrderAndThenNoUnmarkedDiskGetsIn() throws IOException {
        Origin unmarked = Origin.UNNAMED.withEpoch(Origin.BEFORE_EPOCHS);
        for (int run = 0; run < 100; run++) {
            start(ALL, unmarked);
            List<String> names = new ArrayList<>(running.keySet());
            Collections.shuffle(names, random);
            for (String name : names) {
                talk(random.nextInt(100));
                assertKin(ALL);
                running.get(name).learnUpgradeMark(7);
            }
            talk(500);
            assertKin(ALL);
            assertThat(stopped).isEmpty();
        }

        for (Origin odd :
                List.of(unmarked, Origin.UNNAMED, unmarked.withUpgradeMark(8).sealed())) {
            start("e", odd);
            talk(500);
            assertThat(stopped).containsOnlyKeys("e");
            stopped.clear();
        }
        start("e", Origin.BLANK);
        talk(500);
        assertKin(ALL);
    }

    private void start(String names, Origin origin) throws IOException {
        for (String name : each(names)) {
            running.put(name, new Lineage(Origin.decode(origin.encode()), ALL.length(), new Lineage.Disk() {
                @Override
                public void save(Origin settled) {}

                @Override
                public void disown() {
                    disowned.add(name);
                }
            }));
        }
    }

    private void talk(int times) {
        for (int left = times; left > 0; left--) {
            nowNanos += 20_000_000;
            List<String> names = new ArrayList<>(running.keySet());
            String asking = names.remove(random.nextInt(names.size()));
            if (!names.isEmpty()) {
                String peer = names.get(random.nextInt(names.size()));
                try {
                    running.get(asking).hear(peer, running.get(peer).own(), nowNanos);
                } catch (IOException e) {
                    running.remove(asking);
                    stopped.put(asking, e.getMessage());
                }
            }
        }
    }

    private static List<String> each(String names) {
        return names.chars().mapToObj(Character::toString).toList();
    }

    private void assertKin(String names) {
        for (String one : each(names)) {
            for (String other : each(names)) {
                assertThat(running.get(one).own().isKinOf(running.get(other).own()))
                        .as("%s and %s", one, other)
                        .isTrue();
            }
        }
    }
}
