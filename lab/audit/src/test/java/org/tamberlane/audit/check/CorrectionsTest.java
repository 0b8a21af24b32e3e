package org.tamberlane.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.audit.admin.CampaignDay;
import org.tamberlane.audit.admin.WinLine;
import org.tamberlane.audit.summary.Tally;

class CorrectionsTest {
    @ParameterizedTest
    @CsvSource({
        "2027-01-05, 0, after_final_day, true, 5",
        "2027-01-05, 0, after_final_day, false, 0",
        "2027-01-05, 5, after_final_day, true, 5",
        "2027-01-05, 0, late, true, 0",
        "2027-01-03, 0, after_final_day, true, 0"
    })
    void anotherDayCorrectsAWinOnlyAfterItsOwnIsFinal(
            String day, long charged, String flag, boolean spooled, long foldedCost) {
        List<WinLine> wins = new ArrayList<>();
        var corrections = new Corrections(wins::add, _ -> spooled, new Tally());

        corrections.read(line("2027-01-04", 0, 0));
        corrections.read(line(day, 5, charged, "correction", flag));
        corrections.finish();

        assertThat(wins).extracting(WinLine::cost).containsExactly(foldedCost);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "4, 2"})
    void aLaterLineChargesNoMoreOfALatePriceThanWasWrittenOff(long charged, long foldedCharge) {
        List<WinLine> wins = new ArrayList<>();
        var corrections = new Corrections(wins::add, _ -> true, new Tally());

        corrections.read(line("2027-01-04", 2, 2, "unpriced"));
        corrections.read(line("2027-01-05", 3, 0, "correction", "after_final_day"));
        corrections.read(line("2027-01-06", 0, charged, "correction", "after_final_day"));
        corrections.finish();

        assertThat(wins).extracting(WinLine::charged).containsExactly(foldedCharge);
    }

    @Test
    void aWinThatARestoreWroteOffIsFoldedWithItsSettlement() {
        List<WinLine> wins = new ArrayList<>();
        var corrections = new Corrections(wins::add, _ -> false, new Tally());

        corrections.read(line("2027-01-04", 5, 0, "restore"));
        corrections.read(line("2027-01-04", 0, 5, "correction", "restore"));
        corrections.finish();

        assertThat(wins).extracting(WinLine::charged).containsExactly(5L);
    }

    @ParameterizedTest
    @CsvSource({
        "b, EUR, 2027-01-04, 0",
        "other, EUR, 2027-01-04, 1",
        "b, USD, 2027-01-04, 1",
        "b, JPY, 2027-01-04, 1",
        "b, EUR, 2027-01-03, 1"
    })
    void aBillChangesOnlyForAWinOfItsCurrencyAndDay(String bid, String currency, String day, long offenceCount) {
        var offences = new Tally();
        var corrections = new Corrections(_ -> {}, _ -> false, offences);

        corrections.read(new WinLine(bid, "r", new CampaignDay("c", day), "", 5, 5, 0, List.of(), currency, false, 0));
        corrections.read(new WinLine(
                "b", "r", new CampaignDay("c", "2027-01-04"), "", 0, 0, 0, List.of("correction"), "EUR", true, 0));

        assertThat(offences.count).isEqualTo(offenceCount);
    }

    private static WinLine line(String day, long cost, long charged, String... flags) {
        return new WinLine("b", "r", new CampaignDay("c", day), "", cost, charged, cost - charged, List.of(flags));
    }
}
