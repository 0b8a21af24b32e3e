package org.tamberlane.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.audit.Story.BUDGET;
import static org.tamberlane.audit.Story.DAY;
import static org.tamberlane.audit.Story.NEVER;
import static org.tamberlane.audit.Story.ORDINARY;
import static org.tamberlane.audit.Story.PRICE;
import static org.tamberlane.audit.check.Finding.Verdict.HELD;
import static org.tamberlane.audit.check.Finding.Verdict.NOT_EXERCISED;
import static org.tamberlane.audit.check.Finding.Verdict.UNDECIDED;
import static org.tamberlane.audit.check.Finding.Verdict.VIOLATED;
import static org.tamberlane.audit.check.Rule.BIDS_MATCH;
import static org.tamberlane.audit.check.Rule.CUTS_TAKE_HOLD;
import static org.tamberlane.audit.check.Rule.DEFERRED_NOTICES_SAVED;
import static org.tamberlane.audit.check.Rule.LATE_NOTICES_SAVED;
import static org.tamberlane.audit.check.Rule.LIMIT_FOLLOWS_MONEY;
import static org.tamberlane.audit.check.Rule.MONEY_RETURNS;
import static org.tamberlane.audit.check.Rule.NO_FALL;
import static org.tamberlane.audit.check.Rule.NO_GAP;
import static org.tamberlane.audit.check.Rule.NO_LATE_BID;
import static org.tamberlane.audit.check.Rule.WINS_CHARGED_ONCE;
import static org.tamberlane.audit.check.Rule.WITHIN_BUDGET;
import static org.tamberlane.audit.check.Rule.WRITE_OFFS_JUSTIFIED;
import static org.tamberlane.audit.witness.Event.Fault.Kind.KILL;
import static org.tamberlane.audit.witness.Event.Fault.Kind.PARTITION;
import static org.tamberlane.exchange.record.Notice.Kind.LOSS;
import static org.tamberlane.exchange.record.Notice.Kind.REPEATED_WIN;
import static org.tamberlane.exchange.record.Notice.Kind.WIN;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.Spend;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.audit.check.Report;
import org.tamberlane.audit.check.Rule;
import org.tamberlane.audit.summary.Detail;
import org.tamberlane.audit.witness.Event.Fault.Scope;
import org.tamberlane.exchange.record.Bid;

/**
 * Each check can fail, and passes the innocent twin of what it fails. Every story is judged twice: from its record,
 * and from a stored compact summary. The win window is 60 s.
 */
class DoctoredRecordsTest {
    @TempDir
    Path folder;

    /** They double what a bid takes of the budget, which then covers five. */
    @TestFactory
    List<DynamicTest> fees() {
        Consumer<Story> set = s -> s.campaignFields = "\"fee_percent\": \"75\", \"fee_cpm\": \"1\",";
        return List.of(
                story("both are charged", Rule.WINS_CHARGED_ONCE, HELD, set.andThen(s -> s.winWithFees(1, PRICE))),
                story(
                        "a nano-dollar short",
                        Rule.WINS_CHARGED_ONCE,
                        VIOLATED,
                        set.andThen(s -> s.winWithFees(1, PRICE - 1))),
                story("none is charged", Rule.WINS_CHARGED_ONCE, VIOLATED, set.andThen(s -> s.win(1))),
                story("none was set", Rule.WINS_CHARGED_ONCE, VIOLATED, s -> s.winWithFees(1, 1)),
                story(
                        "five bids",
                        Rule.WITHIN_BUDGET,
                        HELD,
                        set.andThen(s -> IntStream.rangeClosed(1, 5).forEach(s::bid))),
                story(
                        "six bids",
                        Rule.WITHIN_BUDGET,
                        VIOLATED,
                        set.andThen(s -> IntStream.rangeClosed(1, 6).forEach(s::bid))));
    }

    @TestFactory
    List<DynamicTest> lateBids() {
        return List.of(
                story("no bids", NO_LATE_BID, NOT_EXERCISED, _ -> {}),
                story("at the deadline", NO_LATE_BID, HELD, s -> s.answer(1, 0, 0.080, ORDINARY, s.newBid(false))),
                story("just after", NO_LATE_BID, VIOLATED, s -> s.answer(1, 0, 0.081, ORDINARY, s.newBid(false))),
                story(
                        "a stalled write invents none",
                        NO_LATE_BID,
                        UNDECIDED,
                        s -> s.answer(1, 0.2, 0.21, ORDINARY, s.newBid(false))),
                story("one undecided bid in 100 fails the audit", NO_LATE_BID, UNDECIDED, s -> stallOnceIn(100, s)),
                story("one in 101 does not", NO_LATE_BID, HELD, s -> stallOnceIn(101, s)),
                story("and none hides a late bid", NO_LATE_BID, VIOLATED, s -> {
                    stallOnceIn(2, s);
                    s.answer(3, 0, 0.081, ORDINARY, s.newBid(false));
                }),
                story(
                        "and excuses none",
                        NO_LATE_BID,
                        VIOLATED,
                        s -> s.answer(1, 0.2, 0.3, ORDINARY, s.newBid(false))));
    }

    private static void stallOnceIn(int bids, Story story) {
        story.budget = bids * Story.BUDGET;
        story.answer(1, 0.2, 0.21, ORDINARY, story.newBid(false));
        for (int bid = 1; bid < bids; bid++) {
            story.bid(2);
        }
    }

    @TestFactory
    List<DynamicTest> wrongBids() {
        return List.of(
                story("a fitting bid", BIDS_MATCH, HELD, s -> s.bid(1)),
                targeting("\"countries\": [\"JPN\"]"),
                targeting("\"properties\": [\"elsewhere.example\"]"),
                targeting("\"segments\": [\"nobody\"]"),
                flight("2027-01-04T12:00:00Z", "2027-01-04T12:00:06Z", HELD),
                flight("2027-01-04T12:00:07Z", "2027-01-04T12:01:00Z", VIOLATED),
                flight("2027-01-04T11:00:00Z", "2027-01-04T12:00:03Z", VIOLATED),
                story("a blocked property", BIDS_MATCH, VIOLATED, s -> {
                    s.campaignFields = "\"targeting\": {\"blocked_properties\": [\"WWW.news0.example\"]},";
                    s.answer(1, 0, 0.01, ORDINARY.and(r -> r.property().equals("news0.example")), s.newBid(false));
                }),
                story(
                        "a blocked category",
                        BIDS_MATCH,
                        VIOLATED,
                        s -> s.answer(
                                1,
                                0,
                                0.01,
                                r -> r.blockedCategories().contains("IAB2")
                                        && r.imps().getFirst().sizes().contains("300x250"),
                                s.newBid(false))),
                doctored("another price", new Bid("b", 0, "c", "banner", 300, 250, PRICE + 1, false, "")),
                doctored("another size", new Bid("b", 0, "c", "banner", 728, 90, PRICE, false, "")),
                doctored("another creative", new Bid("b", 0, "c", "other", 300, 250, PRICE, false, "")),
                doctored("another campaign", new Bid("b", 0, "d", "banner", 300, 250, PRICE, false, "")),
                doctored("a flaw in its form", new Bid("b", 0, "c", "banner", 300, 250, PRICE, false, "no burl")));
    }

    @TestFactory
    List<DynamicTest> budgets() {
        return List.of(
                story("spent exactly", WITHIN_BUDGET, HELD, s -> times(10, s::win)),
                story("one win too many", WITHIN_BUDGET, VIOLATED, s -> times(11, s::win)),
                story("one bid too many, though none won", WITHIN_BUDGET, VIOLATED, s -> times(11, s::bid)),
                story("money reused after the window", WITHIN_BUDGET, HELD, s -> {
                    times(10, s::bid);
                    s.bid(70);
                }),
                story(
                        "money reused after a final loss",
                        WITHIN_BUDGET,
                        HELD,
                        s -> times(30, at -> s.lostBid(at, at + 2))),
                story("an order spent exactly", WITHIN_BUDGET, HELD, s -> {
                    s.order("daily_budget", 3);
                    times(3, s::win);
                }),
                story("over an order's daily budget", WITHIN_BUDGET, VIOLATED, s -> {
                    s.order("daily_budget", 3);
                    times(4, s::bid);
                }),
                story("over an order's total budget", WITHIN_BUDGET, VIOLATED, s -> {
                    s.order("total_budget", 3);
                    times(4, s::bid);
                }),
                story("a bid long after its order's cut", CUTS_TAKE_HOLD, VIOLATED, s -> {
                    s.order("daily_budget", 9);
                    s.cutOrder(2);
                    times(5, s::bid);
                }),
                story("over a total budget", WITHIN_BUDGET, VIOLATED, s -> {
                    s.campaignFields = "\"total_budget\": \"0.008\",";
                    times(3, s::bid);
                }),
                story("covered by a raise", WITHIN_BUDGET, HELD, s -> {
                    s.setBudget(2 * BUDGET, 5, 5.2);
                    times(11, s::win);
                }),
                story("raised too late", WITHIN_BUDGET, VIOLATED, s -> {
                    s.setBudget(2 * BUDGET, 15, 15.2);
                    times(11, s::bid);
                }),
                story("spent by an earlier run", WITHIN_BUDGET, VIOLATED, s -> {
                    s.winLog.add(new WinLine("old", "other", DAY, "2027-01-04T11:00:00Z", BUDGET, BUDGET, 0));
                    s.bid(1);
                }),
                story("the ledger charges a late win beyond it", WITHIN_BUDGET, VIOLATED, s -> {
                    lateWin(s, 204, PRICE);
                    times(10, at -> s.win(70 + at));
                }));
    }

    @TestFactory
    List<DynamicTest> wins() {
        return List.of(
                story(
                        "repeated, charged once",
                        WINS_CHARGED_ONCE,
                        HELD,
                        s -> s.notice(REPEATED_WIN, s.win(1), PRICE, 3, 204)),
                story("lost", WINS_CHARGED_ONCE, VIOLATED, s -> s.notice(WIN, s.wonBid(1), PRICE, 2, 204)),
                story("charged twice", WINS_CHARGED_ONCE, VIOLATED, s -> s.log(s.win(1), PRICE, PRICE)),
                story("one lost and another doubled", WINS_CHARGED_ONCE, VIOLATED, s -> {
                    s.notice(WIN, s.wonBid(1), PRICE, 2, 204);
                    s.log(s.win(2), PRICE, PRICE);
                }),
                story("unpriced, then corrected", WINS_CHARGED_ONCE, HELD, s -> corrected(s, "unpriced", -PRICE / 2)),
                story("unpriced, and never corrected", WINS_CHARGED_ONCE, VIOLATED, s -> corrected(s, "unpriced")),
                story(
                        "corrected twice",
                        WINS_CHARGED_ONCE,
                        VIOLATED,
                        s -> corrected(s, "unpriced", -PRICE / 4, -PRICE / 4)),
                story("zero, then its price", WINS_CHARGED_ONCE, HELD, s -> zeroThenPrice(s, PRICE)),
                story("a timely win written off after a zero", WINS_CHARGED_ONCE, VIOLATED, s -> zeroThenPrice(s, 0)),
                story("corrected though priced", WINS_CHARGED_ONCE, VIOLATED, s -> corrected(s, "late", -PRICE / 2)),
                story("never won", WINS_CHARGED_ONCE, VIOLATED, s -> s.log(s.bid(1), PRICE, PRICE)),
                story("at another price", WINS_CHARGED_ONCE, VIOLATED, s -> timelyWin(s, PRICE / 2, PRICE, PRICE)),
                story("above the bid", WINS_CHARGED_ONCE, VIOLATED, s -> timelyWin(s, 2 * PRICE, 2 * PRICE, 2 * PRICE)),
                story("refused", WINS_CHARGED_ONCE, VIOLATED, s -> s.notice(WIN, s.wonBid(1), PRICE, 2, 403)),
                story("on another day", WINS_CHARGED_ONCE, VIOLATED, s -> {
                    s.win(1);
                    s.winLog.replaceAll(w -> new WinLine(
                            w.bidId(),
                            w.requestId(),
                            new CampaignDay("c", "2027-01-05"),
                            w.noticeTime(),
                            PRICE,
                            PRICE,
                            0));
                    s.reportedSpend =
                            spend -> new Spend("c", "2027-01-05", BUDGET, BUDGET, PRICE, 0, 0, 0, spend.wins(), 0, 0);
                }),
                story("spend differs from the log", WINS_CHARGED_ONCE, VIOLATED, s -> {
                    s.win(1);
                    s.reportedSpend = _ -> new Spend("c", DAY.day(), BUDGET, BUDGET, PRICE + 1, 0, 0, 0, 1, 0, 0);
                }),
                story("late and saved", LATE_NOTICES_SAVED, HELD, s -> lateWin(s, 204, PRICE)),
                story(
                        "late and refused",
                        LATE_NOTICES_SAVED,
                        VIOLATED,
                        s -> s.notice(WIN, s.wonBid(1), PRICE, 99, 400)),
                story(
                        "late and dropped",
                        LATE_NOTICES_SAVED,
                        VIOLATED,
                        s -> s.notice(WIN, s.wonBid(1), PRICE, 99, 204)),
                story("503 and saved", DEFERRED_NOTICES_SAVED, HELD, s -> s.log(deferredWin(s), PRICE, PRICE)),
                story("503 and dropped", DEFERRED_NOTICES_SAVED, VIOLATED, DoctoredRecordsTest::deferredWin),
                story("503 in a region that is still lost", DEFERRED_NOTICES_SAVED, NOT_EXERCISED, s -> {
                    s.fault(PARTITION, Scope.REGION, 1, NEVER);
                    deferredWin(s);
                }));
    }

    @TestFactory
    List<DynamicTest> writeOffs() {
        return List.of(
                story(
                        "a price above the bid",
                        WRITE_OFFS_JUSTIFIED,
                        HELD,
                        s -> timelyWin(s, 2 * PRICE, 2 * PRICE, PRICE)),
                story("a late notice", WRITE_OFFS_JUSTIFIED, HELD, s -> lateWin(s, 204, 0)),
                story("a late notice with money to spare", WRITE_OFFS_JUSTIFIED, VIOLATED, s -> {
                    s.budget = 1000 * BUDGET;
                    lateWin(s, 204, 0);
                }),
                story("a late notice at the end of a total budget", WRITE_OFFS_JUSTIFIED, HELD, s -> {
                    s.budget = 1000 * BUDGET;
                    s.campaignFields = "\"total_budget\": \"0.004\",";
                    lateWin(s, 204, 0);
                }),
                story("a win after a loss", WRITE_OFFS_JUSTIFIED, HELD, s -> {
                    Bid bid = s.wonBid(1);
                    s.notice(LOSS, bid, 0, 2, 204);
                    s.notice(WIN, bid, PRICE, 3, 204);
                    s.log(bid, PRICE, 0);
                }),
                story("cut off for the whole window", WRITE_OFFS_JUSTIFIED, HELD, s -> {
                    s.fault(PARTITION, Scope.REGION, 1, 90);
                    s.log(deferredWin(s), PRICE, 0);
                }),
                story("cut off for part of it", WRITE_OFFS_JUSTIFIED, VIOLATED, s -> {
                    s.fault(PARTITION, Scope.REGION, 1, 20);
                    s.log(deferredWin(s), PRICE, 0);
                }),
                story("a timely win", WINS_CHARGED_ONCE, VIOLATED, s -> timelyWin(s, PRICE, PRICE, 0)));
    }

    @TestFactory
    List<DynamicTest> cuts() {
        return List.of(
                story("obeyed in 1.9 s", CUTS_TAKE_HOLD, HELD, s -> cutThenBid(s, 0.3, 1.9)),
                story("obeyed in 2.1 s", CUTS_TAKE_HOLD, VIOLATED, s -> cutThenBid(s, 0.3, 2.1)),
                story("bids before it took hold may exceed it", WITHIN_BUDGET, HELD, s -> cutThenBid(s, 0.3, 1.9)),
                story("later ones may not", WITHIN_BUDGET, VIOLATED, s -> cutThenBid(s, 0.3, 2.1)),
                story("a slow acknowledgement is no excuse", CUTS_TAKE_HOLD, VIOLATED, s -> cutThenBid(s, 3, 4)),
                story("nor is an election", CUTS_TAKE_HOLD, VIOLATED, s -> {
                    s.fault(KILL, Scope.LEDGER, 4.5, NEVER);
                    cutThenBid(s, 3, 4);
                }),
                story("a pause that is ignored", CUTS_TAKE_HOLD, VIOLATED, s -> {
                    s.pause(false, 5, 5.2);
                    s.lostBid(8, 8.006);
                }),
                story("a bulk edit is timed from its acknowledgement", CUTS_TAKE_HOLD, HELD, s -> {
                    s.pause(true, 5, 7);
                    s.bid(8);
                }),
                story("a cut that does not bind", CUTS_TAKE_HOLD, NOT_EXERCISED, s -> {
                    s.setBudget(BUDGET - PRICE, 1, 1.3);
                    times(5, s::win);
                }));
    }

    @TestFactory
    List<DynamicTest> gaps() {
        return List.of(
                gap("0.2 s", HELD, "kill:west-ledger", 5, 5.2, 0.001),
                gap("0.3 s", VIOLATED, "kill:west-ledger", 5, 5.3, 0.001),
                gap("slow answers may be a starved host's", HELD, "kill:west-ledger", 5, 6, 0.07),
                gap("before the first fault", HELD, "kill:west-ledger", 2, 4, 0.001),
                gap("a region that is cut off, and its way back", HELD, "partition:east", 5, 11.9, 0.001),
                gap("too slow a way back", VIOLATED, "partition:east", 5, 12.4, 0.001),
                gap("another region is cut off", VIOLATED, "partition:west", 5, 6, 0.001),
                gap("two regions are cut apart", VIOLATED, "cut:east/west", 5, 6, 0.001),
                gap("its own broker is lost", VIOLATED, "cut:east-1/east-broker", 5, 6, 0.001),
                gap("every broker is lost", HELD, "cut:broker/bidder", 5, 11.9, 0.001),
                gap("no majority, and an election", HELD, "freeze:west-ledger,south-ledger", 5, 14.9, 0.001),
                gap("too slow an election", VIOLATED, "freeze:west-ledger,south-ledger", 5, 15.4, 0.001),
                story("a budget that may be spent", NO_GAP, HELD, s -> {
                    times(9, s::bid);
                    s.fault("other:midnight", 10, 20);
                    s.decline(11, 12, 0.001);
                }),
                story("no fault", NO_GAP, NOT_EXERCISED, s -> s.bid(1)));
    }

    /** The fault lasts from 4 s to 10 s. */
    private DynamicTest gap(String name, Verdict verdict, String fault, double from, double to, double took) {
        return story(name, NO_GAP, verdict, s -> {
            s.bid(1);
            s.fault(fault, 4, 10);
            s.decline(from, to, took);
        });
    }

    @TestFactory
    List<DynamicTest> falls() {
        return List.of(
                fall("a third for 3 s", VIOLATED, "kill:west-ledger", s -> s.declineEvery(3, 4, 7)),
                fall("a third for 1 s", HELD, "kill:west-ledger", s -> s.declineEvery(3, 4, 5)),
                fall("an eighth for 6 s", VIOLATED, "kill:west-ledger", s -> s.declineEvery(8, 4, 10)),
                fall("a twelfth for 6 s", HELD, "kill:west-ledger", s -> s.declineEvery(12, 4, 10)),
                fall("as many as before the fault", HELD, "kill:west-ledger", s -> s.declineEvery(3, 1, 10)),
                fall("a region that is cut off", HELD, "partition:east", s -> s.declineEvery(3, 4, 12)),
                fall("and falls after it is back", VIOLATED, "partition:east", s -> s.declineEvery(3, 4, 17)),
                story("no fault", NO_FALL, NOT_EXERCISED, s -> s.bid(1)));
    }

    /** The fault lasts from 4 s to 10 s. */
    private DynamicTest fall(String name, Verdict verdict, String fault, Consumer<Story> requests) {
        return story(name, NO_FALL, verdict, s -> {
            s.budget = 1_000 * BUDGET;
            s.bid(0.5);
            s.fault(fault, 4, 10);
            requests.accept(s);
        });
    }

    @TestFactory
    List<DynamicTest> heldMoney() {
        return List.of(
                story("back in time", MONEY_RETURNS, HELD, s -> strand(s, 104, 110)),
                story("back too late", MONEY_RETURNS, VIOLATED, s -> strand(s, 108, 110)),
                story("not watched until it was due", MONEY_RETURNS, NOT_EXERCISED, s -> strand(s, 50, 50)),
                story("time stands still while the ledger is out", MONEY_RETURNS, HELD, s -> {
                    strand(s, 50, 50);
                    s.fault(KILL, Scope.CLUSTER, 50, 80);
                    s.polls(80, 130, 0, PRICE, PRICE);
                    s.polls(130, 131, 0, 0, 0);
                }),
                story("a limit that follows the money down", LIMIT_FOLLOWS_MONEY, HELD, s -> strand(s, 50, 60)),
                story("a limit below the money held", LIMIT_FOLLOWS_MONEY, VIOLATED, s -> {
                    strand(s, 50, 50);
                    s.polls(50, 51, 0, 0, PRICE);
                }),
                story("a grant beside late write-offs", LIMIT_FOLLOWS_MONEY, HELD, s -> grantAfterWriteOffs(s, 0)),
                story("a grant of written-off money", LIMIT_FOLLOWS_MONEY, VIOLATED, s -> grantAfterWriteOffs(s, 1)),
                story("a limit that rises", LIMIT_FOLLOWS_MONEY, VIOLATED, s -> {
                    strand(s, 50, 50);
                    s.polls(50, 51, 0, 2 * PRICE, 2 * PRICE);
                }));
    }

    private static void grantAfterWriteOffs(Story story, long excess) {
        story.polledWriteOffs = BUDGET - PRICE + excess;
        story.polls(1, 2, BUDGET, BUDGET, 0);
        story.polls(2, 3, BUDGET, BUDGET, PRICE);
        strand(story, 50, 60);
    }

    private static void times(int count, DoubleConsumer atSecond) {
        IntStream.rangeClosed(1, count).forEach(atSecond::accept);
    }

    private static void timelyWin(Story story, long cost, long loggedCost, long charged) {
        Bid bid = story.wonBid(1);
        story.notice(WIN, bid, cost, 2, 204);
        story.log(bid, loggedCost, charged);
    }

    /** The exchange bills half the bid, and the win's first line has all of it. */
    private static void corrected(Story story, String flag, long... corrections) {
        Bid bid = story.wonBid(1);
        story.notice(WIN, bid, PRICE / 2, 2, 204);
        story.log(bid, PRICE, PRICE, flag);
        for (long correction : corrections) {
            story.log(bid, correction, correction, "correction");
        }
    }

    private static void zeroThenPrice(Story story, long charged) {
        Bid bid = story.wonBid(1);
        story.notice(WIN, bid, PRICE, 2, 204);
        story.log(bid, 0, 0);
        story.log(bid, PRICE, charged, "correction");
    }

    private static void lateWin(Story story, int status, long charged) {
        Bid bid = story.wonBid(1);
        story.notice(WIN, bid, PRICE, 99, status);
        story.log(bid, PRICE, charged);
    }

    private static Bid deferredWin(Story story) {
        Bid bid = story.wonBid(1);
        story.notice(WIN, bid, PRICE, 2, 503);
        return bid;
    }

    private static void cutThenBid(Story story, double acknowledgedAfter, double bidAfter) {
        times(4, story::win);
        story.setBudget(PRICE, 5, 5 + acknowledgedAfter);
        story.win(5 + bidAfter);
    }

    /** A bidder dies at 5 s, so its money is due at 105 s. */
    private static void strand(Story story, int heldUntil, int watchedUntil) {
        story.bid(4);
        story.fault(KILL, Scope.BIDDER, 5, NEVER);
        story.setBudget(0, 5, 5.3);
        story.polls(6, heldUntil, 0, PRICE, PRICE);
        story.polls(heldUntil, watchedUntil, 0, 0, 0);
    }

    private DynamicTest targeting(String list) {
        return story(list, BIDS_MATCH, VIOLATED, s -> {
            s.campaignFields = "\"targeting\": {" + list + "},";
            s.bid(1);
        });
    }

    private DynamicTest flight(String start, String end, Verdict expected) {
        return story("a flight from " + start + " to " + end, BIDS_MATCH, expected, s -> {
            s.campaignFields = "\"start_time\": \"%s\", \"end_time\": \"%s\",".formatted(start, end);
            s.bid(5);
        });
    }

    private DynamicTest doctored(String name, Bid bid) {
        return story(name, BIDS_MATCH, VIOLATED, s -> s.answer(1, 0, 0.01, ORDINARY, bid));
    }

    private DynamicTest story(String name, Rule rule, Verdict expected, Consumer<Story> plot) {
        return DynamicTest.dynamicTest(name, () -> {
            Story story = new Story(Files.createTempDirectory(folder, "record"), 0);
            plot.accept(story);
            Report whole = story.audit();
            Path summary = story.folder.resolve("summary.gz");
            Story.AUDIT.summarise(List.of(story.folder), Detail.COMPACT).write(summary);
            Report summarised = Story.AUDIT.judge(List.of(summary), story);

            assertThat(summarised.finding(rule).verdict())
                    .as("%s%n%s", name, summarised)
                    .isEqualTo(expected);
            assertThat(whole.violated()).as("%s%n%s", name, whole).isEqualTo(expected == VIOLATED);
            assertThat(List.of(whole.passed(), summarised.passed()))
                    .containsOnly(expected != VIOLATED && expected != UNDECIDED);
            assertThat(summarised.violated()).as("%s%n%s", name, summarised).isEqualTo(expected == VIOLATED);
            // Only the whole record lists a timely win, and so can blame its write-off rather than its charge.
            Rule blamed = name.startsWith("a timely win") ? WRITE_OFFS_JUSTIFIED : rule;
            assertThat(whole.finding(blamed).verdict())
                    .as("%s%n%s", name, whole)
                    .isEqualTo(expected);
        });
    }
}
