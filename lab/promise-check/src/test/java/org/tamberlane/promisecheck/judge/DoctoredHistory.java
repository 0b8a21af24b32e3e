package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Attempt;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Condition;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Day;
import org.tamberlane.promisecheck.history.History.Episode;
import org.tamberlane.promisecheck.history.History.FloodWin;
import org.tamberlane.promisecheck.history.History.Isolation;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.PriceEdit;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;
import org.tamberlane.promisecheck.history.Scenario;

/** A sound history, which each test doctors in one way, expecting just the matching checks to fail. */
abstract class DoctoredHistory {
    static final long COST = 100;
    static final long TMAX = 80_000;
    static final long MIDNIGHT = 300 * SECOND;
    static final String TODAY = "2027-01-05";
    static final String TOMORROW = "2027-01-06";
    final History history;
    final List<WinLine> log = new ArrayList<>();

    DoctoredHistory() {
        this(Scenario.SPOOLS);
    }

    DoctoredHistory(Scenario scenario) {
        history = History.empty(scenario);
    }

    @BeforeEach
    void soundHistory() {
        history.campaigns().put("tight", new Campaign("tight", COST, 2 * COST, true, true));
        history.campaigns().put("roomy", new Campaign("roomy", COST, 1_000_000, true, false));
        history.campaigns().put("cut", new Campaign("cut", COST, 1_000_000, true, false));
        history.winLogByReplica().put("a", log);
        for (int i = 0; i < 200; i++) {
            bid("lost-" + i, "roomy", 0);
        }
        history.days().add(new Day(TODAY, 0, MIDNIGHT));
        history.days().add(new Day(TOMORROW, MIDNIGHT, 2 * MIDNIGHT));
        bid("next-day", "roomy", MIDNIGHT);
        win("t1", "tight", 0, COST);
        history.campaigns().put("zero", new Campaign("zero", COST, COST, true, false));
        zeroThenPrice("z1", 0, SECOND, COST);
        bid("repriced", "roomy", 0);
        history.notices().add(new Notice("repriced", Kind.WIN, COST, false, "west", 2000, 3000, 204));
        history.notices().add(new Notice("repriced", Kind.WIN, COST / 2, true, "west", 4000, 5000, 204));
        log.add(new WinLine("repriced", "repriced", "roomy", TODAY, COST / 2, COST / 2, 0, 1));
        history.isolations().add(new Isolation("north", 90 * SECOND, 90 * SECOND, 200 * SECOND, 200 * SECOND));
        bid("stranded", "roomy", 91 * SECOND);
        history.notices().add(new Notice("stranded", Kind.WIN, COST, true, "north", 92 * SECOND, 95 * SECOND, 503));
        line("stranded", "roomy", COST);
        history.campaigns().put("price", new Campaign("price", COST, 1_000_000, true, false));
        history.priceEdits()
                .add(new PriceEdit("price", "a fault", COST / 2, List.of(attempt("a", 10_000, 15_000, 200))));
        bidOf(new Bid("cheaper", "price", COST / 2, 5 * SECOND), 20 * SECOND);
        history.floodWins().add(new FloodWin("f1", COST, 29 * SECOND, 32 * SECOND, 503));
        history.campaigns().put("amid-flood", new Campaign("amid-flood", COST, 1_000_000, true, false));
        history.cuts().add(new Cut("amid-flood", "a flood", 0, false, List.of(attempt("a", 30_000, 30_100, 200))));
        bid("a1", "amid-flood", 31 * SECOND);
        line("f1", History.FLOODED, COST);
        bid("spooled", "roomy", 0);
        notice("spooled", Kind.WIN, 0, 503);
        line("spooled", "roomy", COST);
        history.cuts()
                .add(new Cut(
                        "cut",
                        "a fault",
                        0,
                        false,
                        List.of(attempt("alone", 9500, 9900, 503), attempt("a", 10_000, 11_000, 200))));
        history.episodes().add(new Episode(Condition.NO_MAJORITY, "alone", 0, 20 * SECOND));
        history.episodes().add(new Episode(Condition.OTHER_WINDOW, "east", 0, SECOND));
        history.episodes().add(new Episode(Condition.BACKLOG, "east", 62 * SECOND, 70 * SECOND));
        read("cut", 64, 0, 0);
        bid("c1", "cut", 11 * SECOND);
        read("cut", 61, 0, 0);
        history.isolations().add(new Isolation("east", 70 * SECOND, 71 * SECOND, 80 * SECOND, 81 * SECOND));
        bid("i1", "roomy", 72 * SECOND);
    }

    void assertViolated(String... names) {
        List<String> violated =
                verdicts().stream().filter(Verdict::violated).map(Verdict::name).toList();
        assertThat(violated).hasSameSizeAs(names);
        for (int i = 0; i < names.length; i++) {
            assertThat(violated.get(i)).contains(names[i]);
        }
    }

    List<Verdict> verdicts() {
        history.finalSpend().clear();
        for (String campaign : Stream.concat(history.campaigns().keySet().stream(), Stream.of(History.FLOODED))
                .toList()) {
            List<WinLine> lines = log.stream()
                    .filter(line -> line.campaign().equals(campaign))
                    .toList();
            long charged = lines.stream().mapToLong(WinLine::charged).sum();
            long writtenOff = lines.stream().mapToLong(WinLine::writtenOff).sum();
            history.finalSpend()
                    .add(new Spend(
                            campaign,
                            TODAY,
                            0,
                            0,
                            0,
                            charged,
                            0,
                            writtenOff,
                            lines.size(),
                            0,
                            lines.stream().mapToLong(WinLine::fees).sum()));
        }
        return Judge.judge(history);
    }

    static Attempt attempt(String node, long sentMillis, long answeredMillis, int status) {
        return new Attempt(node, sentMillis * 1000, answeredMillis * 1000, answeredMillis * 1000, status);
    }

    void bid(String id, String campaign, long time) {
        answered(id, campaign, time, time, time + 1000);
    }

    void bidOf(Bid bid, long time) {
        history.requests()
                .add(new Request(
                        bid.id(),
                        bid.campaign(),
                        "east",
                        "default",
                        false,
                        TMAX,
                        time,
                        time,
                        time,
                        time + 1000,
                        200,
                        bid));
    }

    void answered(String id, String campaign, long sent, long lastSilent, long read) {
        var bid = new Bid(id, campaign, COST, 5 * SECOND);
        history.requests()
                .add(new Request(id, campaign, "east", "default", false, TMAX, sent, sent, lastSilent, read, 200, bid));
    }

    void notice(String id, Kind kind, long time, int status) {
        history.notices().add(new Notice(id, kind, COST, true, "west", time + 2000, time + 3000, status));
    }

    void line(String id, String campaign, long charged) {
        log.add(new WinLine(id, id, campaign, TODAY, COST, charged, COST - charged, 0));
    }

    void win(String id, String campaign, long time, long charged) {
        bid(id, campaign, time);
        notice(id, Kind.WIN, time, 204);
        line(id, campaign, charged);
    }

    void zeroThenPrice(String id, long time, long priceAfter, long charged) {
        bid(id, "zero", time);
        history.notices().add(new Notice(id, Kind.ZERO, 0, true, "west", time + 1000, time + 1500, 204));
        notice(id, Kind.WIN, time + priceAfter, 204);
        line(id, "zero", charged);
    }

    void read(String campaign, long second, long held, long wins) {
        history.spendReads().add(new Spend(campaign, TODAY, second * SECOND, 0, held, 0, held, 0, wins, 0));
    }
}
