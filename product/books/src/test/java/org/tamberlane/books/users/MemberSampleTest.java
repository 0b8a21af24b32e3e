package org.tamberlane.books.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class MemberSampleTest {
    private static final long TTL = 100;

    private final MemberSample sample = new MemberSample();
    private final Random random = new Random(1);
    private long now = TTL;

    @Test
    void itFollowsAnAudienceThatGrowsAndShrinks() {
        assertThat(after(TTL, 2)).isEqualTo(200);
        assertThat(after(2 * TTL, 1_000)).isBetween(75_000L, 125_000L);
        assertThat(after(12 * TTL, 1)).isEqualTo(100);
    }

    private long after(long millis, int newEachMilli) {
        for (long end = now + millis; now < end; ) {
            now++;
            if (sample.isDue(now - TTL)) {
                sample.expire(now - TTL, now);
            }
            random.longs(newEachMilli).filter(sample::takes).forEach(user -> sample.add(user, now));
        }
        return sample.estimate(now - TTL);
    }
}
