package org.tamberlane.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;
import org.tamberlane.node.setup.Credentials;

class ConfigWatchTest {
    private static final String NEW_KEY = "0123456789abcdef0123456789abcdef";

    private final List<FleetConfig> heard = new ArrayList<>();
    private Path file;
    private ConfigWatch watch;

    @BeforeEach
    void watchExample(@TempDir Path dir) throws IOException {
        file = TestFleet.create(dir);
        watch = new ConfigWatch(file, FleetConfig.read(file), Role.BIDDER);
        watch.onReload(heard::add);
    }

    @Test
    void noticesASecretOfTheSameDateAndLength() throws IOException {
        Path secret = file.resolveSibling("secrets/exchange-default");
        for (String key : List.of(NEW_KEY, NEW_KEY.replace('0', 'x'))) {
            Files.setLastModifiedTime(Files.writeString(secret, key), FileTime.fromMillis(1_000));
            watch.poll();
            assertThat(watch.current().exchanges().getFirst().keys().getFirst().matches(key))
                    .isTrue();
        }
    }

    @Test
    void anotherUserKeyIsRefusedAtAReloadAndAStart() throws IOException {
        Credentials.createMissing(
                FleetConfig.read(Files.writeString(file, Files.readString(file) + TestFleet.PROFILES)));
        watch.poll();
        assertThat(watch.isRefused()).isFalse();

        Files.writeString(file.resolveSibling("secrets/user-key"), "another value".repeat(3));
        watch.poll();

        assertThat(watch.isRefused()).isTrue();
        assertThatThrownBy(() -> new ConfigWatch(file, FleetConfig.read(file), Role.LEDGER))
                .hasMessageContaining("holds another value");
    }

    @Test
    void reloadsOnceWhenASecretChanges() throws IOException {
        watch.poll();
        assertThat(heard).isEmpty();

        Files.writeString(file.resolveSibling("secrets/exchange-default"), NEW_KEY);
        watch.poll();
        watch.poll();

        assertThat(heard).singleElement().isSameAs(watch.current());
        assertThat(watch.current().exchanges().getFirst().keys().getFirst().matches(NEW_KEY))
                .isTrue();
    }

    @Test
    void waitsForASecretThatArrivesAfterTheFleetFile() throws IOException {
        TestFleet.edit(file, "    - {id: 1,", "    - {id: 2, file: secrets/signing-2}\n    - {id: 1,");
        watch.poll();
        assertThat(watch.isRefused()).isTrue();
        assertThat(watch.current().signing().keys()).hasSize(1);

        Files.writeString(file.resolveSibling("secrets/signing-2"), NEW_KEY);
        watch.poll();
        watch.poll();
        assertThat(heard).hasSize(1);
        assertThat(watch.isRefused()).isFalse();
        assertThat(watch.current().signing().keys()).hasSize(2);
    }

    @Test
    void refusesANewShardCount() throws IOException {
        TestFleet.edit(file, "shards: 1", "shards: 12");
        watch.poll();

        assertThat(watch.isRefused()).isTrue();
        assertThat(heard).isEmpty();
    }

    /** Bids in flight were signed with the old value, so their wins would be refused. */
    @Test
    void refusesANewValueForASigningKeyInUse() throws IOException {
        Files.writeString(file.resolveSibling("secrets/signing-1"), NEW_KEY);
        watch.poll();

        assertThat(watch.isRefused()).isTrue();
        assertThat(heard).isEmpty();
    }
}
