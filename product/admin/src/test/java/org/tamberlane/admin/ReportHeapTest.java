package org.tamberlane.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.ImportHeapTest.liveBytes;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.admin.TestApi.lines;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.http.Admission;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Naming;

/** What a report keeps in the heap is bounded, however much it reads. */
@Timeout(300)
class ReportHeapTest {
    private static final long MIB = 1 << 20;
    private static final String BY_ADVERTISER = "/v1/spend?group_by=advertiser&format=csv";
    private static final String ALL_DAYS = BY_ADVERTISER + "&from=2020-01-01";

    private final List<Socket> sockets = new ArrayList<>();
    private TestApi api;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        api = new TestApi(dir, new Admission(Duration.ofMillis(300), Duration.ofHours(1)), TestApi.FLEET);
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        api.close();
    }

    @Test
    void longReportsHoldAFewDaysEachAndShareALimit() throws IOException {
        storeNinetyDaysOf(8_000);
        long before = liveBytes();

        assertThat(stall(ALL_DAYS)).isEqualTo(200);
        assertThat(liveBytes() - before).isLessThan(60 * MIB);

        List<Integer> statuses = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            statuses.add(stall(ALL_DAYS));
        }
        assertThat(statuses).contains(200, 503);
        api.get(BY_ADVERTISER).expect(200);
    }

    @Test
    void aReportInSeveralPassesHasEachLineOnceAndInOrder() {
        storeNinetyDaysOf(2_500);

        List<String> months = new ArrayList<>();
        for (String range : List.of("to=2020-01-31", "from=2020-02-01&to=2020-02-29", "from=2020-03-01")) {
            api.get(BY_ADVERTISER + "&" + range).body().lines().skip(1).forEach(months::add);
        }

        assertThat(months.size()).isEqualTo(90 * 2_500);
        assertThat(api.get(ALL_DAYS).body().lines().skip(1).toList().equals(months))
                .isTrue();
    }

    @Test
    void aLargeGroupsSpendWaitsWithTheOtherLargeReads() throws IOException {
        api.bulk("POST", "", lines(IntStream.range(0, 1_000).mapToObj(i -> campaign("c" + i))))
                .expect(200);
        var huge = campaign("huge").put("advertiser", "small");
        // Six times as long in JSON, so that four readers fit the lane's heap and yet outgrow their sockets' buffers.
        ObjectNode ad = ((ObjectNode) huge.at("/creatives/0")).put("markup", "x" + "\1".repeat(60_000) + "x");
        IntStream.range(0, 32).mapToObj(i -> ad.deepCopy().put("id", "c" + i)).forEach(huge.putArray("creatives")::add);
        api.put(huge).expect(201);
        assertThat(api.get("/v1/advertisers/acme/spend").text("budget")).isEqualTo("100000.00");

        for (int i = 0; i < 4; i++) {
            stall("/v1/campaigns/huge");
        }

        api.get("/v1/advertisers/acme/spend").expect(503);
        api.get("/v1/advertisers/small/spend").expect(200);
    }

    @Test
    void aGroupsChangesAreReadOneAtATime() throws IOException {
        for (int edit = 0; edit < 6_000; edit++) {
            String text = edit + "x".repeat(240);
            var naming = new Naming(
                    null, IntStream.range(0, 20).mapToObj(i -> i + " " + text).toList());
            Group order = Group.unlimited(GroupId.order("spring"), "acme").withNaming(naming);
            api.shards
                    .getFirst()
                    .commit(new GroupCommand.Write(order, Merge.Part.ALL, CampaignWrite.ANY_VERSION, false));
        }
        api.shards.getFirst().catchUp();
        long before = liveBytes();

        assertThat(stall("/v1/changes?campaign=orders/spring")).isEqualTo(200);
        sockets.getLast().getInputStream().skipNBytes(MIB);

        assertThat(liveBytes() - before).isLessThan(30 * MIB);
    }

    private void storeNinetyDaysOf(int advertisers) {
        api.bulk(
                        "POST",
                        "",
                        lines(IntStream.range(0, advertisers)
                                .mapToObj(i -> campaign("c" + i).put("advertiser", "shop-" + i))))
                .expect(200);
        api.setWallTime(TestApi.START.plus(Duration.ofDays(89)));
        api.shards.forEach(MemoryShard::catchUp);
    }

    /** Reads no further than the status. */
    private int stall(String path) throws IOException {
        sockets.add(api.ask("GET " + path + " HTTP/1.1"));
        String line = new String(sockets.getLast().getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
        return Integer.parseInt(line.substring("HTTP/1.1 ".length()));
    }
}
