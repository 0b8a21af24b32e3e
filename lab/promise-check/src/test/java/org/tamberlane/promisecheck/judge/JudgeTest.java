package org.tamberlane.promisecheck.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.promisecheck.history.History.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tamberlane.promisecheck.history.History;
import org.tamberlane.promisecheck.history.History.Bid;
import org.tamberlane.promisecheck.history.History.Campaign;
import org.tamberlane.promisecheck.history.History.Cut;
import org.tamberlane.promisecheck.history.History.Isolation;
import org.tamberlane.promisecheck.history.History.Kind;
import org.tamberlane.promisecheck.history.History.Notice;
import org.tamberlane.promisecheck.history.History.Request;
import org.tamberlane.promisecheck.history.History.Spend;
import org.tamberlane.promisecheck.history.History.WinLine;

/** Doctors a sound history in one way at a time, and expects just the matching checks to fail. */
class JudgeTest {
    private static final long COST = 100;
    private static final long TMAX = 80_000;
    private final History history = History.empty();
    private final List<WinLine> log = new ArrayList<>();

    @BeforeEach
    void soundHistory() {
        history.campaigns().put("tight", new Campaign("tight", COST, 2 * COST, true));
        history.campaigns().put("roomy", new Campaign("roomy", COST, 1_000_000, false));
        history.campaigns().put("cut", new Campaign("cut", COST, 1_000_000, false));
        history.winLogByReplica().put("a", log);
        for (int i = 0; i < 200; i++) {
            bid("lost-" + i, "roomy", 0);
        }
        win("t1", "tight", 0, COST);
        bid("spooled", "roomy", 0);
        notice("spooled", Kind.WIN, 0, 503);
        line("spooled", "roomy", COST);
        history.cuts().add(new Cut("cut", "a fault", 0, 10 * SECOND, 11 * SECOND, false));
        bid("c1", "cut", 11 * SECOND);
        read("cut", 61, 0, 0);
        history.isolations().add(new Isolation("east", 70 * SECOND, 71 * SECOND, 80 * SECOND, 81 * SECOND));
        bid("i1", "roomy", 72 * SECOND);
    }

    @Test
    void aSoundHistoryExercisesAndPassesEveryCheck() {
        assertThat(verdicts()).allMatch(Verdict::held);
    }

    @Test
    void anEmptyHistoryDoesNotPass() {
        assertThat(Judge.judge(History.empty())).filteredOn(Verdict::held).hasSize(1);
    }

    @Test
    void aMishap() {
        history.mishaps().add("a node never came back");
        assertViolated("The run completed");
    }

    @Test
    void aRepeatedBidId() {
        bid("lost-0", "roomy", SECOND);
        assertViolated("unique id");
    }

    @Test
    void aLateBid() {
        answered("late", "roomy", 0, TMAX + 1, TMAX + 2);
        assertViolated("No bid is late");
    }

    @Test
    void theCheckersOwnPauseIsNotLatenessUnlessItHidesTooMuch() {
        answered("paused", "roomy", 0, 1000, SECOND);
        assertViolated();
        answered("paused-2", "roomy", 0, 1000, SECOND);
        answered("paused-3", "roomy", 0, 1000, SECOND);
        assertViolated("No bid is late");
    }

    @Test
    void anOpenBidBeyondTheBudget() {
        bid("t2", "tight", SECOND);
        bid("t3", "tight", 12 * SECOND);
        assertViolated();
        bid("t4", "tight", 13 * SECOND);
        assertViolated("Wins plus open bids");
    }

    @Test
    void chargesBeyondTheBudget() {
        for (String id : List.of("t2", "t3")) {
            bid(id, "tight", id.equals("t2") ? 0 : 11 * SECOND);
            notice(id, Kind.WIN, 30 * SECOND, 204);
            line(id, "tight", COST);
        }
        assertViolated("Charges stay");
    }

    @Test
    void aWrongLimit() {
        history.spendReads().add(new Spend("cut", 0, 0, 0, 0, COST, 0, 0));
        assertViolated("The limit");
    }

    @Test
    void aTimelyWinWrittenOff() {
        win("t2", "tight", 0, 0);
        assertViolated("write-off");
    }

    @Test
    void aLateWinWrittenOffDespiteFreeMoney() {
        notice("lost-0", Kind.WIN, 30 * SECOND, 204);
        line("lost-0", "roomy", 0);
        assertViolated("write-off");
    }

    @Test
    void aLostWin() {
        log.removeFirst();
        assertViolated("An acknowledged win");
    }

    @Test
    void aDoubledWin() {
        line("t1", "tight", COST);
        assertViolated("An acknowledged win", "Each logged win");
    }

    @Test
    void aLostSpooledWin() {
        log.removeLast();
        assertViolated("only 503");
    }

    @Test
    void aForgedNoticeTaken() {
        notice("lost-0", Kind.FORGED, 0, 204);
        assertViolated("right answer");
        line("lost-0", "roomy", COST);
        assertViolated("write-off", "right answer", "Each logged win");
    }

    @Test
    void aWinRefusedBeforeTheHorizon() {
        notice("lost-0", Kind.WIN, 90 * SECOND, 410);
        assertViolated("right answer");
    }

    @Test
    void replicasThatDiffer() {
        history.winLogByReplica().put("b", log.subList(0, 1));
        assertViolated("Every replica");
    }

    @Test
    void aStaleRead() {
        read("tight", 1, 0, 0);
        assertViolated("A read sees");
    }

    @Test
    void moneyHeldTooLong() {
        read("cut", 61, COST, 0);
        assertViolated("released in time");
    }

    @Test
    void moneyNeverSpent() {
        history.campaigns().put("tight", new Campaign("tight", COST, 10 * COST, true));
        assertViolated("whole budget");
    }

    @Test
    void aBidAfterACut() {
        bid("c2", "cut", 12 * SECOND + 1);
        assertViolated("A cut takes hold");
    }

    @Test
    void aBidFromACutOffRegion() {
        bid("i2", "roomy", 73 * SECOND + 1);
        assertViolated("cut-off region");
    }

    private void assertViolated(String... names) {
        List<String> violated =
                verdicts().stream().filter(Verdict::violated).map(Verdict::name).toList();
        assertThat(violated).hasSameSizeAs(names);
        for (int i = 0; i < names.length; i++) {
            assertThat(violated.get(i)).contains(names[i]);
        }
    }

    private List<Verdict> verdicts() {
        for (String campaign : history.campaigns().keySet()) {
            List<WinLine> lines = log.stream()
                    .filter(line -> line.campaign().equals(campaign))
                    .toList();
            long charged = lines.stream().mapToLong(WinLine::charged).sum();
            long writtenOff = lines.size() * COST - charged;
            history.finalSpend().put(campaign, new Spend(campaign, 0, 0, 0, charged, 0, writtenOff, lines.size()));
        }
        return Judge.judge(history);
    }

    private void bid(String id, String campaign, long time) {
        answered(id, campaign, time, time, time + 1000);
    }

    private void answered(String id, String campaign, long sent, long lastSilent, long read) {
        var bid = new Bid(id, campaign, COST);
        history.requests().add(new Request(id, campaign, "east", false, TMAX, sent, sent, lastSilent, read, 200, bid));
    }

    private void notice(String id, Kind kind, long time, int status) {
        history.notices().add(new Notice(id, kind, COST, "west", time + 2000, time + 3000, status));
    }

    private void line(String id, String campaign, long charged) {
        log.add(new WinLine(id, id, campaign, COST, charged, COST - charged));
    }

    private void win(String id, String campaign, long time, long charged) {
        bid(id, campaign, time);
        notice(id, Kind.WIN, time, 204);
        line(id, campaign, charged);
    }

    private void read(String campaign, long second, long held, long wins) {
        history.spendReads().add(new Spend(campaign, second * SECOND, 0, held, 0, held, 0, wins));
    }
}
