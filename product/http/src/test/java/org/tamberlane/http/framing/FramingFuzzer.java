package org.tamberlane.http.framing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.tamberlane.http.framing.FramingOracle.Reading;
import org.tamberlane.http.framing.FramingOracle.Seen;

/** A Jazzer target: packet boundaries never matter, and a request that Netty also takes is framed as Netty frames it. */
public final class FramingFuzzer {
    private FramingFuzzer() {}

    public static void fuzzerTestOneInput(byte[] stream) {
        Reading whole = FramingOracle.ours(stream, () -> stream.length);
        var random = new Random(Arrays.hashCode(stream));
        assertThat(FramingOracle.ours(stream, () -> 1 + random.nextInt(9))).isEqualTo(whole);
        if (whole.requests().isEmpty()) {
            return;
        }
        List<Seen> nettys = FramingOracle.nettys(stream);
        int both = Math.min(nettys.size(), whole.requests().size());
        assertThat(whole.requests().subList(0, both)).isEqualTo(nettys.subList(0, both));
    }
}
