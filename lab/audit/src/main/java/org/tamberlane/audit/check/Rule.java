package org.tamberlane.audit.check;

/** The five promises, and the rules that settle how they are read. */
public enum Rule {
    NO_LATE_BID("1. Never a late bid"),
    WITHIN_BUDGET("2. Never over budget"),
    WINS_CHARGED_ONCE("3. Each win charged once"),
    MONEY_RETURNS("4. Stranded money returns"),
    CUTS_TAKE_HOLD("5. Cuts take hold in 2 s"),
    BIDS_MATCH("Bids fit their campaigns"),
    CAPS_HOLD("Frequency caps hold"),
    EVENTS_COUNT_ONCE("Conversions count once"),
    WRITE_OFFS_JUSTIFIED("Write-offs have a reason"),
    LATE_NOTICES_SAVED("Late notices are saved"),
    DEFERRED_NOTICES_SAVED("503'd notices are saved"),
    LIMIT_FOLLOWS_MONEY("Limits follow the money"),
    NO_GAP("No gap in the bidding"),
    NO_FALL("No fall in the bidding");

    public final String title;

    Rule(String title) {
        this.title = title;
    }
}
