package org.tamberlane.admin;

import static org.tamberlane.admin.TestApi.START;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.tamberlane.books.command.NoticeCommand;
import org.tamberlane.campaign.Fees;
import org.tamberlane.escrow.message.Bid;
import org.tamberlane.escrow.message.ForeignBid;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.NoticeMessage;
import org.tamberlane.escrow.message.ShownBid;
import org.tamberlane.escrow.wire.TextRange;

/** Commits wins that have no lease, a second apart from the start of a {@link TestApi}. */
final class TestWins {
    private static final LocalDate DAY = LocalDate.ofInstant(START, ZoneOffset.UTC);

    private final TestApi api;
    private int bids;
    private Fees fees = Fees.NONE;

    TestWins(TestApi api) {
        this.api = api;
    }

    /** From now on, each bid has these on top of its $2.50 CPM. */
    TestWins with(Fees newFees) {
        fees = newFees;
        return this;
    }

    void add(String id, String exchange, long costNanoUsd) {
        add(id, exchange, costNanoUsd, START.plusSeconds(bids));
    }

    void add(String id, String exchange, long costNanoUsd, Instant bidTime) {
        MemoryShard shard = api.shardOf(id);
        shard.catchUp();
        add(
                id,
                exchange,
                costNanoUsd,
                bidTime,
                DAY,
                shard.read(books -> books.state().timeline().terms().epoch()));
    }

    /** A click, and a conversion of $2.50. */
    void addEvents(String id, String exchange, String creative) {
        MemoryShard shard = api.shardOf(id);
        shard.catchUp();
        int index = api.shards.indexOf(shard);
        ShownBid bid = shard.read(books -> new ShownBid(
                index,
                books.reports().standing(id).orElseThrow().number(),
                books.state().timeline().terms().epoch(),
                1,
                0,
                bids++,
                START.toEpochMilli(),
                exchange,
                ShownBid.digest(new TextRange().set(creative)),
                false));
        shard.commit(new NoticeCommand.Settle(
                "broker",
                new NoticeMessage.Notices(index, bids, List.of(bid.click(), bid.conversion(0, 2_500_000_000L)))));
    }

    void add(String id, String exchange, long costNanoUsd, Instant bidTime, LocalDate day, long epoch) {
        MemoryShard shard = api.shardOf(id);
        shard.catchUp();
        int number =
                shard.read(books -> books.reports().standing(id).orElseThrow().number());
        int index = api.shards.indexOf(shard);
        long millis = bidTime.toEpochMilli();
        var bid = new Bid(
                index,
                number,
                1,
                (int) day.toEpochDay(),
                1,
                0,
                bids++,
                1,
                Fees.grossNanoUsd(fees.packed(), 2_500_000, 1_000_000),
                1_000_000,
                millis,
                exchange,
                "c",
                "=cmd(\"a\",1)",
                "\r1",
                epoch,
                Bid.NO_SOURCE,
                0,
                ForeignBid.NONE,
                List.of(),
                fees.packed());
        var notice = new Notice(Notice.Kind.WIN, bid, costNanoUsd, millis + 1);
        shard.commit(new NoticeCommand.Settle("broker", new NoticeMessage.Notices(index, bids, List.of(notice))));
    }
}
