package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFail;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.simulator.scenario.Scenario;
import org.tamberlane.simulator.scenario.Simulation;

/**
 * Every seed on record that has failed. A change to the messages that nodes send changes what a seed does, so each
 * fault also has a test of its own.
 */
@Tag("slow")
class FailedSeedsTest {
    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource({
        "25674227442225, the wall time was stale after an outage",
        "48680608410529, the wall time was stale after an outage",
        "197152845991659, a slow or stale clock set the time after a boot",
        "197152845991694, a slow or stale clock set the time after a boot",
        "197152845991759, a slow or stale clock set the time after a boot",
        "12060063981252, money stayed held after the window had grown",
        "229665677828598, a broker answered for a generation that it knew only as closed",
        "233379881002783, periods closed together on wins that were not claimed",
        "229142844796520, the check took the swings of recent bids for growth",
        "173263647454688, every copy of a bidder's claims was lost",
        "144806780758286, a bidder moved to a lease whose permit was running out",
        "830170470447, the check expected a final day to pay",
        "830170911672, the check expected a final day to pay",
        "830170292371, a price overtook its zero past the horizon",
        "830170890207, short claims kept money under every lease",
        "940170660168, claims went back to full length in a lull, and filled a starved log",
        "940170460501, short claims kept too much",
        "940170340645, a starved log stood idle while spools forwarded repeats",
        "55096601837696, claims that could pay for no win kept money for a later window",
        "55096601856366, claims that could pay for no win kept money for a later window",
        "149010226578426, the model made an edit that had been queued in a frozen node",
        "55096601847673, the model wrote such an edit though it had changed nothing",
        "55096601834056, a plan fell below zero and its entry could not be read",
        "222086104885678, reports from before a second outage ended a doubt of the date",
        "222086104900612, reports from before a second outage ended a doubt of the date",
        "222086104891481, leased money entered the next day past a group's waiting cut",
        "222086104903547, leased money entered the next day past a group's waiting first budget",
        "222086104904870, the model missed a doubt that ended and returned within an entry",
        "222086104896693, a loss of power brought back a deleted file whose sector had not been mended",
        "222086104902146, a bidder took a page that skipped a listing",
        "222086104894223, the model missed that an unreadable page's wins took the money of others",
        "47015733, a replica counted from reports that a second outage had made old",
        "189011047141520, a day that still shared money with the last could not open the next, and bids went on past its end"
    })
    void keepsThePromises(long seed, String fault) {
        assertThat(Simulation.run(Simulation.Plan.ANY, seed, _ -> {}).failure())
                .as("simulate --seed %d --runs 1, in which once %s", seed, fault)
                .isNull();
    }

    /** Expected to fail. See journal/seeds-of-0.4.0.md. */
    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource({"48003380, wall time is still", "48038742, wall time is still", "48042856, of what it can"})
    void aKnownIssueStillShows(long seed, String symptom) {
        var outcome = Simulation.run(Simulation.Plan.ANY, seed, _ -> {});
        assertThat(outcome.failure()).hasMessageContaining(symptom);
        expectToFail(() -> assertThat(outcome.failure()).isNull());
    }

    /** These seeds would now draw another scenario. */
    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource({
        "55096601852034, a plan fell below zero and its snapshot could not be read",
        "31001179, the check gave no time to make up for a slow clock that a majority had needed",
        "187642779753886, a bid left 3.8 s after a stop",
        "201044821797924, the check saw only the wins on a claimant's disks",
        "830170331864, short claims named no bids"
    })
    void aSeedOfFaultsNowPasses(long seed, String cause) {
        assertThat(Simulation.run(new Simulation.Plan(Scenario.FAULTS, List.of(), 0), seed, _ -> {})
                        .failure())
                .as(cause)
                .isNull();
    }

    /** The shortest claims of 37 bidders once took over a tenth of a log of 835 notices a second. */
    @ParameterizedTest
    @ValueSource(longs = {186327310378804L, 137006135145881L})
    void claimsLeaveAStarvedLogToTheWins(long seed) {
        var plan = new Simulation.Plan(Scenario.STARVED, List.of(), 0);
        assertThat(Simulation.run(plan, seed, _ -> {}).failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {30405131155489L, 103476542955190L})
    void winsThatAnElectionTimedOutAreNoOverload(long seed) {
        var plan = new Simulation.Plan(Scenario.ELECTION, List.of(), 0);
        assertThat(Simulation.run(plan, seed, _ -> {}).failure()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "FAULTS, 214175638931084",
        "FAULTS, 137575015552478",
        "FAULTS, 198957404891978",
        "BILLING_WINDOWS, 198957404939783"
    })
    void theLedgersTimeCatchesUpAfterBoots(Scenario scenario, long seed) {
        var plan = new Simulation.Plan(scenario, List.of(), 0);
        assertThat(Simulation.run(plan, seed, _ -> {}).failure()).isNull();
    }

    @Test
    void norIsItAheadByALoneSurvivorsCount() {
        var plan = new Simulation.Plan(Scenario.BILLING_WINDOWS, List.of(), 0);
        assertThat(Simulation.run(plan, 50217079128495L, _ -> {}).failure()).isNull();
    }

    @Test
    void aStarvedLedgerKeepsItsPermits() {
        var plan = new Simulation.Plan(Scenario.STARVED, List.of(), 0);
        assertThat(Simulation.run(plan, 9, _ -> {}).failure()).isNull();
    }

    @Test
    void restoresBesideAWrongClockRepeatNoBidId() {
        var plan = new Simulation.Plan(Scenario.RESTORES, List.of(), 0);
        assertThat(Simulation.run(plan, 544, _ -> {}).failure()).isNull();
    }

    /** Money that was reported late under a longer window was once held twice, and a dead lease waited for a later window. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                64387501316363L,
                64387501316550L,
                280077779462440L,
                280077779462479L,
                280077779462627L,
                280077779462799L,
                280077779462881L
            })
    void keepsThemUnderLongWindows(long seed) {
        var plan = new Simulation.Plan(Scenario.WINDOWS, List.of(), 0);
        assertThat(Simulation.run(plan, seed, _ -> {}).failure()).isNull();
    }

    @ParameterizedTest(name = "{0}: {1}")
    @CsvSource({
        "259858311438755, the check held a shard to a budget that another had removed",
        "134423554742918, the same at midnight",
        "134423554747388, the check held a group with no daily budget left to yesterday's",
        "7002744, a round that had not divided the day of a deferred win wrote it off",
        "220710154955508, a budget that was set after a restore left its members their money",
        "259858311439206, the check took a correction for a grant"
    })
    void aSeedOfGroupsNowPasses(long seed, String cause) {
        assertThat(Simulation.run(new Simulation.Plan(Scenario.GROUPS, List.of(), 0), seed, _ -> {})
                        .failure())
                .as(cause)
                .isNull();
    }
}
