package org.tamberlane.books.state;

/**
 * Whether a campaign's slow wins are a habit or an exception. A {@link WinBurst} is an exception only if its wins were
 * prompt until then. Otherwise it may be one batch of many, and its bids may get more wins. Times are ledger times.
 */
public final class SlowHabit {
    /** With more prompt wins than this for each slow one, the slow ones are strays. */
    public static final int PROMPT_WINS_PER_SLOW = 10;

    /** For so long after a burst, another one shows a habit. */
    private static final long MEMORY_MILLIS = 600_000;

    /** One fault may release several bursts, as from several spools. Their newest bids are about equally old. */
    private static final long SAME_HOLD_MILLIS = 10_000;

    private final WinBurst burst = new WinBurst();

    private long promptWins;
    private long firstPromptMillis;
    private long slowWins;
    private long excusedWins;

    // Of the latest burst.
    private boolean wasPrompt;
    private long promptWinsBefore;
    private long promptWinsAmong;

    private long rememberedUntilMillis;

    /** While a burst is remembered, a later one is excused if it has no newer bid than this. */
    private long heldUntilStampMillis;

    /** The slow wins, without those of bursts that were excused. */
    long wins() {
        return slowWins - excusedWins;
    }

    boolean isPrompt(long nowMillis) {
        // The first batch may bring wins that are prompt by chance.
        return promptWins > PROMPT_WINS_PER_SLOW * wins()
                && nowMillis - firstPromptMillis > WinTimes.SLOW_MILLIS
                && (nowMillis >= rememberedUntilMillis || heldUntilStampMillis > 0);
    }

    void notePromptWin(long nowMillis) {
        firstPromptMillis = promptWins++ == 0 ? nowMillis : firstPromptMillis;
    }

    void noteSlowWin(long stampMillis, long nowMillis) {
        if (burst.note(stampMillis, nowMillis)) {
            wasPrompt = isPrompt(nowMillis);
            promptWinsBefore = promptWins;
        }
        promptWinsAmong = promptWins - promptWinsBefore;
        slowWins++;
    }

    /** Says once that a burst is over and was an exception, so that its bids have had all their wins. */
    boolean takeExcusedBurst(long nowMillis) {
        long wins = burst.takeIfOver(nowMillis);
        if (wins == 0) {
            return false;
        }
        boolean isFirst = nowMillis >= rememberedUntilMillis;
        // A busy campaign's strays come close together too.
        boolean isStrays = promptWinsAmong > PROMPT_WINS_PER_SLOW * wins;
        boolean isExcused = wasPrompt && (isFirst || newestStampMillis() <= heldUntilStampMillis);
        excusedWins += isExcused ? wins : 0;
        if (!isStrays) {
            rememberedUntilMillis = nowMillis + MEMORY_MILLIS;
            if (!isExcused) {
                excusedWins = 0;
                heldUntilStampMillis = 0;
            } else if (isFirst) {
                heldUntilStampMillis = newestStampMillis() + SAME_HOLD_MILLIS;
            }
        }
        return isExcused;
    }

    /** Of the latest burst. */
    long newestStampMillis() {
        return burst.newestStampMillis();
    }
}
