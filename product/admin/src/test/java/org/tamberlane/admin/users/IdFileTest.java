package org.tamberlane.admin.users;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tamberlane.admin.http.Problem;
import org.tamberlane.escrow.token.UserHasher;

class IdFileTest {
    private static final String ID = "6d92078a-8246-4ba4-ae5b-76104861e7dc";

    private final UserHasher hasher = new UserHasher("key");

    @Test
    void filesAsPeopleSaveThemLoadAlike() throws IOException {
        List<byte[]> files = List.of(
                (ID + "\nb\n").getBytes(UTF_8),
                ("\uFEFFDevice ID\r\n\"" + ID.toUpperCase(Locale.ROOT) + "\"\r\n\r\n b\t\r\nb").getBytes(UTF_8),
                ("b\r00000000-0000-0000-0000-000000000000\r" + ID).getBytes(UTF_8),
                ("\uFEFFb\r\n" + ID).getBytes(StandardCharsets.UTF_16LE),
                ("b\n" + ID).getBytes(StandardCharsets.UTF_16));
        for (byte[] file : files) {
            assertThat(read(file)).isSorted().containsExactlyInAnyOrder(hasher.hash(ID), hasher.hash("b"));
        }
    }

    @Test
    void aBadFileIsRefusedWithItsLineAndWithoutItsId() {
        for (String line :
                List.of("secret,1", "secret\t1", "secret\u00e9", "secret".repeat(50), "secret".repeat(500))) {
            assertThatThrownBy(() -> read(("a\r\n\r\n" + line + "\nb").getBytes(UTF_8)))
                    .isInstanceOfSatisfying(
                            Problem.class,
                            problem -> assertThat(problem.detail())
                                    .startsWith("line 3 ")
                                    .doesNotContain("secret"));
        }
        assertThatThrownBy(() -> read("a\nb\nc\nd\ne".getBytes(UTF_8), 3))
                .hasMessageContaining("line 4 is past the limit");
    }

    @Test
    void whatASpreadsheetOrMarkupLeavesIsRefusedUnlessItIsMarkedAsText() throws IOException {
        for (String id : List.of(
                "1.23457E+18",
                "1.2345678901234568e+18",
                "12345.0",
                "-1.23457E+18",
                "-12345.0",
                "1.23E18",
                "#N/A",
                "#VALUE!",
                "#value!",
                "#DEEL/0!",
                "#Name?",
                "#?/?",
                "#####",
                "Err:504",
                "err:504",
                "Fehler:502",
                "Errore:511",
                "Fout:522",
                "Chyba:508",
                "B??d:504",
                "ERROR",
                "Loading...",
                "=A2",
                "=#REF!",
                "```",
                "```csv",
                "~~~",
                "`ann`",
                "**ann**",
                "<td>ann</td>",
                "[]",
                "'007")) {
            assertThatThrownBy(() -> read(("a\n" + id).getBytes(UTF_8)))
                    .hasMessageContaining("line 2 ")
                    .hasMessageNotContaining(id);
            assertThat(read(("=\"" + id + "\"").getBytes(UTF_8))).containsExactly(hasher.hash(id));
        }
        assertThat(read("'007'\n\"=\"\"007\"\"\"\n12e45".getBytes(UTF_8)))
                .containsExactlyInAnyOrder(hasher.hash("007"), hasher.hash("12e45"));
    }

    @Test
    void idsThatOnlyResembleDamageAreTaken() throws IOException {
        for (String id : List.of("user:504", "#a1b2", "+ab/cd==", "_x9", "~x9", "errol", "{" + ID + "}")) {
            assertThat(read(id.getBytes(UTF_8))).containsExactly(hasher.hash(id));
        }
    }

    @Test
    void aHeadingAloneIsNoMember() throws IOException {
        for (String file : List.of("\n\nifa\n", "device.ifa", "device_ifa", "Customer ID", "adid")) {
            assertThat(read(file.getBytes(UTF_8))).as(file).isEmpty();
        }
    }

    @Test
    void wordsAboveDevicesAreAHeadingAndNoIdIsTakenForOne() throws IOException {
        String devices =
                IntStream.range(0, 10).mapToObj(i -> "\n" + new UUID(7, i)).collect(joining());
        for (String heading : List.of("madid", "MADID", "Mobile Advertiser ID", "hashed_id", "\"Geräte-Kennung\"")) {
            assertThat(read((heading + "\nnull" + devices).getBytes(UTF_8)))
                    .as(heading)
                    .hasSize(10);
        }
        for (String id : List.of("=\"ann\"", "Kx7Qa", "deadbeef", "kqzjxwvmnrtyplkh")) {
            assertThat(read((id + devices).getBytes(UTF_8))).as(id).hasSize(11);
        }
        assertThat(read(("ann" + devices + "\nbob").getBytes(UTF_8))).hasSize(12);
        assertThatThrownBy(() -> read("\nMy users\nann".getBytes(UTF_8))).hasMessageContaining("line 2 ");
    }

    @Test
    void barsSeparateColumnsUnlessTheIdIsMarkedAsText() throws IOException {
        for (String line : List.of("ann|2026-01-01", "\"ann|1\"", "\"ann\"|\"1\"", "'ann'|'1'")) {
            assertThatThrownBy(() -> read(("a\n" + line).getBytes(UTF_8))).hasMessageContaining("line 2 ");
        }
        assertThat(read("=\"a|b\"".getBytes(UTF_8))).containsExactly(hasher.hash("a|b"));
    }

    @Test
    void emptyCellsAfterAnIdArePassedOver() throws IOException {
        assertThat(read("user_id,,\na,,\n;\n".getBytes(UTF_8))).containsExactly(hasher.hash("a"));
        assertThatThrownBy(() -> read("sep=;\na;".getBytes(UTF_8))).hasMessageContaining("line 1");
    }

    private long[] read(byte[] file) throws IOException {
        return read(file, 100);
    }

    private long[] read(byte[] file, int mostIds) throws IOException {
        return IdFile.read(new ByteArrayInputStream(file), hasher, IdFile.IdType.USER, mostIds)
                .users()
                .toLongArray();
    }
}
