package org.tamberlane.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tamberlane.knownissues.KnownIssues;
import org.tamberlane.simulator.gate.GateModel;
import org.tamberlane.simulator.mutants.Mutant;
import org.tamberlane.simulator.mutants.Mutant.Edit;

/** The start-up gate is safe over a range of seeds, and with any one rule removed it is unsafe within that range. */
@Tag("slow")
class GateModelTest {
    private static final long SEEDS = Long.getLong("tamberlane.gate-seeds", 50_000);

    private static final String GATE = "consensus/gate/Gate";
    private static final String POLL = "consensus/gate/Poll";
    private static final String MAJORITY = "members.size() / 2 + 1";

    static List<Mutant> mutants() {
        return List.of(
                without(
                        "no votes while polling",
                        GATE,
                        "return floor != null && electionTerm",
                        "return floor == null || electionTerm"),
                without("no appends while polling", GATE, "floor != null && leaderTerm", "leaderTerm"),
                without("votes only above the fence", GATE, "electionTerm > fenceTerm", "electionTerm >= fenceTerm"),
                without("votes only for a complete log", GATE, "(open || candidate.reaches(floor.last()))", "true"),
                without("opens only with a complete log", GATE, "&& own.reaches(floor.last())", ""),
                without("follows no leader below the fence", GATE, "&& leaderTerm >= fenceTerm", ""),
                without("the floor's term is a fence", GATE, "fence(found.term());", ""),
                without(
                        "an empty disk is no witness",
                        GATE,
                        "this.witness = disk.isWitness();",
                        "this.witness = true;"),
                without(
                        "it is one only once it has caught up",
                        GATE,
                        "!witness && open &&",
                        "!witness && floor != null &&"),
                without("a fence is saved", GATE, "disk.saveFenceTerm(term);", ""),
                without("a fence is testified to", GATE, "Math.max(raftTerm, fenceTerm)", "raftTerm"),
                new Mutant(
                        "a fence outlives a restart",
                        new Edit(GATE, "disk.saveFenceTerm(term);", ""),
                        new Edit(GATE, "Math.max(raftTerm, fenceTerm)", "raftTerm")),
                without("three of four must answer", POLL, MAJORITY, "members.size() / 2"),
                without("half of an even number is too few", POLL, MAJORITY, "(members.size() + 1) / 2"),
                without(
                        "one of two voters can't do with the other",
                        POLL,
                        MAJORITY,
                        "Math.min(members.size() - 1, " + MAJORITY + ")"),
                without(
                        "only all four may skip the rounds",
                        POLL,
                        "this::othersIn) && silentPeers().isEmpty()",
                        "Poll::majorityOf)"),
                without(
                        "a listed node may be a voter by now",
                        POLL,
                        "this::othersIn) && silentPeers().isEmpty()",
                        "this::othersIn)"),
                without(
                        "the longest log names the voters",
                        POLL,
                        "testimony.last().reaches(floor.last())",
                        "memberLists.isEmpty()"),
                without("a poll outwaits old votes", POLL, "nowNanos - startNanos >= WAIT_NANOS", "true"),
                without(
                        "votes lapse",
                        "consensus/gate/Candidacy",
                        "&& nowNanos - startNanos < VOTE_LIFETIME_NANOS",
                        ""),
                without("a silent leader is fenced off", POLL, "floor.term() + 1", "floor.term()"),
                without(
                        "a spared leader's log counts",
                        POLL,
                        "if (round == Round.SURVEY) {",
                        "if (round == Round.SURVEY) { floor = new Floor(floor.term(), Position.EMPTY);"),
                without(
                        "a fresh poll spares only a leader that answers it",
                        POLL,
                        "floor = Floor.NONE; answeringLeaderTerm = -1;",
                        "floor = Floor.NONE;"),
                without("fences are confirmed", POLL, "case FENCE -> Round.CONFIRM;", "case FENCE -> Round.DONE;"));
    }

    private static Mutant without(String rule, String source, String code, String replacement) {
        return new Mutant(rule, new Edit(source, code, replacement));
    }

    @Test
    void noCommittedEntryIsLostAndEveryRunRecovers() {
        assertThat(new GateModel().apply(SEEDS)).isEmpty();
    }

    @Test
    void aLeaderIsElectedThoughOnlyANodeThatJoinsOrLeavesHasALostDisksLastEntry() {
        var model = new GateModel();
        assertThat(model.apply(1_000)).isEmpty();

        KnownIssues.expectToFail(() -> assertThat(model.knownStalls()).isZero());
    }

    @ParameterizedTest
    @MethodSource("mutants")
    @SuppressWarnings("unchecked")
    void raftIsUnsafeWithout(Mutant mutant, @TempDir Path folder) throws Exception {
        try (URLClassLoader loader = mutant.load(folder)) {
            var search = (LongFunction<Optional<String>>)
                    loader.loadClass(GateModel.class.getName()).getConstructor().newInstance();

            Optional<String> violation = search.apply(SEEDS);

            assertThat(violation).as("without '%s'", mutant).isPresent();
            System.out.println("Without '" + mutant + "', " + violation.orElseThrow());
        }
    }
}
