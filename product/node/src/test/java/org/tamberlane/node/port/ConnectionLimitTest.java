package org.tamberlane.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private final List<String> closed = new ArrayList<>();
    private long most = 3;
    private final ConnectionLimit limit = new ConnectionLimit(() -> most);

    @Test
    void theOldestWithoutAKeyMakesRoom() {
        admit("keyed").keep();
        admit("first").rest();
        admit("second");
        admit("third");
        admit("fourth");

        assertThat(closed).containsExactly("first", "second");
    }

    @Test
    void aNewcomerIsTurnedAwayOnlyWhileEveryPlaceIsInUseUnderAKey() {
        ConnectionLimit.Place resting = admit("resting");
        ConnectionLimit.Place leaving = admit("leaving");
        List.of(resting, leaving, admit("busy")).forEach(ConnectionLimit.Place::keep);

        admit("turned away");
        resting.rest();
        admit("in its place").keep();
        leaving.leave();
        admit("in a free place");

        assertThat(closed).containsExactly("turned away", "resting");
    }

    @Test
    void aLoweredLimitHoldsFromTheNextConnection() {
        List.of("a", "b", "c").forEach(this::admit);
        most = 2;
        admit("d");

        assertThat(closed).containsExactly("a", "b");
    }

    private ConnectionLimit.Place admit(String name) {
        return limit.admit(() -> closed.add(name));
    }
}
