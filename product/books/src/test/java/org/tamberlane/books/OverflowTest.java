package org.tamberlane.books;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.books.Story.DOLLAR;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.Story.Holder;
import org.tamberlane.books.command.Allotment;
import org.tamberlane.books.command.LeaseCommand;
import org.tamberlane.books.state.BrokerLease;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.Report;

/** The largest budget is a ninth of what a {@code long} holds, so each sum over time or over campaigns can pass that. */
class OverflowTest {
    private static final long BILLION = 1_000_000_000;

    private final Story story = new Story(BILLION);

    @Test
    void oneLeaseCanLoseTheWholeBudgetFortyTimes() throws IOException {
        Holder holder = story.holder();
        for (int round = 0; round < 40; round++) {
            loseTheBudget(holder);
            readBack();
        }
    }

    @Test
    void aDayWhoseLeasesTogetherLostMoreThanALongHoldsReadsBack() throws IOException {
        for (int round = 0; round < 10; round++) {
            loseTheBudget(story.holder());
        }
        readBack();
    }

    @Test
    void aDaysWriteOffsAreExactPastWhatALongHolds() throws IOException {
        Holder holder = story.holder().want(20);
        for (int win = 0; win < 20; win++) {
            story.notify(new Notice(Notice.Kind.WIN, holder.bid(), (BILLION + 1) * DOLLAR, 0));
        }
        readBack();

        assertThat(story.spend().totals().writtenOffNanoUsd()).isEqualTo(billions(20));
        assertThat(story.books.state().writtenOff().aboveBidNanoUsd()).isEqualTo(billions(20));
    }

    @Test
    void aCampaignGoesOnSpendingItsBudgetEveryDayAndItsLifetimeSumIsExact() throws IOException {
        for (int day = 5; day < 25; day++) {
            Holder holder = story.holder().want(BILLION);
            assertThat(holder.granted).isEqualTo(BILLION);
            Bid bid = holder.bid();
            var large = new Bid(
                    0,
                    0,
                    bid.generation(),
                    bid.day(),
                    bid.lease(),
                    0,
                    bid.number(),
                    bid.stampMillis(),
                    BILLION * DOLLAR,
                    1_000_000,
                    0,
                    "default",
                    "c1",
                    "r1",
                    "1",
                    bid.epoch(),
                    Bid.NO_SOURCE);
            story.notify(new Notice(Notice.Kind.WIN, large, BILLION * DOLLAR, 0));
            story.pass(3_700_000);
            story.wall("2027-01-%02dT00:00:00Z".formatted(day));
            story.pass(10_000);
            readBack();
        }
        assertThat(story.books.reports().standing(Story.ID).orElseThrow().lifetimeChargedNanoUsd())
                .isEqualTo(billions(20));

        story.put(Story.campaign(Story.ID, BILLION, BILLION, "UTC", null, null));
        assertThat(story.holder().want(1).granted).isZero();
    }

    @Test
    void whatALeaseHoldsOfManyCampaignsIsExactAsItRisesAndFalls() {
        Holder holder = story.holder();
        List<Report> wants = new ArrayList<>();
        List<Allotment> allotments = new ArrayList<>();
        for (int number = 1; number <= 40; number++) {
            story.put(Story.campaign("c" + number, BILLION, null, "UTC", null, null));
            wants.add(new Report(number, 1, 0, 0, BILLION * DOLLAR, false, 0));
            allotments.add(new Allotment(number, 1, BILLION * DOLLAR, Long.MAX_VALUE));
        }
        story.apply(new LeaseCommand.Renew("broker", new Renewal(0, holder.lease, 1, 0, 0, false, wants), allotments));
        BrokerLease lease = story.books.state().lease(holder.lease);
        assertThat(lease.heldNanoUsd()).isEqualTo(billions(40));

        story.pass(2 * Story.UNTIL_CLOSED);
        assertThat(lease.heldNanoUsd()).isZero();
    }

    private static BigInteger billions(long count) {
        return BigInteger.valueOf(count).multiply(BigInteger.valueOf(BILLION * DOLLAR));
    }

    private void loseTheBudget(Holder holder) {
        holder.want(holder.used + 2 * BILLION);
        assertThat(story.spend().heldNanoUsd()).isEqualTo(BILLION * DOLLAR);
        holder.used += BILLION;
        holder.want(holder.used);
        story.pass(Story.UNTIL_CLOSED / 2, holder);
        assertThat(story.spend().heldNanoUsd()).isEqualTo(BILLION * DOLLAR);
        story.pass(Story.UNTIL_CLOSED / 2 + 2_000, holder);
        assertThat(story.spend().heldNanoUsd()).isZero();
    }

    private void readBack() throws IOException {
        byte[] written = Story.bytes(story.books.capture());
        story.books = Books.read(new ByteArrayInputStream(written), story.history);
        assertThat(Story.bytes(story.books.capture())).isEqualTo(written);
    }
}
