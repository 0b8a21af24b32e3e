package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tamberlane.admin.TestApi.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.CommandCodec;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.TimeCommand;

/** What a node sends to a leader whose links are slow, so that its credit stays small. */
class BulkFlowTest extends ApiTest {
    private static final int CREDIT = 64 << 10;

    @BeforeEach
    void slowLinks() {
        api.shards.forEach(shard -> shard.bulkCredit = CREDIT);
    }

    @Test
    void eightImportsTogetherKeepWithinTheCredit() {
        MemoryShard shard = api.shards.getFirst();
        var uncommitted = new AtomicInteger();
        var most = new AtomicInteger();
        shard.beforeSubmit = command -> {
            int bytes = bytes(command);
            most.accumulateAndGet(uncommitted.addAndGet(bytes), Math::max);
            LockSupport.parkNanos(5_000_000);
            uncommitted.addAndGet(-bytes);
        };

        List<String> created = IntStream.range(0, 8)
                .mapToObj(file -> TestApi.lines(
                        IntStream.range(0, 100).mapToObj(row -> withAds("c" + file + "-" + row, 1, 3_000))))
                .gather(Gatherers.mapConcurrent(
                        8, file -> api.bulk("POST", "", file).expect(200).text("created")))
                .toList();

        assertThat(created).containsOnly("100");
        assertThat(most.get()).isBetween(CREDIT / 4, CREDIT * 11 / 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLargeCampaignGoesInPieces(boolean inBulk) {
        ObjectNode large = withAds("a", 30, 50_000);

        if (inBulk) {
            api.bulk("POST", "", large.toString()).expect(200);
        } else {
            api.put(large).expect(201);
        }

        assertThat(api.get("/v1/campaigns/a").json().findValues("markup")).isEqualTo(large.findValues("markup"));
        assertThat(api.shardOf("a").submitted).allMatch(command -> bytes(command) <= CREDIT);
    }

    @Test
    void aWriteWhosePiecesWereForgottenIsSentAgain() {
        MemoryShard shard = api.shardOf("a");
        shard.beforeSubmit = command -> {
            if (command instanceof EditCommand.Edit) {
                shard.beforeSubmit = _ -> {};
                IntStream.range(0, 61).forEach(second -> shard.commit(new TimeCommand.Step(second * 1_000L, 1_000)));
            }
        };

        api.put(withAds("a", 4, 50_000)).expect(201);

        assertThat(shard.submitted)
                .filteredOn(EditCommand.Piece.class::isInstance)
                .hasSize(14);
    }

    private static int bytes(Command command) {
        return CommandCodec.encode(List.of(command)).length;
    }

    private static ObjectNode withAds(String id, int ads, int bytesEach) {
        ObjectNode campaign = campaign(id);
        var ad = (ObjectNode) campaign.at("/creatives/0");
        ArrayNode creatives = campaign.putArray("creatives");
        for (int i = 0; i < ads; i++) {
            creatives.add(ad.deepCopy().put("id", "c" + i).put("markup", "<b>" + i + "x".repeat(bytesEach) + "</b>"));
        }
        return campaign;
    }
}
