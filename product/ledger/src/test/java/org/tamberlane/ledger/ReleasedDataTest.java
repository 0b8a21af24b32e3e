package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.wins.WinRow;
import org.tamberlane.campaign.json.Json;

/**
 * What 0.1.0 (commit 6ab5048) and commits f5b803d, 346d2d1, 8187283, b6e10370, b37adb33, 3ed93135, 996f03a2, b3ad4fd6, 76440c80, e0de861b and e23659a7 stored must open
 * whole. Never make an archive again with a later version. {@code lab/samples/make.py} makes a new release's.
 *
 * <p>Each holds the data folders of three ledger nodes that were killed after real bidding and edits, with wins and edits
 * both in their snapshots and in the log after those; a backup; and the API's answers just before the end. The nodes'
 * clocks were set to 2098, so that their days never age out of the history. That of f5b803d has three days in four time
 * zones, and its replicas' snapshots are hundreds of entries apart. That of 346d2d1 has three days too, with zone edits
 * across the date line, late wins, corrections and write-offs. That of 8187283 has a midnight, and those too.
 * That of b6e10370 has a midnight, zeros, wins without a price or a multiplier, corrections and keyed edits.
 * Those of b37adb33 and 3ed93135 have those in format 6, a late win, and a stop and a start.
 * Those of 996f03a2 and b3ad4fd6 have an order, joinings, audiences, erasures, a model, caps, wins in euros and long windows.
 * That of 76440c80 has those, a final day that ends a month, multipliers, a refused win, deletions and turns of the stop switch.
 * That of e0de861b has those in format 9, with clicks, conversions and a drained region.
 * That of e23659a7 has those in its revision 2, with fees, live audiences and a preferred region for the leaders.
 */
@ParameterizedClass
@CsvSource({
    "0.1.0, ''",
    "f5b803d, &from=2097-12-27&to=2098-01-03",
    "346d2d1, &from=2097-12-27&to=2098-01-03",
    "8187283, &from=2097-12-27&to=2098-01-03",
    "b6e10370, &from=2097-12-27&to=2098-01-03",
    "b37adb33, &from=2097-12-27&to=2098-01-03",
    "3ed93135, &from=2097-12-27&to=2098-01-03",
    "996f03a2, &from=2097-12-27&to=2098-01-03",
    "b3ad4fd6, &from=2097-12-27&to=2098-01-03",
    "76440c80, &from=2097-12-27&to=2098-01-03",
    "e0de861b, &from=2097-12-27&to=2098-01-03",
    "e23659a7, &from=2097-12-27&to=2098-01-03"
})
@Execution(ExecutionMode.CONCURRENT)
@Tag("cluster")
class ReleasedDataTest {
    private static final String[] ALL = {"us-east-ledger-1", "us-east-ledger-2", "us-east-ledger-3"};

    private static final List<String> FROM_FORMAT_7 =
            List.of("996f03a2", "b3ad4fd6", "76440c80", "e0de861b", "e23659a7");

    private static final List<String> FROM_REVISION_2 = List.of("e23659a7");

    /** Three times a call added three members and a pixel one, and an audience that was deleted had one. */
    private static final int ADDITIONS = 13;

    /** These fall as the old leases run out. */
    private static final List<String> PASSING_FIGURES = List.of("held", "limit");

    /** Older releases did not report these, so they must be zero. */
    private static final List<String> LATER_FIGURES = List.of(
            "held_long",
            "written_off_restore",
            "refused",
            "refused_earlier",
            "charged_earlier",
            "clicks",
            "conversions",
            "conversion_value",
            "fees");

    @Parameter(0)
    private String release;

    @Parameter(1)
    private String days;

    @TempDir
    private Path folder;

    private TestFleet fleet;
    private boolean isRestored;
    private boolean wentBack;

    @BeforeEach
    void unpack() throws IOException {
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("written-by-" + release + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
        fleet = new TestFleet(folder, ALL);
    }

    @AfterEach
    void stop() throws IOException {
        fleet.close();
    }

    @Test
    void itsDataFoldersOpenWhole() throws Exception {
        startAndCompare();
    }

    @Test
    void itsLogAloneGivesTheSameBooks() throws Exception {
        try (Stream<Path> files = Files.walk(folder.resolve("data"))) {
            for (Path file :
                    files.filter(each -> each.getParent().endsWith("sm")).toList()) {
                Files.delete(file);
            }
        }
        startAndCompare();
    }

    @Test
    void itsBackupRestoresWhole() throws Exception {
        isRestored = true;
        fleet.wipe(ALL);
        for (String name : ALL) {
            fleet.onDisk(name, "restore", folder.resolve("ledger.backup").toString());
        }
        fleet.start(ALL);
        Stream.of(ALL).forEach(this::awaitDoubtOfTheTime);
        compare();

        fleet.through(ALL[0], "confirm-time", "--back");
        fleet.awaitReady(ALL);
        wentBack = true;
        compare();
    }

    private void startAndCompare() throws Exception {
        fleet.start(ALL);
        if (FROM_FORMAT_7.contains(release)) {
            Stream.of(ALL).forEach(this::awaitDoubtOfTheTime);
        } else {
            fleet.awaitReady(ALL);
        }
        compare();
    }

    /** From format 7 on, books of 2098 rightly don't believe today's clocks. They answer all the same. */
    private void awaitDoubtOfTheTime(String name) {
        await().atMost(TestFleet.PATIENCE)
                .untilAsserted(() -> assertThatThrownBy(() -> fleet.json(name, "GET", "/readyz", ""))
                        .hasMessageFindingMatch("shard-0: [^\\n]*confirm-time`\\s+shard-1: [^\\n]*confirm-time"));
    }

    private void compare() throws Exception {
        compareReports("campaigns", "spend", "wins", "budget-changes");
        if (Files.exists(folder.resolve("events.jsonl"))) {
            compareReports("events");
        }
        compareObjects();
        if (FROM_REVISION_2.contains(release)) {
            assertFeesAndAdditionsAreBack();
        }
        List<JsonNode> wins = released("wins");
        int middle = wins.size() / 2;
        String rest = "/v1/wins?format=jsonl" + days + "&after="
                + wins.get(middle).path("cursor").asText();
        assertThat(fleet.json(ALL[0], "GET", rest, ""))
                .map(this::lasting)
                .containsExactlyElementsOf(wins.subList(middle + 1, wins.size()));
    }

    /** No report shows additions, but the stores of users are rebuilt from their rows. */
    private void assertFeesAndAdditionsAreBack() throws Exception {
        for (String name : ALL) {
            for (String report : List.of("wins", "spend")) {
                assertThat(fleet.json(name, "GET", "/v1/" + report + "?format=jsonl" + days, ""))
                        .as("%s at %s", report, name)
                        .anyMatch(row -> row.path("fees").asDouble() > 0);
            }
            List<WinRow> rows = new ArrayList<>();
            fleet.shard(name, 0).scanWins(0, (_, row) -> rows.add(row));
            assertThat(rows).as(name).filteredOn(WinRow::isAddition).hasSize(ADDITIONS);
        }
    }

    private void compareReports(String... reports) throws Exception {
        for (String report : reports) {
            for (String name : ALL) {
                String path = "/v1/" + report + "?format=jsonl" + (report.equals("campaigns") ? "" : days);
                List<JsonNode> shown = fleet.json(name, "GET", path, "").stream()
                        .map(this::lasting)
                        .toList();
                List<JsonNode> released = released(report);
                if (wentBack && report.equals("spend")) {
                    allowPresentBudgets(released, shown);
                }
                assertThat(shown).as("%s at %s", report, name).isNotEmpty().containsExactlyElementsOf(released);
            }
        }
    }

    /** Going back gives the open day that a campaign returns to its present budget. */
    private void allowPresentBudgets(List<JsonNode> released, List<JsonNode> shown) throws IOException {
        for (JsonNode campaign : released("campaigns")) {
            JsonNode budget = campaign.path("daily_budget");
            for (int i = 0; i < Math.min(released.size(), shown.size()); i++) {
                if (released.get(i).path("campaign").equals(campaign.path("id"))
                        && !released.get(i).path("final").asBoolean()
                        && shown.get(i).path("budget").equals(budget)) {
                    ((ObjectNode) released.get(i)).set("budget", budget);
                }
            }
        }
    }

    /** Each stored field of the objects that the API showed at these paths. Releases before format 7 have none. */
    private void compareObjects() throws Exception {
        Path file = folder.resolve("objects.json");
        for (var object : Json.parseObject(Files.exists(file) ? Files.readString(file) : "{}")
                .properties()) {
            JsonNode shown = fleet.json(ALL[0], "GET", object.getKey(), "").getFirst();
            ObjectNode stored =
                    ((ObjectNode) object.getValue()).remove(List.of("ready", "waiting_for", "stale", "pixel_url"));
            if (isRestored && stored.has("enabled")) { // A restored ledger waits to be started.
                stored.put("enabled", false);
            }
            if (wentBack) { // It dates the rates anew.
                stored.remove(List.of("set_time", "expiry_time"));
            }
            assertThat(shown.properties()).as(object.getKey()).containsAll(stored.properties());
        }
    }

    private List<JsonNode> released(String report) throws IOException {
        return Files.readAllLines(folder.resolve(report + ".jsonl")).stream()
                .map(line -> lasting(Json.parseObject(line)))
                .toList();
    }

    private JsonNode lasting(JsonNode row) {
        if (FROM_FORMAT_7.contains(release)) { // It has long holds, which pass as the others do.
            ((ObjectNode) row).remove("held_long");
        }
        if (row.path("exchange_currency").asText().equals("USD")
                && row.path("exchange_cost").equals(row.path("cost"))) {
            ((ObjectNode) row).remove(List.of("exchange_cost", "exchange_currency"));
        }
        return ((ObjectNode) row)
                .remove(PASSING_FIGURES)
                .remove(LATER_FIGURES.stream()
                        .filter(name ->
                                List.of("0", "0.00").contains(row.path(name).asText()))
                        .toList());
    }
}
