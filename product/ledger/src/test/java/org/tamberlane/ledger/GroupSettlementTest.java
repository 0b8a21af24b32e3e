package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tamberlane.admin.groups.ShareKeeper;
import org.tamberlane.admin.shard.Shard;
import org.tamberlane.admin.shard.Shards;
import org.tamberlane.books.command.BooksSettings;
import org.tamberlane.books.command.CampaignWrite;
import org.tamberlane.books.command.Command;
import org.tamberlane.books.command.EditCommand;
import org.tamberlane.books.command.EpochCommand;
import org.tamberlane.books.command.GroupCommand;
import org.tamberlane.books.command.Merge;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.books.command.TimeCommand;
import org.tamberlane.campaign.Campaign;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.GroupId;
import org.tamberlane.campaign.Money;
import org.tamberlane.campaign.json.CampaignJson;
import org.tamberlane.campaign.json.Json;
import org.tamberlane.escrow.Terms;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;

/** Settling a restore keeps within an order's budgets, over two shards. Every win is one dollar. */
class GroupSettlementTest {
    private static final Instant START = Instant.parse("2027-01-04T12:00:00Z");
    private static final LocalDate DAY = LocalDate.parse("2027-01-04");
    private static final long DOLLAR = 1_000_000_000;

    private final Shards shards = new Shards(List.of(new BooksShard(), new BooksShard()));
    private final ShareKeeper keeper = new ShareKeeper(shards, () -> true);
    private final List<String> members = new ArrayList<>();
    private Instant now = START;
    private int bids;

    @ParameterizedTest
    @ValueSource(ints = {3, 9, 100})
    void aFinalMembersBillCountsHoweverOld(int days) throws IOException {
        order("20", null);
        String hats = member(0, 100);
        String shoes = member(1, 100);
        win(hats, 15);
        restore();
        win(shoes, 20);
        passDays(1);
        passDays(days - 1);

        settle();

        assertThat(charged(shoes)).isEqualTo(5);
    }

    @Test
    void aLateRepeatUndoesNoLaterStatement() throws IOException {
        order(null, null);
        String shoes = member(0, 1);
        restore();
        win(shoes, 3);
        var route = new SettleRoute(shards);
        route.settleOnce("dana", statement(shoes + ",100,"), 1);
        route.settleOnce("dana", statement(shoes + ",10,"), 2);
        win(shoes, 17);

        route.settleOnce("dana", statement(shoes + ",100,"), 1);
        assertThat(charged(shoes)).isEqualTo(3);

        route.settleOnce("dana", statement(shoes + ",100,"), 3);
        assertThat(charged(shoes)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9})
    void andAgainstABudgetThatIsOnlyStated(int days) throws IOException {
        order(null, null);
        String hats = member(0, 100);
        String caps = member(1, 100);
        String shoes = member(0, 1);
        win(hats, 10);
        win(caps, 5);
        restore();
        win(shoes, 20);
        passDays(1);
        passDays(days - 1);

        settle(shoes + ",100,", "orders/spring,20,");

        assertThat(charged(shoes)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 9})
    void anotherShardDoesNotChargeTheSameMoneyLater(int days) throws IOException {
        order("20", null);
        String hats = member(0, 100);
        String shoes = member(1, 100);
        win(shoes, 1);
        now = now.plus(Duration.ofDays(days));
        restore();
        win(hats, 20);

        settle();
        win(shoes, 20);

        assertThat(List.of(charged(hats), charged(shoes))).containsExactly(19L, 1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhileTheCommandRuns(boolean stalls) throws IOException {
        order(null, "1");
        String hats = member(0, 100);
        String shoes = member(1, 100);
        restore();
        win(hats, 20);
        order(null, "20");
        var first = (BooksShard) shards.all().getFirst();
        first.beforeSubmit = command -> {
            if (command instanceof EpochCommand.ChargeWriteOffs charge
                    && !charge.wins().isEmpty()) {
                first.beforeSubmit = _ -> {};
                passSeconds(stalls ? 40 : 0);
                win(shoes, 5);
            }
        };

        settle();
        divide();

        assertThat(List.of(charged(hats), charged(shoes))).containsExactly(stalls ? 15L : 20L, stalls ? 5L : 0L);
    }

    @Test
    void anAcceptedWriteOffStaysUntilMoreIsStated() throws IOException {
        order(null, "10");
        String shoes = member(0, 1_000);
        restore();
        win(shoes, 20);
        order(null, "100");
        settle(shoes + ",1000,", "orders/spring,,13");
        assertThat(charged(shoes)).isEqualTo(13);

        settle();
        settle(shoes + ",1000,");
        assertThat(charged(shoes)).isEqualTo(13);

        settle(shoes + ",1000,", "orders/spring,,15");
        assertThat(charged(shoes)).isEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders/spring,10,", "orders/spring,,10"})
    void aGroupsStatementLimitsLaterCommands(String statement) throws IOException {
        order(null, null);
        String shoes = member(0, 1);
        String hats = member(1, 1);
        restore();
        win(shoes, 19);
        settle(shoes + ",100,", statement);
        assertThat(charged(shoes)).isEqualTo(10);

        win(shoes, 1);
        settle();
        settle(shoes + ",100,");
        assertThat(charged(shoes)).isEqualTo(10);

        win(hats, 5);
        settle(hats + ",100,");
        assertThat(charged(hats)).isEqualTo(1);

        settle(statement.replace("10", "15"));
        settle();
        assertThat(charged(shoes) + charged(hats)).isEqualTo(15);
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders/spring,10,", "orders/spring,,10"})
    void aDayThatIsPaidInFullKeepsItsGroupsStatement(String statement) throws IOException {
        order(null, null);
        String shoes = member(0, 1);
        String hats = member(1, 1);
        restore();
        win(shoes, 8);
        settle(shoes + ",100,", statement);
        assertThat(charged(shoes)).isEqualTo(8);
        assertThat(new SettleRoute(shards).settle("dana", statement()).get("days"))
                .isEmpty();

        win(hats, 5);
        settle(hats + ",100,");
        assertThat(charged(hats)).isEqualTo(2);

        win(shoes, 12);
        settle(shoes + ",100,");
        assertThat(charged(shoes)).isEqualTo(8);
    }

    @Test
    void statingTheTotalKeepsTheDailyStatement() throws IOException {
        order(null, null);
        String shoes = member(0, 1);
        restore();
        win(shoes, 20);
        settle(shoes + ",100,", "orders/spring,10,");

        settle("orders/spring,,1000");

        assertThat(charged(shoes)).isEqualTo(10);
    }

    private void order(String daily, String total) {
        everywhere(new TimeCommand.WallTime("a", now.toEpochMilli(), List.of("a")));
        everywhere(new TimeCommand.Configure(
                new BooksSettings(Duration.ofSeconds(5), Duration.ofSeconds(60), 2, Duration.ofDays(365))));
        Group order = Group.unlimited(GroupId.order("spring"), "acme")
                .withLimits(
                        Campaign.Status.ACTIVE,
                        daily == null ? null : Money.parse(daily),
                        total == null ? null : Money.parse(total));
        everywhere(new GroupCommand.Write(order, Merge.Part.ALL, CampaignWrite.ANY_VERSION, true));
        divide();
    }

    private String member(int shard, int dailyDollars) {
        String id = Stream.iterate(0, n -> n + 1)
                .map(n -> "c" + n)
                .filter(each -> Terms.shardOf(each, 2) == shard && !members.contains(each))
                .findFirst()
                .orElseThrow();
        members.add(id);
        Campaign campaign = CampaignJson.parse("""
                {"id": "%s", "advertiser": "acme", "order": "spring", "daily_budget": "%d", "bid_cpm": "1000", "creatives":
                 [{"id": "c", "type": "banner", "sizes": ["1x1"], "markup": "<p>", "domain": "acme.example"}]}
                """.formatted(id, dailyDollars));
        shards.of(id).submit(new EditCommand.Edit("dana", List.of(new CampaignWrite(campaign, CampaignWrite.ABSENT))));
        divide();
        return id;
    }

    /** Of bids from before any restore. */
    private void win(String id, int count) {
        Shard shard = shards.of(id);
        int index = shards.all().indexOf(shard);
        int number =
                shard.read(books -> books.reports().standing(id).orElseThrow().number());
        long epoch = shard.read(books -> books.state().epochs().getFirst().tag());
        for (int i = 0; i < count; i++) {
            var bid = new Bid(
                    index,
                    number,
                    1,
                    (int) DAY.toEpochDay(),
                    1,
                    0,
                    bids++,
                    1,
                    DOLLAR,
                    1_000_000,
                    START.toEpochMilli(),
                    "one",
                    "c",
                    "r",
                    "1",
                    epoch,
                    Bid.NO_SOURCE);
            var notice = new Notice(Notice.Kind.WIN, bid, DOLLAR, now.toEpochMilli());
            shard.submit(new NoticeCommand.Settle("broker", new NoticeMessage.Notices(index, bids, List.of(notice))));
        }
        divide();
    }

    private void restore() {
        everywhere(new EpochCommand.Restore(now.toEpochMilli(), 0, 7));
        everywhere(new TimeCommand.WallTime("a", now.toEpochMilli(), List.of("a")));
        divide();
    }

    private void passDays(int days) {
        now = now.plus(Duration.ofDays(days));
        everywhere(new TimeCommand.WallTime("a", now.toEpochMilli(), List.of("a")));
        everywhere(new TimeCommand.ConfirmTime(now.toEpochMilli()));
        passSeconds(4_000);
    }

    private void passSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            shards.all()
                    .forEach(shard -> shard.submit(new TimeCommand.Step(
                            shard.read(books -> books.state().timeline().ledgerMillis()), 1_000)));
        }
        divide();
    }

    /** Long enough for a survey of every group. */
    private void divide() {
        for (int i = 0; i < 100; i++) {
            keeper.divide();
        }
    }

    private void settle(String... lines) throws IOException {
        new SettleRoute(shards).settle("dana", statement(lines));
    }

    /** Each line has a name, a budget and a total budget. */
    private static ObjectNode statement(String... lines) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        ArrayNode rows = body.putArray("budgets");
        for (String line : lines) {
            String[] cells = line.split(",", -1);
            rows.addObject()
                    .put("campaign", cells[0])
                    .put("day", DAY.toString())
                    .put("budget", cells[1])
                    .put("total_budget", cells[2].isEmpty() ? null : cells[2]);
        }
        return body;
    }

    private long charged(String id) throws IOException {
        long[] nanoUsd = {0};
        shards.of(id)
                .scanWins(
                        0,
                        (_, win) -> nanoUsd[0] +=
                                win.campaign().equals(id) ? win.totals().chargedNanoUsd() : 0);
        return nanoUsd[0] / DOLLAR;
    }

    private void everywhere(Command command) {
        shards.all().forEach(shard -> shard.submit(command));
    }
}
