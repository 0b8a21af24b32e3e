package org.tamberlane.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tamberlane.audit.admin.EventLine;
import org.tamberlane.audit.check.Finding.Verdict;
import org.tamberlane.exchange.record.Event;
import org.tamberlane.exchange.record.Visit;

class EventCheckTest {
    private static final EventLine CLICK = new EventLine(true, "b", "sale", "c", 0);
    private static final EventLine CONVERSION = new EventLine(false, "b", "sale", "c", 5);

    @Test
    void aDroppedClickAndAnUnansweredConversionMayBeListedOrNot() throws IOException {
        assertThat(verdict(204, CONVERSION)).isEqualTo(Verdict.HELD);
        assertThat(verdict(204, CLICK, CONVERSION, new EventLine(true, "another run's", "sale", "c", 0)))
                .isEqualTo(Verdict.HELD);
        assertThat(verdict(503, CONVERSION)).isEqualTo(Verdict.NOT_EXERCISED);
        assertThat(verdict(Event.BROKEN)).isEqualTo(Verdict.NOT_EXERCISED);
    }

    @Test
    void aLostDoubledChangedUnsentOrRefusedEventIsFound() throws IOException {
        assertThat(List.of(
                        verdict(204, CLICK),
                        verdict(204, CONVERSION, CONVERSION),
                        verdict(204, CONVERSION, CLICK, CLICK),
                        verdict(503, new EventLine(false, "b", "sale", "c", 6)),
                        verdict(503, new EventLine(false, "b", "sale", "other", 5)),
                        verdict(Event.NOT_SENT, CONVERSION),
                        verdict(403)))
                .containsOnly(Verdict.VIOLATED);
    }

    private static Verdict verdict(int conversionStatus, EventLine... listed) throws IOException {
        List<Visit> visits = List.of(
                new Visit("b", "sale", "c", "", 0, 302), new Visit("b", "sale", "c", "order", 5, conversionStatus));
        return EventCheck.finding(visits, List.of(listed)::forEach).verdict();
    }
}
