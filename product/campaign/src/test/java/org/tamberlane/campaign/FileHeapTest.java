package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.file.UnreadableFileException;
import org.tamberlane.campaign.json.InvalidFieldException;

/** However wrong a file is, its rows take about as much heap as its text. */
class FileHeapTest {
    private final AtomicLong askedBytes = new AtomicLong();

    @ParameterizedTest
    @ValueSource(strings = {",1", ","})
    void manyShortCellsTakeNoMoreThanTheirText(String cell) throws IOException {
        String file = "id,segments\n" + ("a" + cell.repeat(1_000) + "\n").repeat(5_000);
        long before = liveBytes();

        List<Row> rows = read(CampaignFile.CSV, file);

        assertThat(liveBytes() - before).isLessThan(2L * file.length());
        assertThat(rows).hasSize(5_000);
        assertThat(askedBytes).hasValue(0);
    }

    @ParameterizedTest
    @EnumSource
    void aLongRowAsksForItsHeapAndAnEndlessOneIsRefused(CampaignFile form) throws IOException {
        assertThat(read(form, "id\n" + "x".repeat(5 << 20) + "\n").getLast().bytes())
                .isGreaterThanOrEqualTo(5 << 20);
        assertThat(askedBytes).hasValueGreaterThan(4L * (5 << 20));

        assertThatExceptionOfType(UnreadableFileException.class)
                .isThrownBy(() -> read(form, "id\n" + ("x".repeat(1 << 20) + ",").repeat(33)))
                .withMessageStartingWith("row 2 has more than");
    }

    @Test
    void aRowsCellsShareTheLimitOfOneJsonText() throws IOException {
        String cell = ";[" + "0,".repeat(1_100_000) + "0]";
        Row row = read(CampaignFile.CSV, "id;cities;deals\na" + cell + cell).getFirst();

        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(row::json)
                .withMessageContaining("names, values and brackets");
    }

    private List<Row> read(CampaignFile form, String text) throws IOException {
        return form.read(new ByteArrayInputStream(text.getBytes(UTF_8)), _ -> false, askedBytes::addAndGet);
    }

    private static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
