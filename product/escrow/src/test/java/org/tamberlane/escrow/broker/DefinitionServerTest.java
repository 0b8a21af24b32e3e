package org.tamberlane.escrow.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.DefinitionMessage.PackedDefinitions;
import org.tamberlane.escrow.message.DefinitionPacking;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.wire.MalformedException;

class DefinitionServerTest {
    private static final int CAMPAIGNS = 3_000;

    private final List<Message> sent = new ArrayList<>();
    private final BulkWork bulk = new BulkWork(0);
    private final DefinitionServer server = new DefinitionServer((_, message) -> sent.add(message), bulk);
    private long nowNanos;

    @BeforeEach
    void define() {
        IntStream.range(0, CAMPAIGNS).forEach(campaign -> server.add(definition(campaign + 1, campaign)));
    }

    @Test
    void aPageIsPackedOnceAndAnEditStillArrives() {
        Message first = fetch(0, true);
        server.add(definition(CAMPAIGNS + 1, 0));
        assertThat(fetch(0, true)).isSameAs(first);

        List<Definition> all = new ArrayList<>();
        while (fetch(all.isEmpty() ? 0 : all.getLast().sequence(), true) instanceof PackedDefinitions page) {
            all.addAll(DefinitionPacking.unpack(page).definitions());
        }
        assertThat(all).hasSize(CAMPAIGNS + 1);
        assertThat(all.getLast()).usingRecursiveComparison().isEqualTo(definition(CAMPAIGNS + 1, 0));
    }

    @Test
    void aBidderOfTheLastReleaseGetsPlainPages() {
        fetch(0, true);
        assertThat(fetch(0, false)).isInstanceOf(Definitions.class);
    }

    @Test
    void whileItsTurnsAreLongItSendsOnePageInEach() {
        IntStream.range(0, 500).forEach(bidder -> server.ask("bidder-" + bidder, new FetchDefinitions(0, 0, false)));
        IntStream.range(0, 12).forEach(_ -> tickAfter(20));
        assertThat(tickAfter(20)).isGreaterThan(4);
        IntStream.range(0, 3).forEach(_ -> tickAfter(300));
        assertThat(tickAfter(300)).isOne();
    }

    @Test
    void aDamagedPageIsRefused() {
        var page = (PackedDefinitions) fetch(0, true);
        for (PackedDefinitions damaged : List.of(
                new PackedDefinitions(0, 0, page.length() - 1, page.bytes()),
                new PackedDefinitions(0, 0, Integer.MAX_VALUE, page.bytes()),
                new PackedDefinitions(0, 0, page.length(), Arrays.copyOf(page.bytes(), page.bytes().length - 1)))) {
            assertThatThrownBy(() -> DefinitionPacking.unpack(damaged)).isInstanceOf(MalformedException.class);
        }
    }

    private Message fetch(long after, boolean packed) {
        server.ask("bidder", new FetchDefinitions(0, after, packed));
        tickAfter(20);
        return sent.getLast();
    }

    /** Returns how many pages it sent. */
    private int tickAfter(long millis) {
        sent.clear();
        nowNanos += millis * Terms.NANOS_PER_MILLI;
        server.tick(nowNanos);
        bulk.tick(nowNanos);
        return sent.size();
    }

    private static Definition definition(long sequence, int campaign) {
        byte[] offer = new byte[1_000];
        Arrays.fill(offer, (byte) sequence);
        return new Definition(sequence, campaign, offer);
    }
}
