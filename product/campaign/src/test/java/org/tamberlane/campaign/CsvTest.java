package org.tamberlane.campaign;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.NotBlank;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.file.CampaignCells;
import org.tamberlane.campaign.file.CampaignFile;
import org.tamberlane.campaign.file.FormulaGuard;
import org.tamberlane.campaign.file.Row;
import org.tamberlane.campaign.file.UnreadableFileException;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.InvalidFieldException;
import org.tamberlane.campaign.json.Json;

class CsvTest {
    private final Campaign stored = CampaignJson.read(Samples.everyField());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,status,daily_budget,targeting.countries\na,active,1234.50,USA|GBR\n",
                "\uFEFFid,status,daily_budget,countries\r\na,active,1234.5,\"USA, GBR\"",
                "id,status,daily_budget,countries\ra,active,1234.5,USA|GBR\r",
                "sep=;\nID;Status;Daily Budget;Countries;\n;;;;\na;Active;1.234,50;usa|gbr;\n;;;;\n",
                "Spring plan, \"draft\"\n\nid\tversion\tstatus\tdaily_budget\tcountries\na\t\tACTIVE\t$1,234.50\tUS|GB\n",
                "id, status, daily_budget, countries\n  \na, active, \"1\u00a0234,5\", \"[\"\"USA\"\",\"\"GBR\"\"]\"\n",
                "id,status,daily_budget,countries\na,active,1.2345E+03,\"USA\nGBR\"\n"
            })
    void everySpellingOfAFileGivesTheSameEdit(String csv) throws IOException {
        Campaign edited = apply(csv);
        assertThat(edited.id()).isEqualTo("a");
        assertThat(edited.status()).isEqualTo(Campaign.Status.ACTIVE);
        assertThat(edited.dailyBudget()).hasToString("1234.50");
        assertThat(edited.offer().targeting().countries()).containsExactly("USA", "GBR");
        assertThat(edited.totalBudget()).isEqualTo(stored.totalBudget());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-15T14:30:00Z      | 2027-01-15T14:30:00Z
            2027-01-15 20:00:00+0530  | 2027-01-15T14:30:00Z
            2027-01-15 14:30:00.25 UTC| 2027-01-15T14:30:00.250Z
            2027-01-15 09:30-05:00    | 2027-01-15T14:30:00Z
            2027-01-15 04:30-1000     | 2027-01-15T14:30:00Z
            2027-01-15 00:00-05:00    | 2027-01-15T05:00:00Z
            2027-01-15T04:30-10:00    | 2027-01-15T14:30:00Z
            2027-01-15 04:30:00-10:00 | 2027-01-15T14:30:00Z
            2027-01-15 04:30 -10:00   | 2027-01-15T14:30:00Z
            2027-01-15 09:30          | 2027-01-15T14:30:00Z
            2027-01-15                | 2027-01-15T05:00:00Z
            1/15/2027 9:30 PM         | 2027-01-16T02:30:00Z
            1/15/27 12:00:00 AM       | 2027-01-15T05:00:00Z
            15/01/2027 09:30:00       | 2027-01-15T14:30:00Z
            02.01.2027                | 2027-01-02T05:00:00Z
            15-JAN-27                 | 2027-01-15T05:00:00Z
            January 15, 2027          | 2027-01-15T05:00:00Z
            """)
    void aTimeWithNoOffsetIsInTheCampaignsZone(String cell, String instant) throws IOException {
        assertThat(apply("id;start_time\na;" + cell).offer().startTime()).hasToString(instant);
    }

    @Test
    void anAmountThatSomeLocaleTakesForThousandsGoesOutAsText() throws IOException {
        int column = CampaignCells.HEADINGS.indexOf("bid_cpm");
        assertThat(CampaignCells.of(apply("id,bid_cpm\na,1.234")).get(column)).isEqualTo("'1.234");
        assertThat(CampaignCells.of(apply("id,bid_cpm\na,1.2345")).get(column)).isEqualTo("'1.2345");
        assertThat(CampaignCells.of(apply("id,bid_cpm\na,1.23")).get(column)).isEqualTo("1.23");
        assertThat(apply("id;bid_cpm\na;'1.234\nb;2,5").offer().bidCpm()).hasToString("1.234");
        assertThat(apply("id;bid_cpm\na;'1,5").offer().bidCpm()).hasToString("1.50");
    }

    @Test
    void namesThatASpreadsheetWouldRewriteGoOutAsText() throws IOException {
        for (String name : List.of("007", "'007", "MAR-1", "true")) {
            Campaign named = CampaignJson.patch(
                            PackedCampaign.of(stored),
                            Json.MAPPER.createObjectNode().put("advertiser", name))
                    .unpack();
            String cell = CampaignCells.of(named).get(CampaignCells.HEADINGS.indexOf("advertiser"));
            assertThat(cell).isEqualTo("'" + name);
            assertThat(apply("id,advertiser\na," + cell).advertiser()).isEqualTo(name);
        }
        assertThat(CampaignCells.of(apply("id,regions,deals\na,Okt-1,true"))).contains("[\"Okt-1\"]", "[\"true\"]");
    }

    @Test
    void aListPastTheLimitIsRefusedAndNotCutShort() {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply("id,cities\na," + "a|".repeat(200_000)))
                .withMessage("targeting.cities has more than 100000 entries");
    }

    @Test
    void anAmountThatReadsBothWaysFollowsTheRestOfTheFile() throws IOException {
        assertThat(apply("id;daily_budget\na;1.234\nb;2,50").dailyBudget()).hasToString("1234.00");
        assertThat(apply("id;bid_cpm\na;1.234\nb;2.50").offer().bidCpm()).hasToString("1.234");
        assertThat(apply("id;bid_cpm\na;1,234\nb;2,50").offer().bidCpm()).hasToString("1.234");
        assertThat(apply("id,daily_budget\na,\"1,234\"\nb,2.50").dailyBudget()).hasToString("1234.00");
        assertThat(apply("id,daily_budget\na,1.234\nb,0.125").dailyBudget()).hasToString("1.234");
        assertThat(apply("id\tdaily_budget\na\t12.000\nb\t1.000.000").dailyBudget())
                .hasToString("12000.00");
        assertThat(apply("id\tbid_cpm\na\t1.500").offer().bidCpm()).hasToString("1.50");
        assertThat(apply("id,daily_budget\na,1.500E+03").dailyBudget()).hasToString("1500.00");
        assertThat(apply("id,daily_budget\na,\"1 234,567\"").dailyBudget()).hasToString("1234.567");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id;daily_budget/a;1.234          | could mean 1.234 or 1234
            id,daily_budget/a,"1,234"        | could mean 1234 or 1.234
            id;daily_budget/a;1,234/b;2.50   | could mean 1234 or 1.234
            id;daily_budget/a;1.234/b;2.50   | could mean 1.234 or 1234
            id;bid_cpm/a;1.234/b;2,50        | could mean 1.234 or 1234
            id,bid_cpm/a,"1,234"/b,2.50      | could mean 1234 or 1.234
            id,daily_budget/a,1,234.50       | cell 3 has no heading
            id,daily_budget/a,#REF!          | not '#REF!'
            id,daily_budget/a,€5             | not '€5'
            id,daily_budget,countries/a,5    | fewer cells than the header
            id,start_time/a,01-02-2027       | day or the month first
            id,start_time/a,2027-02-30       | must be a time
            id,start_time/a,2027-02-01 25:00 | must be a time
            id,countries/a,"[""USA"",""GB"   | not valid JSON
            """)
    void aCellThatIsNotClearIsRefused(String csv, String message) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply(csv.replace('/', '\n')))
                .withMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /                         | the file is empty
            name,daily_budget/a,5     | header with an id column
            ï»¿id,status/a,paused     | open it as UTF-8
            id,budget/a,5             | 'budget' is not a field
            id,status,Status/a,b,c    | 'Status' twice
            id,status/a,paused/b,"pau | row 3 is not valid CSV
            """)
    void aFileThatIsNotClearIsRefused(String csv, String message) {
        assertThatExceptionOfType(UnreadableFileException.class)
                .isThrownBy(() -> rows(csv.replace('/', '\n')))
                .withMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,daily_budget\na,1.500\nb,800",
                "id\ttotal_budget\na\t12.000",
                "id|daily_budget\na|$1.500",
                "id\tdaily_budget\tbid_cpm\na\t1.500\t0.125\nb\t2000.00\t2.50",
                "id,start_time\na,27/01/15",
                "id,end_time\na,27.01.15 09:30",
                "id,end_time\na,15/01/27",
                "id;blocked_segments\na;12,345",
                "id;blocked_segments\na;7|1,234,567",
                "id;blocked_segments\na;12,345, 67,890",
                "id;blocked_segments\na;12345,00",
                "id;blocked_segments\na;1,23,456",
                "id;blocked_segments\na;7|12,34,56,789.00",
                "id;blocked_segments\na;12,345\u00a0",
                "id;blocked_segments\na;\u00a012,345",
                "id;blocked_segments\na;12,345,\u00a067,890",
                "id;blocked_segments\na;12,345,",
                "id;blocked_segments\na;'12,345",
                "id;blocked_segments\na;12.345\u00a0",
                "id;blocked_segments\na;1 23 456",
                "id;hours_of_week\na;33,00\u202f",
                "id;blocked_segments\na;1,23457E+11",
                "id;blocked_segments\na;12.345",
                "id;blocked_segments\na;12345.0",
                "id;blocked_properties\na;284\u00a0882\u00a0215",
                "id;deals\na;12'345",
                "id;hours_of_week\na;33,00"
            })
    void aCellThatALocaleWouldReadAnotherWayIsRefused(String csv) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply(csv))
                .withMessageContaining(" could ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'007|12", "'007|'12", "’007, \u00a0'12", "=\"007\"|=\"12\"", "=\"007|12\"", "=\"007, 12\""})
    void aMarkForTextIsNoPartOfAnEntry(String cell) throws IOException {
        assertThat(apply("id\tblocked_segments\na\t" + cell).offer().targeting().blockedSegments())
                .containsExactly("007", "12");
    }

    @Test
    void aFormulaOfNoTextIsNoEntry() throws IOException {
        Targeting targeting = apply("id\tcities\tregions\na\t=\"\"\t=\"NY\"|=\"\"|=\" \"")
                .offer()
                .targeting();
        assertThat(targeting.cities()).isEmpty();
        assertThat(targeting.regions()).containsExactly("NY");
    }

    @Test
    void aFormulaThatOnlyQuotesTextIsThatText() throws IOException {
        assertThat(apply("id,advertiser\n=\"007\",=\"008\"").advertiser()).isEqualTo("008");
        assertThat(apply("id,advertiser\na,'=\"008\"").advertiser()).isEqualTo("=\"008\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'gold", "7|'007'", "7|\"007\"", "7|=\"0,a\"", "'[\"007\"]", "=TEXT(7)"})
    void whatCouldBeAMarkOrPartOfAnIdIsRefused(String cell) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply("id\tblocked_segments\na\t" + cell))
                .withMessageContaining(" could ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\":\"7\"}",
                "{ 'id': 7 }",
                "{id: 7}",
                "8|[\"7\"]",
                "\u200b[\"7\"]",
                "8|[7]",
                "{123,456}",
                "(1, 2)"
            })
    void aPieceOfJsonIsNoEntry(String cell) {
        for (String list : List.of("blocked_segments", "blocked_properties", "cities")) {
            assertThatExceptionOfType(InvalidFieldException.class)
                    .isThrownBy(() -> apply("id\t" + list + "\na\t" + cell))
                    .withMessageContaining("square brackets");
        }
    }

    @Test
    void bracesOfTheUsersOwnStay() throws IOException {
        assertThat(apply("id\tdeals\na\t{0A-1B}|[Q3] Cars").offer().targeting().deals())
                .containsExactly("{0A-1B}", "[Q3] Cars");
    }

    @Test
    void anApostropheOfTheUsersOwnStays() throws IOException {
        Targeting targeting = apply("id\tcities\tdeals\na\t's-Hertogenbosch|'Aiea\t[\"'007\",\"=\\\"8\\\"\"]")
                .offer()
                .targeting();
        assertThat(targeting.cities()).containsExactly("'s-Hertogenbosch", "'Aiea");
        assertThat(targeting.deals()).containsExactly("'007", "=\"8\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "09:00-17:00",
                "09:00-11:00",
                "9:00-11",
                "09:00:00-17:00",
                "09:00 -1700",
                "09:00-06:00",
                "12:00-01:00",
                "8:30-04"
            })
    void aRangeOfHoursIsNoTimeWithAnOffset(String hours) {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply("id,start_time\na,2027-03-01 " + hours))
                .withMessageContaining("range");
    }

    @Test
    void nineToFiveIsNoEndEvenInNewYork() {
        assertThatExceptionOfType(InvalidFieldException.class)
                .isThrownBy(() -> apply("id,end_time\na,2027-03-01 09:00-05:00"))
                .withMessageContaining("range");
    }

    @Test
    void listsOfNumbersThatReadOnlyOneWayAreTaken() throws IOException {
        for (String cell : List.of("101|102", "101, 102", "[\"101\",\"102\"]")) {
            assertThat(apply("id\tdeals\na\t" + cell).offer().targeting().deals())
                    .containsExactly("101", "102");
        }
        assertThat(apply("id;deals\na;1001,1002").offer().targeting().deals()).containsExactly("1001", "1002");
        assertThat(rows("id;hours_of_week\na;99,100,101").getFirst().json().at("/targeting/hours_of_week"))
                .hasToString("[99,100,101]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,paused/id,status/z,paused                     | row 1 looks like a campaign
            Plan/new,"$1,250.00"/id,daily_budget/z,5        | row 2 looks like a campaign
            spring-sale,/id,total_budget/z,                 | row 1 looks like a campaign
            pasued,spring-sale/status,id/paused,z           | row 1 looks like a campaign
            a;paused/id,status/z,paused                     | row 1 looks like a campaign
            Plan/spring-sale\t5/id;daily_budget/z;5         | row 2 looks like a campaign
            paused,spring-sale/id,status/z,paused           | row 1 looks like a campaign
            USA;spring-sale\u00a0/id,countries/z,USA         | row 1 looks like a campaign
            5,new,"[{}]"/id,creatives,daily_budget/z,[],5   | row 1 looks like a campaign
            id,status/a,paused//id,daily_budget,bid_cpm/b,5,1 | rows 1 and 4 are both headers
            id;status/a;paused/id,daily_budget,bid_cpm/b,5,1  | rows 1 and 3 are both headers
            id,segments/a,7/ID,deals/b,8                    | rows 1 and 3 are both headers
            """)
    void noCampaignIsSkippedAsATitle(String csv, String message) {
        assertThatExceptionOfType(UnreadableFileException.class)
                .isThrownBy(() -> rows(csv.replace('/', '\n')))
                .withMessageContaining(message);
    }

    @Test
    void titlesAreSkipped() throws IOException {
        assertThat(rows("Campaigns,,\nAdvertiser,Acme,\nExported,2027-01-05,\n,,\nid,status,daily_budget\na,paused,5"))
                .extracting(Row::number)
                .containsExactly(6);
    }

    @Test
    void noBreakSpacesDoNotDefeatABlockList() throws IOException {
        assertThat(apply("id,blocked_properties\na,bad.example\u00a0")
                        .offer()
                        .targeting()
                        .blockedProperties())
                .containsExactly("bad.example");
    }

    @Test
    void unicodeTextAndTheNoiseOfFloatsAreRead() throws IOException {
        var wide = new ByteArrayInputStream(
                "id\tbid_cpm\tfee_percent\na\t0.30000000000000004\t7.000000000000001".getBytes(UTF_16));
        assertThat(CampaignFile.CSV.read(wide, _ -> false, _ -> {}).getFirst().json())
                .isEqualTo(rows("id,bid_cpm,fee_percent\na,0.3,7").getFirst().json());
    }

    @Test
    void anotherEncodingIsRefusedByName() {
        var latin = new ByteArrayInputStream("id,advertiser\na,Café".getBytes(ISO_8859_1));
        assertThatExceptionOfType(UnreadableFileException.class)
                .isThrownBy(() -> CampaignFile.CSV.read(latin, _ -> false, _ -> {}))
                .withMessageContaining("UTF-8");
    }

    @Test
    void jsonThatIsNotOneCampaignALineIsRefusedByName() {
        for (String text : List.of("[\n {\"id\": \"a\"}\n]", "[{\"id\": \"a\"}]", "\n{\n \"id\": \"a\"\n}")) {
            var file = new ByteArrayInputStream(text.getBytes(UTF_8));
            assertThatExceptionOfType(UnreadableFileException.class)
                    .isThrownBy(() -> CampaignFile.JSON_LINES.read(file, _ -> false, _ -> {}))
                    .withMessageContaining("a line of its own");
        }
    }

    @Test
    void rowsAreNumberedAsASpreadsheetShowsThem() throws IOException {
        List<Row> rows = rows("Title\n\nid,Countries\na,\"USA\nGBR\"\n\nb,USA\n");
        assertThat(rows).extracting(Row::number).containsExactly(4, 6);
        assertThat(rows.getFirst().columnOf("targeting.countries[1]")).isEqualTo("Countries");
    }

    @Test
    void anEmptyCellClearsWhatIsOptionalAndNeverResumesACampaign() throws IOException {
        Campaign edited = apply("id,status,daily_budget,time_zone,total_budget,countries\nspring-sale,,,,,");
        assertThat(edited.status()).isEqualTo(Campaign.Status.PAUSED);
        assertThat(edited.dailyBudget()).isEqualTo(stored.dailyBudget());
        assertThat(edited.offer().zoneName()).isEqualTo(stored.offer().zoneName());
        assertThat(edited.totalBudget()).isNull();
        assertThat(edited.offer().targeting().countries()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"007", "1E5", "12-1", "1234567890123456", "mar-27", "2027-jan", "true"})
    void anIdThatASpreadsheetWouldRewriteIsMarkedAsText(String id) throws IOException {
        List<String> cells =
                CampaignCells.of(CampaignJson.read(Samples.everyField().put("id", id)));
        assertThat(cells.getFirst()).isEqualTo("'" + id);
        assertThat(apply("id\n" + cells.getFirst()).id()).isEqualTo(id);
    }

    @Property(seed = "1", tries = 300)
    void anExportRunsNoFormulaAndImportsBackUnchanged(
            @ForAll @Size(min = 1, max = 3)
                    List<
                                    @NotBlank @StringLength(min = 1, max = 5)
                                    @Chars({'=', '+', '-', '@', '\'', '"', ',', ';', '|', '[', ' ', '0', 'a', 'é'})
                                    String>
                            texts)
            throws IOException {
        ObjectNode json = Samples.everyField().put("advertiser", texts.getFirst());
        Assume.that(texts.stream().noneMatch(text -> text.strip().matches("--?"))); // which stand for no value
        texts.forEach(json.withObjectProperty("targeting").putArray("segments")::add);
        Campaign campaign = CampaignJson.read(json);
        List<String> cells =
                CampaignCells.of(campaign).stream().map(FormulaGuard::add).toList();
        assertThat(cells).noneMatch(cell -> cell.matches("(?s)\\s*[=+@-].*"));

        String csv = String.join(",", CampaignCells.HEADINGS) + "\n"
                + cells.stream()
                        .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(","));
        assertThat(CampaignJson.read(rows(csv).getFirst().json())).isEqualTo(campaign);
    }

    private Campaign apply(String csv) throws IOException {
        return CampaignJson.patch(
                        PackedCampaign.of(stored), rows(csv).getFirst().json())
                .unpack();
    }

    private static List<Row> rows(String csv) throws IOException {
        return CampaignFile.CSV.read(new ByteArrayInputStream(csv.getBytes(UTF_8)), "spring-sale"::equals, _ -> {});
    }
}
