package org.tamberlane.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tamberlane.audit.Story.AUDIT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.audit.reference.Delivery;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.witness.Event.Fault;
import org.tamberlane.exchange.record.Bid;

class AuditTest {
    @TempDir
    Path folder;

    @Test
    void findsAnExcessThatNoOneMachineSees() throws IOException {
        Story east = new Story(folder.resolve("east"), 0);
        Story west = new Story(folder.resolve("west"), 1);
        for (int second = 1; second <= 6; second++) {
            east.bid(second);
            west.bid(second);
        }
        Path westSummary = folder.resolve("west.gz");
        AUDIT.summarise(List.of(west.save()), Detail.COMPACT).write(westSummary);

        assertThat(east.audit().violated()).isFalse();
        assertThat(AUDIT.judge(List.of(westSummary), east).violated()).isFalse();
        Report merged = AUDIT.judge(List.of(east.folder, westSummary), east);
        assertThat(merged.finding(Rule.WITHIN_BUDGET).verdict()).isEqualTo(Verdict.VIOLATED);
    }

    @Test
    void refusesTheSameRecordTwice() throws IOException {
        Story story = new Story(folder, 0);
        story.save();

        assertThatThrownBy(() -> AUDIT.judge(List.of(folder, folder), story)).hasMessageContaining("the same run");
    }

    @Test
    void reportsTheWorstTimes() throws IOException {
        Story story = new Story(folder, 0);
        story.bid(5.7);
        story.fault(Fault.Kind.KILL, Fault.Scope.BIDDER, 5, Story.NEVER);
        story.setBudget(0, 5, 5.3);
        story.polls(6, 90, 0, Story.PRICE, Story.PRICE);
        story.polls(90, 91, 0, 0, 0);

        Report report = story.audit();

        assertThat(report.worstCut()).isBetween(Duration.ofMillis(698), Duration.ofMillis(700));
        assertThat(report.worstMoneyReturn()).isEqualTo(Duration.ofMillis(85_100));
    }

    @Test
    void theReferenceBidsOnlyWhatItsBudgetCovers() throws IOException {
        Story story = new Story(folder, 0);
        for (int second = 1; second <= 20; second++) {
            Bid bid = story.newBid(false);
            story.answer(second, 0, 0.01, Story.ORDINARY.and(request -> !request.finalLosses()), bid);
        }

        Delivery delivery = story.audit().delivery();

        assertThat(delivery.total().bids()).isEqualTo(20);
        assertThat(delivery.total().referenceBids()).isEqualTo(10);
        assertThat(delivery.total().moneyBidShare()).isEqualTo(1);
        assertThat(delivery.budgetLimited()).isEqualTo(1);
    }
}
