package org.tamberlane.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.TimeCommand.WallTime;

class ClockReportsTest {
    private static final WallTime A = new WallTime("a", 1_000, List.of("a", "b", "c"));
    private static final WallTime B = new WallTime("b", 1_000, List.of("a", "b", "c"));

    private final ClockReports reports = new ClockReports();

    @Test
    void aLaterTermLogsNothingThatCameBeforeIt() {
        reports.add(A, OptionalLong.of(1));
        reports.add(B, OptionalLong.empty());
        assertThat(reports.take(3)).isEmpty();

        reports.add(B, OptionalLong.of(3));
        reports.add(A, OptionalLong.of(1));
        assertThat(reports.take(3)).containsExactly(B);
    }

    @Test
    void aReportAwaitsItsTermsFirstEntryAndIsLoggedOnce() {
        reports.add(A, OptionalLong.of(3));

        assertThat(reports.take(1)).isEmpty();
        assertThat(reports.of(3)).containsExactly(A);
        assertThat(reports.take(3)).containsExactly(A);
        assertThat(reports.take(3)).isEmpty();
    }
}
