package org.tamberlane.simulator.scenario;

import java.util.function.Function;

/** The kinds of run, each with its share of the seeds. */
public enum Scenario {
    // A new scenario goes just after this one, and takes its share from it, so that the others keep their seeds.
    FAULTS(539, FaultScript::new),
    HORIZON(1, HorizonScript::new),
    AWAY(2, AwayScript::new),
    MULTIPLIERS(1, setup -> new RatesScript(setup, true)),
    CLICKS(4, EventsScript::new),
    /** This and the next six are each another scenario, in which campaigns have fees. */
    FEES(30, setup -> new FaultScript(setup.chargingFees())),
    FEES_IN_LONG_WINDOWS(6, setup -> FaultScript.withMixedWindows(setup.chargingFees())),
    FEES_IN_GROUPS(8, setup -> new GroupScript(setup.chargingFees(), false)),
    FEES_BILLED_LATE(2, setup -> new GroupScript(setup.chargingFees(), true)),
    FEES_OF_FINAL_DAYS(2, setup -> new FinalDaysScript(setup.chargingFees())),
    FEES_RESTORED(4, setup -> new RestoreScript(setup.chargingFees(), 0)),
    FEES_MULTIPLIED(1, setup -> new RatesScript(setup.chargingFees(), true)),
    FINAL_DAYS(4, FinalDaysScript::new),
    SPOOLS(8, SpoolScript::new),
    CHANGED_LONG_WINDOWS(4, FaultScript::withChangesUnderLongBids),
    GROUPS(75, setup -> new GroupScript(setup, false)),
    LATE_BILLS(5, setup -> new GroupScript(setup, true)),
    PRICES(2, PricesScript::new),
    MODELS(2, ModelsScript::new),
    BILLING_WINDOWS(107, FaultScript::withMixedWindows),
    LONG_RESTORES(8, setup -> new RestoreScript(setup, 120)),
    RATES(4, setup -> new RatesScript(setup, false)),
    SLOW_COMMITS(4, SlowCommitsScript::new),
    SLOW_LINK(1, SlowLinkScript::new),
    ELECTION(1, ElectionScript::new),
    STARVED(1, OverloadScript::starved),
    OVERLOAD(1, OverloadScript::new),
    GAPS(75, GapScript::new),
    LATE_EDITS(5, LateEditsScript::new),
    RESTORES(36, setup -> new RestoreScript(setup, 0)),
    LOST_ARCHIVE(2, LostArchiveScript::new),
    MALFORMED(30, MalformedScript::new),
    WRONG_DATE(8, WrongDateScript::new),
    ODD_MIDNIGHT(4, OddMidnightScript::new),
    WINDOWS(8, FaultScript::withLongWindow),
    HUGE_TOTALS(2, HugeTotalsScript::new),
    MANY_DAYS(2, ManyDaysScript::new),
    SILENT_EXCHANGE(1, SilentExchangeScript::new);

    private final int perThousand;

    @SuppressWarnings("ImmutableEnumChecker") // A constructor has no state.
    private final Function<Script.Setup, Script> script;

    Scenario(int perThousand, Function<Script.Setup, Script> script) {
        this.perThousand = perThousand;
        this.script = script;
    }

    /** The kind that a seed runs, unless another is asked for. */
    static Scenario of(long seed) {
        int draw = new Dice(~seed).count(0, 999);
        for (Scenario scenario : values()) {
            draw -= scenario.perThousand;
            if (draw < 0) {
                return scenario;
            }
        }
        throw new IllegalStateException("the shares sum to less than a thousand");
    }

    Script script(Script.Setup setup) {
        return script.apply(setup);
    }
}
