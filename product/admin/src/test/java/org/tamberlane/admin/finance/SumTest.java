package org.tamberlane.admin.finance;

import static java.math.BigInteger.ZERO;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.http.Table;
import org.tamberlane.books.report.Events;

class SumTest {
    @Test
    void aCreditIsANumberInCsv() throws IOException {
        var csv = new ByteArrayOutputStream();
        var table = new Table(Table.Format.CSV, Sum.COLUMNS, csv);
        BigInteger credit = BigInteger.valueOf(-1_500_000);

        new Sum(ZERO, ZERO, ZERO, ZERO, credit, ZERO, ZERO, credit, ZERO, 0, 0, ZERO, ZERO, ZERO, Events.NONE, ZERO)
                .write(table, false);
        table.finish();

        assertThat(csv.toString(UTF_8)).startsWith("0.00,0.00,0.00,-0.0015,-0.0015,0.00,0.00,-0.0015,");
    }
}
