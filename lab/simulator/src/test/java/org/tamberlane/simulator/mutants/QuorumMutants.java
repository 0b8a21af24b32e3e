package org.tamberlane.simulator.mutants;

import java.util.List;
import org.tamberlane.simulator.mutants.Mutant.Edit;
import org.tamberlane.simulator.scenario.Fault;
import org.tamberlane.simulator.scenario.Scenario;

/** The rules of permits from a majority, of embargoes on edits, and of reaching the leader through any replica. */
final class QuorumMutants {
    private static final String BOARD = "escrow/quorum/EmbargoBoard";
    private static final String EDIT = "escrow/quorum/PendingEdit";
    private static final String POLL = "escrow/quorum/PermitPoll";
    private static final String REGION_LEASE = "escrow/broker/RegionLease";

    private QuorumMutants() {}

    static List<Mutant> all() {
        return List.of(
                new Mutant(
                                "a permit needs a majority's votes",
                                new Edit("escrow/quorum/Majorities", "<= members.size() / 2", "== 0"))
                        .under(Fault.CUT_REGION, Fault.CUT_LINKS),
                new Mutant(
                                "a vote names the embargoed campaigns",
                                new Edit(BOARD, "embargoed.add(embargo.campaign());", ""))
                        .under(Fault.SLOW_DISK),
                new Mutant(
                                "an embargo on an unknown campaign covers all newer ones",
                                new Edit(BOARD, "embargo.andNewer() ?", "false ?"))
                        .under(Fault.SLOW_DISK),
                new Mutant(
                                "an edit is embargoed before it queues",
                                new Edit(EDIT, "scope.isEmbargoedOnArrival() ? newEmbargo(nowNanos) : null", "null"),
                                new Edit(
                                        EDIT,
                                        "if (recalls && embargo != null)",
                                        "embargo = newEmbargo(nowNanos); if (recalls)"))
                        .under(Fault.SLOW_DISK),
                new Mutant(
                                "an edit is refused without a majority",
                                new Edit(EDIT, "embargo != null && endpoint.mustRefuse(embargo, nowNanos)", "false"),
                                new Edit(EDIT, "embargo == null || embargo.isNoted()", "true"))
                        .under(Fault.CUT_REGION, Fault.CUT_LINKS),
                new Mutant(
                                "an embargo that names no campaign keeps permits from growing",
                                new Edit(BOARD, "Math.max(0, PERMIT_NANOS - ageNanos)", "PERMIT_NANOS"))
                        .under(Fault.SLOW_DISK, Fault.STOP_SWITCH),
                new Mutant(
                                "an embargo stays until the broker has its edit",
                                new Edit(BOARD, "&& query.applied().reaches(settledAt)", ""))
                        .under(Fault.TURN_AWAY_RENEWALS),
                new Mutant(
                                "a restarted replica vouches only for what it can know",
                                new Edit(BOARD, "Math.min(nowNanos - startNanos, MEMORY_NANOS)", "MEMORY_NANOS"))
                        .under(Fault.TURN_AWAY_RENEWALS, Fault.RESTART_LEDGER),
                new Mutant(
                                "votes extend a permit only so far past the log's reply",
                                new Edit(REGION_LEASE, "untilNanos - permitUntilNanos() < 0", "true"),
                                new Edit(POLL, "ballot.covers(loggedNanos) &&", ""))
                        .under(Fault.TURN_AWAY_RENEWALS),
                new Mutant(
                                "votes outlast an election",
                                new Edit(
                                        REGION_LEASE,
                                        "poll.untilNanos(permitAskedNanos())",
                                        "permitAskedNanos() + PERMIT_NANOS"))
                        .in(Scenario.GAPS),
                new Mutant(
                                "a follower passes messages on to the leader",
                                new Edit(
                                        "escrow/quorum/ReplicaEndpoint",
                                        "links.send(leader, new Forward(shard, broker, message));",
                                        ""))
                        .in(Scenario.GAPS));
    }
}
