package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("cluster")
class LeadCommandTest {
    private static final String[] ALL = {"a", "b", "c", "far-1", "far-2"};
    private static final String LEAD = "/v1/ledger/lead";

    @TempDir
    private Path folder;

    @Test
    void leadersGoToTheChosenRegionWhileItHasANodeAndElsewhereWhileItHasNone() throws Exception {
        try (var fleet = new TestFleet(folder, ALL)) {
            for (String name : ALL) {
                fleet.onDisk(name, "init");
            }
            fleet.start(ALL);
            fleet.awaitReady(ALL);
            assertThatThrownBy(() -> fleet.through("a", "lead", "moon")).hasMessageContaining("those are in r, far");
            assertThatThrownBy(() -> fleet.through("a", "lead")).hasMessageContaining("--any");
            assertThatThrownBy(() -> fleet.json("a", "POST", LEAD + "?region=r&any=true", ""))
                    .hasMessageContaining("not both");

            fleet.json("a", "POST", LEAD + "?region=r", "", "Idempotency-Key", "first");
            awaitLeaders(fleet, "[abc]");
            fleet.stop("far-1");
            assertThat(fleet.through("a", "lead", "far", "--wait", "200")).contains("Every shard is led from far");
            assertThat(leaders(fleet)).containsOnly("far-2");
            fleet.json("b", "POST", LEAD + "?region=r", "", "Idempotency-Key", "first");
            assertThat(fleet.through("b", "members")).contains("Leaders are preferred in far");

            fleet.stop("far-2");
            awaitLeaders(fleet, "[abc]");
            fleet.awaitReady("a", "b", "c");
            assertThatThrownBy(() -> fleet.through("a", "lead", "far", "--wait", "0"))
                    .hasMessageContaining("the preference is saved, but far does not lead the shards [0, 1]");

            fleet.wipe("far-1");
            fleet.start("far-1");
            awaitLeaders(fleet, "far-1");
            assertThat(fleet.through("a", "lead", "--any")).contains("No region is preferred");
            assertThat(fleet.through("a", "members")).doesNotContain("preferred");
            awaitLeaders(fleet, "[abc]");
        }
    }

    private static void awaitLeaders(TestFleet fleet, String pattern) {
        await().atMost(TestFleet.PATIENCE.multipliedBy(2))
                .untilAsserted(() -> assertThat(leaders(fleet)).allMatch(name -> name.matches(pattern)));
    }

    private static List<String> leaders(TestFleet fleet) {
        return IntStream.range(0, TestFleet.SHARDS)
                .mapToObj(
                        shard -> Objects.toString(fleet.shard("a", shard).log().leader()))
                .toList();
    }
}
