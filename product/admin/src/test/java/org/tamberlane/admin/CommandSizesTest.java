package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;
import static org.tamberlane.admin.TestApi.lines;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;

/** A bulk edit's commands go by the bytes that they log and rewrite, however short its rows are. */
class CommandSizesTest extends ApiTest {
    private static final int CREDIT = 128 << 10;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            daily_budget,total_budget | 100,
            daily_budget,total_budget | 5,
            status                    | paused
            status,version            | paused,1
            status,pacing             | active,even
            name                      | other
            """)
    void noCommandOutgrowsTheCredit(String columns, String cells) {
        store(200, campaign -> labelled(withAds(campaign, 1, 10_000)));
        api.shards.forEach(shard -> shard.bulkCredit = CREDIT);

        keyed("id," + columns, 200, i -> "c" + i + "," + cells).expect(200);

        assertThat(commands())
                .isNotEmpty()
                .allSatisfy(command ->
                        assertThat(CommandCodec.encode(List.of(command)).length).isLessThan(CREDIT));
        assertThat(api.get("/v1/campaigns/c7").json().get("labels")).hasSize(20);
    }

    @Test
    void aRowThatShrinksACampaignCountsAsTheOldOne() {
        store(120, campaign -> withAds(campaign, 5, 50_000));
        String ads = campaign("c").get("creatives").toString().replace("\"", "\"\"");

        keyed("id,creatives", 120, i -> "c" + i + ",\"" + ads + "\"").expect(200);

        assertThat(rowsOfCommands()).isNotEmpty().allMatch(rows -> rows <= 8);
    }

    @Test
    void aPauseCountsTheLabelsThatItsHistoryRepeats() {
        store(600, CommandSizesTest::labelled);

        api.bulk("PATCH", "", "id,status\n" + lines(IntStream.range(0, 600).mapToObj(i -> "c" + i + ",paused")))
                .expect(200);

        assertThat(rowsOfCommands()).isNotEmpty().allMatch(rows -> rows <= 140);
    }

    @Test
    void aSmallFileOfManyBudgetsIsOneCommandForEachShard() {
        store(6_000, campaign -> campaign.put("advertiser", "店".repeat(255)));

        keyed("id,daily_budget", 6_000, i -> "c" + i + (i % 2 == 0 ? ",5" : ",100"))
                .expect(200);

        assertThat(commands()).hasSize(2).allMatch(command -> CommandCodec.encode(List.of(command)).length < 500_000);
    }

    @Test
    void anEmptyTotalBudgetCannotUndoThatOfAFlightThatCameBetween() {
        store(1, campaign -> campaign);
        MemoryShard shard = api.shardOf("c0");
        shard.beforeSubmit = _ -> {
            shard.beforeSubmit = _ -> {};
            api.patch("c0", "{\"pacing\": \"flight\", \"total_budget\": 9, \"end_time\": \"2030-01-01T00:00:00Z\"}")
                    .expect(200);
        };

        keyed("id,daily_budget,total_budget", 1, _ -> "c0,5,").expect(400);

        assertThat(api.get("/v1/campaigns/c0").text("total_budget")).isEqualTo("9.00");
    }

    private void store(int count, UnaryOperator<ObjectNode> shape) {
        api.bulk("POST", "", lines(IntStream.range(0, count).mapToObj(i -> shape.apply(campaign("c" + i)))))
                .expect(200);
        api.shards.forEach(shard -> shard.submitted.clear());
    }

    private TestApi.Answer keyed(String header, int rows, IntFunction<String> row) {
        String file = header + "\n" + lines(IntStream.range(0, rows).mapToObj(row));
        return api.call("PATCH", "/v1/campaigns", file, "Content-Type", "text/csv", "Idempotency-Key", "k");
    }

    private List<Command> commands() {
        return api.shards.stream().flatMap(shard -> shard.submitted.stream()).toList();
    }

    private List<Integer> rowsOfCommands() {
        return commands().stream()
                .map(command -> ((EditCommand.Edit) command).writes().size())
                .toList();
    }

    static ObjectNode labelled(ObjectNode json) {
        IntStream.range(0, 20).mapToObj(i -> i + "签".repeat(250)).forEach(json.putArray("labels")::add);
        return json;
    }

    private static ObjectNode withAds(ObjectNode campaign, int ads, int bytesEach) {
        var ad = (ObjectNode) campaign.at("/creatives/0");
        IntStream.range(0, ads)
                .mapToObj(i -> ad.deepCopy().put("id", "c" + i).put("markup", "x".repeat(bytesEach)))
                .forEach(campaign.putArray("creatives")::add);
        return campaign;
    }
}
