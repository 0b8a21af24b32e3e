package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.admin.TestApi.lines;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.books.command.EditCommand;

/** What an import keeps in the heap goes by the size of its file, whatever the file holds or changes. */
@Timeout(120)
class ImportHeapTest {
    private static final int MIB = 1 << 20;

    private TestApi api;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        api = new TestApi(dir);
    }

    @AfterEach
    void stop() {
        api.close();
    }

    @Test
    void shortRowsKeepNoCopiesOfLargeCampaigns() {
        int count = 600;
        for (int from = 0; from < count; from += 50) {
            api.bulk("POST", "", lines(IntStream.range(from, from + 50).mapToObj(i -> large("c" + i))))
                    .expect(200);
        }
        var atFirstCommit = new AtomicLong();
        api.shards.forEach(
                shard -> shard.beforeSubmit = _ -> atFirstCommit.updateAndGet(seen -> seen == 0 ? liveBytes() : seen));
        String file = "id,bid_cpm,countries\n" + lines(IntStream.range(0, count).mapToObj(i -> "c" + i + ",3,USA"));
        assertThat(api.bulk("PATCH", "?dry_run=true", file).expect(200).text("changes/599/fields/bid_cpm/to"))
                .isEqualTo("3.00");
        long before = liveBytes();

        assertThat(api.bulk("PATCH", "", file).expect(200).text("updated")).isEqualTo("600");

        assertThat(atFirstCommit.get() - before).isLessThan(80L * MIB);
        var last = api.get("/v1/campaigns/c599");
        assertThat(last.text("targeting/countries/0")).isEqualTo("USA");
        assertThat(last.text("creatives/4/markup")).hasSize(50_000);
    }

    @Test
    void aBatchOfPricesCopiesFewLargeCampaigns() {
        api.bulk("POST", "", lines(IntStream.range(0, 60).mapToObj(i -> large("c" + i))))
                .expect(200);
        Queue<Integer> rowsOfBatches = new ConcurrentLinkedQueue<>();
        api.shards.forEach(shard -> shard.beforeSubmit = command -> {
            if (command instanceof EditCommand.Edit edit) {
                rowsOfBatches.add(edit.writes().size());
            }
        });

        api.bulk("PATCH", "", "id,bid_cpm\n" + lines(IntStream.range(0, 60).mapToObj(i -> "c" + i + ",3")))
                .expect(200);

        assertThat(rowsOfBatches).isNotEmpty().allMatch(rows -> rows <= 8);
    }

    @Test
    void faultsQuoteLittleOfAFile() {
        String row = "{\"id\": \"a\", \"" + "x".repeat(40_000) + "\": 1}\n";
        api.put(campaign("a")).expect(201);

        assertThat(api.bulk("PATCH", "", row.repeat(100)).expect(400).body()).hasSizeLessThan(300_000);
    }

    private static ObjectNode large(String id) {
        ObjectNode campaign = campaign(id);
        var creative = (ObjectNode) campaign.at("/creatives/0");
        var creatives = campaign.putArray("creatives");
        for (int i = 0; i < 5; i++) {
            creatives.add(creative.deepCopy().put("id", "c" + i).put("markup", "x".repeat(50_000)));
        }
        return campaign;
    }

    static long liveBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
