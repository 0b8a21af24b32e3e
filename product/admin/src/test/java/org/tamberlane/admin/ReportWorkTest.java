package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.knownissues.KnownIssues.expectToFailIf;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many rows of the win log a report reads. */
class ReportWorkTest extends ApiTest {
    private static final int WINS = 200;

    /** Expected to fail where the books keep no such sums. */
    @ParameterizedTest
    @CsvSource({
        "group_by=exchange, false",
        "group_by=creative, true",
        "group_by=hour, true",
        "time_zone=Asia/Kolkata, true"
    })
    void aReportOfOneLineReadsFewWins(String query, boolean lacksSums) {
        api.put(TestApi.campaign("sale")).expect(201);
        var wins = new TestWins(api);
        for (int win = 0; win < WINS; win++) {
            wins.add("sale", "one", 1_000);
        }

        assertThat(api.get("/v1/spend?" + query).expect(200).lines()).hasSize(1);

        long read = api.shardOf("sale").winsRead.get();
        expectToFailIf(lacksSums, () -> assertThat(read).isLessThan(WINS / 10));
    }
}
