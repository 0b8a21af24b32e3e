package org.tamberlane.books.users;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleIndexTest {
    private static final long NOW = 1_000_000;

    private final Random random = new Random(1);

    @Test
    void anErasureLooksAtFewOfThousandsOfLists() {
        List<LiveList> lists =
                LongStream.range(0, 9_000).mapToObj(SampleIndexTest::list).toList();
        lists.forEach(live -> random.longs(10).forEach(user -> live.add(user, NOW)));
        lists.get(5).add(7, NOW);

        assertThat(new SampleIndex(lists).mayHave(7)).contains(lists.get(5)).hasSizeLessThan(90);
    }

    @Test
    void erasuresEndTheSameMembersAsWithoutIt() {
        var indexed = new LiveLists();
        List<LiveList> plain = new ArrayList<>();
        long[] users = random.longs(2_000).toArray();
        for (int step = 0; step < 50_000; step++) {
            long user = users[random.nextInt(users.length)];
            if (plain.size() < 5) {
                plain.add(list(step));
                indexed.put(list(step));
            }
            LiveList one = plain.get(random.nextInt(plain.size()));
            LiveList twin = Objects.requireNonNull(indexed.ofList(one.list()));
            assertThat(twin.members(NOW)).isEqualTo(one.members(NOW));
            if (random.nextInt(5_000) == 0) {
                plain.remove(one);
                indexed.drop(one.list());
            } else if (random.nextInt(4) == 0) {
                plain.forEach(live -> live.erase(user, NOW));
                indexed.erase(user, NOW);
            } else {
                one.add(user, NOW);
                indexed.add(twin, user, NOW);
            }
        }
    }

    private static LiveList list(long number) {
        var live = new LiveList(number, "acme", number);
        live.setTtl(60_000, NOW);
        return live;
    }
}
