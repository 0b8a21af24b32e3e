package org.tamberlane.audit.check;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.summary.Tally;

/** Folds the win log's corrections into their wins. It holds back only the wins that a later line may correct. */
final class Corrections {
    private final Map<String, WinLine> correctableByBidId = new LinkedHashMap<>();

    /** No flag shows that a win awaits its multiplier, so the bill of any of these may change. */
    private final Map<String, WinLine> foreignByBidId = new LinkedHashMap<>();

    private final Consumer<WinLine> wins;
    private final Predicate<String> mayHaveBeenSpooled;
    private final Tally offences;

    /** @param mayHaveBeenSpooled by bid id, whether the exchange got a 503 for its win */
    Corrections(Consumer<WinLine> wins, Predicate<String> mayHaveBeenSpooled, Tally offences) {
        this.wins = wins;
        this.mayHaveBeenSpooled = mayHaveBeenSpooled;
        this.offences = offences;
    }

    void read(WinLine line) {
        if (!line.has("correction") && !line.currency().equals("USD")) {
            foreignByBidId.put(line.bidId(), line);
        }
        if (line.has("correction")) {
            correct(line);
        } else if (!(mayBeRepriced(line) || ((line.has("late") || line.has("restore")) && line.writtenOff() > 0))
                || correctableByBidId.putIfAbsent(line.bidId(), line) != null) {
            wins.accept(line);
        }
    }

    void finish() {
        correctableByBidId.values().forEach(wins);
    }

    /** Only a missing or doubted price or a zero may be replaced, and by another doubted one only if that is lower. Any other correction charges what was written off. */
    private void correct(WinLine correction) {
        WinLine foreign = foreignByBidId.get(correction.bidId());
        if (correction.changesOnlyBill()
                && foreign != null
                && foreign.currency().equals(correction.currency())
                && fitsDay(foreign, correction)) {
            return;
        }
        WinLine win = correctableByBidId.get(correction.bidId());
        boolean allowed = win != null
                && fitsDay(win, correction)
                && (correction.cost() == 0
                        ? correction.charged() > 0 && (win.media() == 0 || paysLatePrice(win, correction))
                        : correction.has("unpriced")
                                ? win.has("unpriced") && correction.cost() < 0
                                : mayBeRepriced(win));
        if (win == null || !allowed) {
            offences.add(() -> correction + " has nothing to correct");
            return;
        }
        correctableByBidId.put(
                win.bidId(),
                new WinLine(
                        win.bidId(),
                        win.requestId(),
                        win.campaignDay(),
                        win.noticeTime(),
                        win.cost() + correction.cost(),
                        win.charged() + correction.charged(),
                        win.writtenOff() + correction.writtenOff(),
                        correction.flags(),
                        "USD",
                        false,
                        win.fees() + correction.fees()));
    }

    /** What a price added after the day was final may have had to wait for a line with room. */
    private static boolean paysLatePrice(WinLine win, WinLine correction) {
        return win.has("after_final_day") && correction.media() <= win.writtenOff();
    }

    private boolean fitsDay(WinLine win, WinLine correction) {
        return win.campaignDay().equals(correction.campaignDay()) || followsFinalDay(win, correction);
    }

    /** A later day shows the difference. */
    private boolean followsFinalDay(WinLine win, WinLine correction) {
        return correction.has("after_final_day")
                && mayHaveBeenSpooled.test(correction.bidId())
                && correction.campaignDay().campaign().equals(win.campaignDay().campaign())
                && correction.campaignDay().day().compareTo(win.campaignDay().day()) > 0;
    }

    private static boolean mayBeRepriced(WinLine win) {
        return win.has("unpriced") || win.cost() == 0;
    }
}
