package org.tamberlane.promisecheck.judge;

import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.Scenario;

/** The requests with the ids b and d state a long window. */
class BillingWindowChecksTest extends DoctoredHistory {
    private static final String MIXED = "mixed-1";

    BillingWindowChecksTest() {
        super(Scenario.CRASHES);
    }

    @BeforeEach
    void oneLongBid() {
        history.campaigns().put(MIXED, new Campaign(MIXED, COST, COST, true, false));
        bidOf(new Bid("b", MIXED, COST, 60 * SECOND), 100 * SECOND);
    }

    @Test
    void aLongBidIsOpenForItsWholeWindow() {
        bidOf(new Bid("d", MIXED, COST, 60 * SECOND), 161 * SECOND);
        assertViolated();
        bid("a", MIXED, 200 * SECOND);
        assertViolated("Wins plus open bids");
    }

    @Test
    void aBidThatPromisesLessThanItsImpNeeds() {
        bidOf(new Bid("d", MIXED, COST, 5 * SECOND), 161 * SECOND);
        assertViolated("bills late");
    }

    @Test
    void onlyLongMoneyMayWaitAndOnlyForItsWindow() {
        history.cuts().add(new Cut(MIXED, "a fault", 0, false, List.of(attempt("a", 100_000, 100_100, 200))));
        history.spendReads().add(new Spend(MIXED, TODAY, 200 * SECOND, COST, COST, 0, COST, 0, 0, COST));
        assertViolated();
        history.spendReads().add(new Spend(MIXED, TODAY, 220 * SECOND, COST, COST, 0, COST, 0, 0, COST));
        assertViolated("Held money is released");
        history.spendReads().removeIf(read -> read.campaign().equals(MIXED));
        history.spendReads().add(new Spend(MIXED, TODAY, 200 * SECOND, COST, COST, 0, COST, 0, 0, 0));
        assertViolated("Held money is released");
    }
}
