package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.Result;
import org.tamberlane.books.command.WriteOutcome;
import org.tamberlane.books.report.Usage;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Offer;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.Heap;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.StatusFrame;
import org.tamberlane.status.Traffic;

/** A shard refuses to grow past its limits, and nothing else. */
class FullShardTest extends ApiTest {
    private static final PackedCampaign SAMPLE = PackedCampaign.of(CampaignJson.read(TestApi.campaign("sale")));

    @Test
    void itTakesNoCampaignBeyondTheMost() {
        api.put(TestApi.campaign("sale")).expect(201);
        fill((int) Usage.MOST.campaigns() - 2, SAMPLE.offer());
        List<String> ids = neighbours(2);

        String both = TestApi.lines(ids.stream().map(TestApi::campaign));
        assertThat(api.bulk("POST", "?dry_run=true", both).expect(507).text("detail"))
                .contains("at most 500000 campaigns");
        api.bulk("POST", "", both).expect(507);
        api.put(TestApi.campaign(ids.getFirst())).expect(201);
        api.put(TestApi.campaign(ids.getLast())).expect(507);
        api.patch("sale", "{\"daily_budget\": 1, \"targeting\": {\"countries\": [\"DEU\"]}}")
                .expect(200);

        // Two nodes may each have seen room for one more.
        var write = new CampaignWrite(CampaignJson.read(TestApi.campaign(ids.getLast())), CampaignWrite.ABSENT);
        var result = (Result.Edited) api.shardOf("sale").commit(new EditCommand.Edit("other", List.of(write)));
        assertThat(result.outcomes().getFirst().kind()).isEqualTo(WriteOutcome.Kind.FULL);
    }

    @Test
    void itTakesNoByteBeyondTheMostButAlwaysTakesACut() {
        api.put(TestApi.campaign("sale")).expect(201);
        fill(1_023, new byte[1 << 20]);
        fill(1, new byte[(1 << 20) - SAMPLE.offer().length]);

        assertThat(api.patch("sale", "{\"targeting\": {\"countries\": [\"DEU\"]}}")
                        .expect(507)
                        .text("detail"))
                .contains("at most 1073741824 bytes");
        api.put(TestApi.campaign(neighbours(1).getFirst())).expect(507);
        api.patch("sale", "{\"daily_budget\": 1, \"bid_cpm\": 1, \"status\": \"paused\"}")
                .expect(200);
    }

    @Test
    void namesAndLabelsCountToo() {
        api.put(TestApi.campaign("sale").put("name", "Sale")).expect(201);
        api.call("PUT", "/v1/advertisers/acme", "{\"name\": \"Acme\"}").expect(201);
        api.shards.forEach(shard -> fill(shard, 1_023, new byte[1 << 20]));
        api.shards.forEach(shard -> fill(shard, 1, new byte[(1 << 20) - 1_000]));
        String labels =
                CommandSizesTest.labelled(Json.MAPPER.createObjectNode()).toString();

        for (String path : List.of("/v1/campaigns/sale", "/v1/advertisers/acme")) {
            assertThat(api.call("PATCH", path, labels).expect(507).text("detail"))
                    .contains("1073741824 bytes");
            api.call("PATCH", path, "{\"status\": \"paused\", \"name\": null}").expect(200);
        }
    }

    @Test
    void anImportThatTheSmallestBidderCannotHoldIsRefused() {
        api.put(TestApi.campaign("sale")).expect(201);
        api.shards.forEach(shard -> fill(shard, 200 / api.shards.size(), new byte[1 << 20]));
        String file = TestApi.lines(neighbours(2).stream().map(TestApi::campaign));
        hearBidders(0, 614, 256);

        assertThat(api.bulk("POST", "", file).expect(507).text("detail")).contains("bidder-256 has 256 MiB");
        api.bulk("PATCH", "", "{\"id\": \"sale\", \"status\": \"paused\"}\n").expect(200);

        var restarted = new NodeReport("bidder-256", Role.BIDDER, "east", List.of(), Traffic.NONE)
                .withHeap(new Heap(614 << 20, 0, 0));
        api.api.hear(new StatusFrame(List.of(restarted), List.of()));
        api.bulk("POST", "", file).expect(200);
    }

    @Test
    void norIsASingleCampaignTakenThatItCannotHold() {
        api.put(TestApi.campaign("sale")).expect(201);
        api.shards.forEach(shard -> fill(shard, 200 / api.shards.size(), new byte[1 << 20]));
        hearBidders(256);

        assertThat(api.put(TestApi.campaign("more")).expect(507).text("detail")).contains("bidder-256 has 256 MiB");
        api.patch("sale", "{\"name\": \"Sale\"}").expect(507);
        api.patch("sale", "{\"name\": \"Paused\", \"status\": \"paused\"}").expect(200);
    }

    /** Long lists take several times their stored size. */
    @Test
    void aBiddersOwnCountRefusesWhatTheEstimateWouldTake() {
        api.put(TestApi.campaign("sale")).expect(201);
        api.shards.forEach(shard -> fill(shard, 100 / api.shards.size(), new byte[1 << 20]));
        hearCount(new Heap(614 << 20, 500 << 20, 100 << 20));
        api.put(TestApi.campaign("fits")).expect(201);

        hearCount(new Heap(614 << 20, 500 << 20, 50 << 20));
        api.put(TestApi.campaign("behind")).expect(507);
        hearCount(new Heap(614 << 20, 620 << 20, 100 << 20));
        assertThat(api.put(TestApi.campaign("more")).expect(507).text("detail")).contains("about 621 MiB");
        api.patch("sale", "{\"status\": \"paused\"}").expect(200);
    }

    /** Bidders are given no names or labels. */
    @Test
    void aBidderThatHasEveryOfferIsNotTakenToLackTheLabels() {
        String labels = IntStream.range(0, 20)
                .mapToObj("\"label-%040d\""::formatted)
                .toList()
                .toString();
        for (int number = 0; number < 20; number++) {
            api.put(TestApi.campaign("sale-" + number)).expect(201);
            api.patch("sale-" + number, "{\"labels\": " + labels + "}").expect(200);
        }
        api.shards.forEach(MemoryShard::catchUp);
        hearCount(new Heap(614 << 20, 500 << 20, 10L * SAMPLE.offer().length));
        api.put(TestApi.campaign("behind")).expect(507);

        hearCount(new Heap(614 << 20, 500 << 20, 20L * SAMPLE.offer().length));
        api.put(TestApi.campaign("fits")).expect(201);
    }

    private void hearCount(Heap heap) {
        var report = new NodeReport("bidder", Role.BIDDER, "east", List.of(), Traffic.NONE).withHeap(heap);
        api.api.hear(StatusFrame.decode(new StatusFrame(List.of(report), List.of()).encode()));
    }

    @Test
    void aFullBidderStopsNoEarlierEnd() {
        api.put(TestApi.campaign("sale")).expect(201);
        api.put(TestApi.campaign("other")).expect(201);
        hearBidders(96);

        api.patch("sale", "{\"end_time\": \"2099-01-01T00:00:00Z\"}").expect(200);
        api.bulk("PATCH", "", "{\"id\": \"other\", \"end_time\": \"2099-01-01T00:00:00Z\"}\n")
                .expect(200);
    }

    @Test
    void aFilesPauseMayRenameButNotEnlargeWhatBiddersHold() {
        api.put(TestApi.campaign("sale")).expect(201);
        hearBidders(96);
        String pause = "{\"id\": \"sale\", \"status\": \"paused\", %s}\n";

        api.bulk("PATCH", "", pause.formatted("\"targeting\": {\"segments\": [\"" + "s".repeat(50) + "\"]}"))
                .expect(507);
        api.bulk("PATCH", "", pause.formatted("\"name\": \"Paused until the new ads have come\""))
                .expect(200);
    }

    @Test
    void aSingleDryRunIsRefusedAsItsWriteWouldBe() {
        hearBidders(96);

        api.call(
                        "PUT",
                        "/v1/campaigns/sale?dry_run=true",
                        TestApi.campaign("sale").toString())
                .expect(507);
    }

    @Test
    void modelsCountAgainstABiddersHeapToo() {
        // This leaves 2 MiB for campaigns and models.
        hearBidders(102);
        assertThat(putModel("large", 100_000).expect(507).text("detail")).contains("bidder-102 has 102 MiB");
        putModel("first", 30_000).expect(201);
        putModel("second", 30_000).expect(507);
        putModel("first", 29_000).expect(200);
        api.bulk("POST", "", TestApi.lines(IntStream.range(0, 1_000).mapToObj(i -> TestApi.campaign("c" + i))))
                .expect(507);
    }

    private TestApi.Answer putModel(String name, int rows) {
        String csv =
                "property,factor\n" + TestApi.lines(IntStream.range(0, rows).mapToObj(i -> i + ".example,0.5"));
        return api.call("PUT", "/v1/models/" + name, csv);
    }

    private void hearBidders(long... heapsMib) {
        List<NodeReport> bidders = LongStream.of(heapsMib)
                .mapToObj(mib -> new NodeReport("bidder-" + mib, Role.BIDDER, "east", List.of(), Traffic.NONE)
                        .withHeap(new Heap(mib << 20, 0, 0)))
                .toList();
        api.api.hear(StatusFrame.decode(new StatusFrame(bidders, List.of()).encode()));
    }

    private void fill(int count, byte[] offer) {
        fill(api.shardOf("sale"), count, offer);
    }

    /** The campaigns share one offer, which is never decoded, so that they fit the test's heap. */
    private static void fill(MemoryShard shard, int count, byte[] offer) {
        List<CampaignWrite> writes = IntStream.range(0, count)
                .mapToObj(number -> outline("filler-" + count + "-" + number))
                .map(outline -> new CampaignWrite(new PackedCampaign(outline, offer), CampaignWrite.ABSENT))
                .toList();
        shard.commitUnencoded(new EditCommand.Edit("filler", writes));
    }

    private static Campaign outline(String id) {
        Offer like = SAMPLE.outline().offer();
        return SAMPLE.outline()
                .withOffer(new Offer(id, like.bidCpm(), like.zoneName(), null, null, like.targeting(), List.of()));
    }

    private List<String> neighbours(int count) {
        return Stream.iterate(0, number -> number + 1)
                .map(number -> "c" + number)
                .filter(id -> api.shardOf(id).equals(api.shardOf("sale")))
                .limit(count)
                .toList();
    }
}
