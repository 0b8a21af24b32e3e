package org.tamberlane.profiles.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.profiles.feed.Catalog;
import org.tamberlane.profiles.feed.Progress;

class OwnStoreRoomTest {
    private static final int MIB = 1 << 20;

    private final OwnStore store = new OwnStore(10 * MIB);

    @Test
    void aFullStoreRefusesAWriteWholeUntilItHasBeenSwept() throws IOException {
        store.write(new long[] {1, 2}, new byte[2][MIB], at(1));

        assertThatThrownBy(() -> store.write(new long[] {3, 4}, new byte[][] {new byte[16], new byte[MIB]}, at(2)))
                .isInstanceOf(Store.FullException.class);
        assertThat(store.read(new long[] {3})[0]).isEmpty();
        assertThat(store.progress()).isEqualTo(at(1).progress());

        store.write(new long[] {2}, new byte[1][MIB], at(1));
        store.tidy(new long[] {1}, new byte[1][0], at(1));
        store.write(new long[] {4}, new byte[1][MIB], at(2));
        assertThat(store.read(new long[] {4})[0]).hasSize(MIB);
    }

    private static Store.State at(long winRow) {
        return new Store.State(new Progress(1, List.of(winRow), 0, 0, 0), Catalog.EMPTY, new Seal(0, 0, 0, false), 0);
    }
}
