package org.tamberlane.promisecheck.drive;

import static org.tamberlane.promisecheck.history.Scenario.CLIENTS;
import static org.tamberlane.promisecheck.history.Scenario.CRASHES;
import static org.tamberlane.promisecheck.history.Scenario.DAYS;
import static org.tamberlane.promisecheck.history.Scenario.LINKS;
import static org.tamberlane.promisecheck.history.Scenario.SILENCE;
import static org.tamberlane.promisecheck.history.Scenario.SPOOLS;

import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.promisecheck.history.Scenario;

/** Every fault, with the scenario that causes it. */
enum Fault {
    KILL_BIDDER(CRASHES),
    KILL_BROKER(CRASHES),
    KILL_LEADER(CRASHES),
    KILL_EVERYTHING(CRASHES),
    FREEZE_BIDDER(CRASHES),
    FREEZE_BROKER(CRASHES),
    FREEZE_LEADER(CRASHES),
    FREEZE_EVERYTHING(CRASHES),
    STUTTER_BIDDERS(CRASHES),
    PARTITION_LEADER(CRASHES),
    PARTITION_PAST_WINDOW(CRASHES),
    EMPTY_DISK(CRASHES),
    ROLL_BACK_DISK(CRASHES),
    STUTTER_LEADER(CRASHES),
    FREEZE_IN_ELECTION(CRASHES),
    PARTITION_LEADER_BRIEFLY(CRASHES),
    BIDDERS_FROM_BROKERS(LINKS),
    BIDDERS_DEAF(LINKS),
    BIDDERS_MUTE(LINKS),
    BROKERS_FROM_LEDGER(LINKS),
    BROKERS_DEAF(LINKS),
    BROKERS_MUTE(LINKS),
    LEADER_FROM_BROKERS(LINKS),
    LEADER_FROM_FOLLOWERS(LINKS),
    LEADER_DEAF(LINKS),
    LEADER_MUTE(LINKS),
    REGIONS_APART(LINKS),
    EDIT_AT_STARTING_NODE(LINKS),
    COMPETING_EDITS(LINKS),
    COMPETING_EDITS_IN_ELECTION(LINKS),
    EDIT_STORM(LINKS),
    PAUSE_OF_UNKNOWN_CAMPAIGN(LINKS),
    REPEATED_KEYED_EDIT(LINKS),
    BRIEFLY_LONG_WINDOW(LINKS),
    OTHER_WIN_WINDOW(SPOOLS),
    BACKLOG(SPOOLS),
    PARTITION_PAST_HORIZON(SPOOLS),
    WIN_FLOOD(SPOOLS),
    MIDNIGHT(DAYS),
    CLOCKS_AHEAD_BRIEFLY(DAYS),
    CLOCKS_A_YEAR_AHEAD(DAYS),
    CLOCKS_A_DAY_AHEAD(DAYS),
    CLOCKS_BEHIND(DAYS),
    SENDERS_LEAVE(CLIENTS),
    SENDERS_LEAVE_TLS(CLIENTS),
    STALLED_UPLOADS(CLIENTS),
    STOP_WITH_WINS_UNREAD(CLIENTS),
    FULL_DISK(CLIENTS),
    SLOW_DISK(CLIENTS),
    COMMANDS_AT_FROZEN_LEADER(CLIENTS),
    NOTICES_STOP(SILENCE);

    private final Scenario scenario;

    Fault(Scenario scenario) {
        this.scenario = scenario;
    }

    static List<Fault> of(Scenario scenario) {
        if (scenario == Scenario.CONVERSIONS) {
            return List.of(
                    KILL_BIDDER,
                    KILL_BROKER,
                    KILL_LEADER,
                    KILL_EVERYTHING,
                    FREEZE_LEADER,
                    PARTITION_LEADER,
                    EMPTY_DISK);
        }
        return Stream.of(values()).filter(fault -> fault.scenario == scenario).toList();
    }
}
