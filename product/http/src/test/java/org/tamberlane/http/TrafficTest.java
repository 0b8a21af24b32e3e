package org.tamberlane.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.http.RequestHandler.Kind;

class TrafficTest {
    @ParameterizedTest
    @CsvSource({"1, true", "4, true", "20, false", "1000, false"})
    void anOddRepeatAmongNewWinsIsNoFlood(int surplusOneIn, boolean isFlood) {
        var traffic = new Traffic();
        for (int request = 1; request <= 1_000; request++) {
            traffic.startRead(200);
            traffic.sawRequest(request % surplusOneIn == 0 ? Kind.SURPLUS : Kind.PATIENT);
        }
        assertThat(traffic.broughtSurplus()).isEqualTo(isFlood);
    }
}
