package org.tamberlane.escrow.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.DefinitionMessage.Definitions;
import org.tamberlane.escrow.message.DefinitionMessage.FetchDefinitions;
import org.tamberlane.escrow.message.Feed;

/** A reader and a ledger's feed of about 200 pages, on virtual time. */
class FeedReaderTest {
    private static final int CAMPAIGNS = 2_000;
    private static final List<byte[]> OFFERS = List.of(new byte[10], new byte[20_000], new byte[300_000]);

    @Test
    void aDistantReaderHasManyPagesUnderWay() {
        var single = new Run(1, 1).read(0, 0, 0);
        var striped = new Run(1, 8).read(0, 0, 0);

        assertThat(striped.millis).isLessThan(single.millis / 4);
        assertThat(striped.pages).isLessThan(single.pages * 5 / 4);
    }

    @Test
    void aSlowLinkGetsNoMorePagesThanWithOneStripe() {
        assertThat(new Run(1, 8).read(800, 0, 0).pages).isEqualTo(new Run(1, 1).read(800, 0, 0).pages);
    }

    @Test
    void throughLossesAndEditsItEndsWithEveryCampaignsLatestDefinition() {
        LongStream.range(0, 200).forEach(seed -> new Run(seed, 8).read((int) seed % 100, 0.1, 0.2));
    }

    private static final class Run {
        private record Answer(long millis, Definitions page) {}

        final SplittableRandom random;
        final Feed<Definition> source = new Feed<>();
        final FeedReader<Definition> reader;
        long millis;
        long linkFreeMillis;
        int pages;

        Run(long seed, int stripes) {
            random = new SplittableRandom(seed);
            reader = FeedReader.ofDefinitions(0, stripes, 0);
            for (int campaign = 0; campaign < CAMPAIGNS; campaign++) {
                define(campaign);
            }
        }

        Run read(int pageMillis, double lostShare, double editsPerTurn) {
            var underWay = new PriorityQueue<>(Comparator.comparingLong(Answer::millis));
            List<Definition> got = new ArrayList<>();
            for (; !reader.isUpToDate(); millis += 25) {
                assertThat(millis).as("it must not be stuck").isLessThan(1_000_000);
                if (millis < 20_000 && random.nextDouble() < editsPerTurn) {
                    define(random.nextInt(CAMPAIGNS));
                }
                while (!underWay.isEmpty() && underWay.peek().millis <= millis) {
                    Definitions page = underWay.remove().page;
                    got.addAll(reader.accept(page.after(), page.definitions(), millis * Terms.NANOS_PER_MILLI));
                }
                reader.fetchIfBehind(
                        (_, fetch) -> {
                            pages++;
                            linkFreeMillis = Math.max(linkFreeMillis, millis) + pageMillis;
                            long lateMillis = random.nextDouble() < lostShare ? random.nextInt(3_000) : 0;
                            if (random.nextDouble() >= lostShare) {
                                underWay.add(new Answer(
                                        linkFreeMillis + 150 + lateMillis,
                                        Definitions.page((FetchDefinitions) fetch, source)));
                            }
                        },
                        "leader",
                        millis * Terms.NANOS_PER_MILLI);
            }
            var copy = new Feed<Definition>();
            assertThat(got).as("in order, and each once").allMatch(copy::add);
            assertThat(copy.after(0)).isEqualTo(source.after(0));
            return this;
        }

        private void define(int campaign) {
            long sequence = source.lastSequence() + 1 + (random.nextInt(100) == 0 ? random.nextInt(200) : 0);
            source.add(new Definition(sequence, campaign, OFFERS.get(random.nextInt(OFFERS.size()))));
            reader.expect(sequence);
        }
    }
}
