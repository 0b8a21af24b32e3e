package org.tamberlane.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.consensus.gate.Lineage;
import org.tamberlane.consensus.gate.Origin;

class OriginFileTest {
    private static final Origin ORIGIN = new Origin(Origin.Stage.FOUNDED, "an init", Map.of("a", 1L, "b", 2L));

    @Test
    void theDisksOfTwoLedgersThatHaveNeitherOriginNorEpochAreKinOnlyUntilOneIsUpgraded(@TempDir Path folder)
            throws IOException {
        List<Origin> origins = new ArrayList<>();
        for (String ledger : List.of("one", "other")) {
            Path logs = folder.resolve(ledger).resolve("log");
            new ShardFolder(logs, 0).markWitness();
            origins.add(new OriginFile(logs).read());
        }

        assertThat(origins.getFirst().isKinOf(origins.getLast())).isTrue();
        assertThat(marked(origins.getFirst(), 7).isKinOf(origins.getLast())).isFalse();
    }

    /** As a ledger of one node has it after its upgrade. */
    private static Origin marked(Origin origin, long mark) throws IOException {
        var lineage = new Lineage(origin, 1, new Lineage.Disk() {
            @Override
            public void save(Origin settled) {}

            @Override
            public void disown() {}
        });
        lineage.learnUpgradeMark(mark);
        return Origin.decode(lineage.own().encode());
    }

    @Test
    void anEpochIsKeptAndTellsUnmarkedDisksApart(@TempDir Path folder) throws IOException {
        var file = new OriginFile(folder.resolve("log"));
        file.write(new Origin(Origin.Stage.FOUNDED, "", Map.of(), 7));

        assertThat(file.read().isKinOf(new Origin(Origin.Stage.FOUNDED, "", Map.of(), 7)))
                .isTrue();
        assertThat(file.read().isKinOf(new Origin(Origin.Stage.FOUNDED, "", Map.of(), 8)))
                .isFalse();
        assertThat(file.read().isKinOf(Origin.UNNAMED)).isTrue();
        assertThat(file.read().isKinOf(ORIGIN)).isFalse();
    }

    @Test
    void aFileThatCannotBeReadCountsAsDamaged(@TempDir Path folder) throws IOException {
        var file = new OriginFile(folder.resolve("log"));
        file.write(ORIGIN);
        Files.delete(folder.resolve("origin"));
        Files.createDirectory(folder.resolve("origin"));
        assertThat(file.read()).isEqualTo(ORIGIN);

        Files.delete(folder.resolve("origin.copy"));
        assertThatThrownBy(file::read).hasMessageContaining("origin is damaged");
    }

    @Test
    void eitherFileMayBeDamagedOrLost(@TempDir Path folder) throws IOException {
        var file = new OriginFile(folder.resolve("log"));
        for (Path path : List.of(folder.resolve("origin"), folder.resolve("origin.copy"))) {
            file.write(ORIGIN);
            for (byte[] bytes : damaged(Files.readAllBytes(path))) {
                Files.write(path, bytes);
                assertThat(file.read()).isEqualTo(ORIGIN);
            }
            Files.delete(path);
            assertThat(file.read()).isEqualTo(ORIGIN);
        }
    }

    @Test
    void withNoSoundFileDamageIsNamedAndNeverReadAsAnotherOrigin(@TempDir Path folder) throws IOException {
        var file = new OriginFile(folder.resolve("log"));
        file.write(ORIGIN);
        Files.deleteIfExists(folder.resolve("origin.copy"));

        for (byte[] bytes : damaged(Files.readAllBytes(folder.resolve("origin")))) {
            Files.write(folder.resolve("origin"), bytes);
            assertThatThrownBy(file::read).hasMessageContaining("origin is damaged");
        }
    }

    private static List<byte[]> damaged(byte[] sound) {
        List<byte[]> all = new ArrayList<>();
        for (int at = 0; at < sound.length; at++) {
            byte[] flipped = sound.clone();
            flipped[at] ^= 1;
            all.addAll(List.of(flipped, Arrays.copyOf(sound, at), new byte[at]));
        }
        return all;
    }
}
