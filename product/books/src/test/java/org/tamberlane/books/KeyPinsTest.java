package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.ClockReading;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.escrow.message.KeyPins;
import org.tamberlane.escrow.message.LeaseMessage.Reply;

class KeyPinsTest {
    private final Story story = new Story(10);

    @Test
    void anIdKeepsTheValueThatAMajorityFirstHadUntilItIsNoLongerListed() {
        assertThat(vote("ab", Map.of("1", "wrong"))).isEmpty();
        assertThat(vote("cde", Map.of("1", "first"))).isEqualTo(Map.of("1", "first"));
        assertThat(vote("abcde", Map.of())).isEqualTo(Map.of("1", "first"));
        assertThat(vote("abcde", Map.of("1", "remade", "2", "new"))).isEqualTo(Map.of("1", "first", "2", "new"));
        assertThat(vote("ab", Map.of("2", "new"))).containsKey("1");
        assertThat(vote("c", Map.of("2", "new"))).containsOnlyKeys("2");
        assertThat(vote("abc", Map.of("1", "remade"))).isEqualTo(Map.of("1", "remade"));
    }

    @Test
    void aRestoreBringsBackNoRetiredValue() {
        vote("abcde", Map.of("1", "retired"));
        story.apply(new EpochCommand.Restore(story.books.reports().wallMillis(), 0, 1));

        assertThat(vote("a", Map.of("1", "present"))).isEmpty();
        assertThat(vote("bc", Map.of("1", "present"))).isEqualTo(Map.of("1", "present"));
    }

    /** Returns what a broker hears after a restart. */
    private Map<String, String> vote(String replicas, Map<String, String> pins) {
        long nowMillis = story.books.reports().wallMillis();
        var clocks = new ClockReading(nowMillis, 1, nowMillis);
        for (String replica : replicas.split("")) {
            story.apply(new TimeCommand.WallTime(replica, clocks, 0, Story.REPLICAS, null, new KeyPins(pins)));
        }
        story.restart();
        return ((Reply) story.holder().renew()).terms().keyPins().fingerprintsById();
    }
}
