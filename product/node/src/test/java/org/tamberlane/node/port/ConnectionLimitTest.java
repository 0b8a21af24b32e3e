package org.tamberlane.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.node.port.ConnectionLimit.Reading;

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

    @Test
    void aCrowdFromOneHostTakesOnlyItsOwnPlaces() {
        most = 100;
        for (int i = 0; i < 2_000; i++) {
            admit(i == 500 ? "cut" : "crowd", i == 500 ? "192.0.2.1" : "2001:db8::" + i);
        }

        assertThat(closed).hasSize(1_900).doesNotContain("cut");
    }

    @Test
    void aHostWithAFewConnectionsIsNoCrowd() {
        most = 100;
        for (int i = 0; i < 150; i++) {
            admit(i >= 97 && i < 100 ? "cut" : "crowd", i >= 97 && i < 100 ? "192.0.2.1" : "198.51.100." + i);
        }

        assertThat(closed).hasSize(50).doesNotContain("cut");
    }

    @Test
    void oneThatCameBeforeARushGetsTimeForItsFirstCallAndSoDoesOneThatComesDuringIt() {
        most = 100;
        admit("health check").rest();
        admit("before");
        IntStream.range(0, 1_000).forEach(_ -> admit("crowd"));
        admit("during");
        IntStream.range(0, 70).forEach(_ -> admit("crowd"));

        assertThat(closed).contains("health check").doesNotContain("before", "during");
    }

    /** Until a caller shows its key, nothing tells it from the crowd. */
    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void aRushFromTheCallersAddressOrFromHundredsTakesItsPlace(int addresses) {
        most = 100;
        for (int i = 0; i < 1_000; i++) {
            admit(i == 600 ? "cut" : "crowd", "198.51.100." + i % addresses);
        }

        assertThat(closed).as("a known issue is fixed").contains("cut");
    }

    @Test
    void eachKindOfReadKeepsAThirdOfThePlacesUntilItsCallsEnd() {
        ConnectionLimit.Place first = admit("first");
        ConnectionLimit.Place second = admit("second");
        assertThat(first.keepFor(Reading.BY_READER)).isTrue();
        first.leave();

        assertThat(second.keepFor(Reading.BY_READER)).isFalse();
        assertThat(admit("editor").keepFor(Reading.BY_EDITOR)).isTrue();
        first.rest();
        assertThat(second.keepFor(Reading.BY_READER)).isTrue();
    }

    private ConnectionLimit.Place admit(String name) {
        return admit(name, "127.0.0.1");
    }

    private ConnectionLimit.Place admit(String name, String address) {
        return limit.admit(new InetSocketAddress(InetAddress.ofLiteral(address), 1), () -> closed.add(name));
    }
}
