package org.tamberlane.bidder.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.command.UserError;
import org.tamberlane.node.config.Secret;
import org.tamberlane.node.config.SigningKey;

class KeyRecordTest {
    @TempDir
    Path dataDir;

    private static SigningKey key(int id, String value) {
        return new SigningKey(id, Secret.of(value));
    }

    private void start(SigningKey... keys) {
        new KeyRecord(dataDir, Runnable::run).update(List.of(keys), _ -> false);
    }

    @Test
    void aKeyCountsAsRecordedWhileItsWriteWaits() {
        List<Runnable> stalled = new ArrayList<>();
        var record = new KeyRecord(dataDir, stalled::add);

        record.update(List.of(key(1, "swordfish")), _ -> false);

        assertThat(dataDir.resolve("signing-keys-v1")).isEmptyDirectory();
        assertThatThrownBy(() -> record.update(List.of(key(1, "marlin")), _ -> false))
                .isInstanceOf(UserError.class);
        stalled.forEach(Runnable::run);
        assertThatThrownBy(() -> start(key(1, "marlin"))).isInstanceOf(UserError.class);
    }

    @Test
    void anOverwrittenKeyStopsEveryStartUntilItIsPutBack() {
        start(key(1, "swordfish"));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> start(key(1, "marlin")))
                    .isInstanceOf(UserError.class)
                    .hasMessageContaining("key 1 had another value")
                    .hasMessageNotContainingAny("swordfish", "marlin");
        }

        assertThatCode(() -> start(key(1, "swordfish"), key(11, "marlin"))).doesNotThrowAnyException();
    }

    @Test
    void anIdThatWasRetiredMayBeUsedAgain() {
        start(key(1, "first"));
        start(key(2, "second"));

        assertThatCode(() -> start(key(1, "third"), key(2, "second"))).doesNotThrowAnyException();
    }
}
