package org.tamberlane.books.state;

import java.util.List;
import java.util.Objects;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The bytes of a {@link CampaignBook} in a snapshot. */
final class CampaignPage {
    private static final CampaignBook.Skip NO_SKIP = new CampaignBook.Skip(Integer.MAX_VALUE, 0);
    private static final Tag<LaterCharges> LATER_CHARGES = LaterCharges.tag(1);
    private static final Tag<Boolean> HAS_NAMED_WINS = Tag.ofFlag(2);
    private static final Tag<List<CapGrowths.Growth>> CAP_GROWTHS =
            Tag.ofList(3, CapGrowths.Growth::write, CapGrowths.Growth::read);
    private static final Tag<Long> REPAID_WRITE_OFFS = Tag.ofLong(10);

    private CampaignPage() {}

    /** The page's start, and most of its size. */
    static void writeSettings(CampaignTerms terms, Definition definition, WireWriter out) {
        out.record(terms, (item, each) -> each.write(item)).record(definition, Definition::write);
    }

    static void writeRest(CampaignBook book, Accounts table, WireWriter out) {
        Budget budget = book.budget;
        out.record(book.listing, Listing::write);
        out.records(book.days.all(), (item, day) -> day.write(item))
                .record(book.records, (item, each) -> each.write(item));
        out.number(budget.lifetimeChargedNanoUsd())
                .number(book.sums.rows.get(book.row, Sums.LIFETIME_HELD))
                .number(book.refusedNotices);
        out.records(book.accounts, (item, account) -> table.write(account, item));
        out.record(book.days, (item, all) -> all.writeOrder(item))
                .number(book.listedWallMillis)
                .number(budget.lifetimeCarries);
        out.number(budget.finalLateWriteOffsNanoUsd);
        out.number(book.sharedDays.recalledDay).text(Objects.requireNonNullElse(book.leftZoneName, ""));
        budget.unspent.writeRecord(out);
        CampaignBook.Skip skip = Objects.requireNonNullElse(book.skip, NO_SKIP);
        out.flag(book.deleted).number(book.firstDayInOrder);
        out.number(skip.afterEpochDay()).number(skip.budgetNanoUsd());
        out.tagged(LATER_CHARGES, budget.later);
        out.tagged(HAS_NAMED_WINS, book.hasNamedWins).tagged(CAP_GROWTHS, book.capGrowths);
        out.tagged(REPAID_WRITE_OFFS, budget.repaidWriteOffsNanoUsd);
    }

    static CampaignBook read(WireReader in, Timeline timeline, Zones zones, Accounts table, Leases leases) {
        var book = new CampaignBook(
                timeline,
                zones,
                table,
                in.record(CampaignTerms::read),
                in.record(Definition::read),
                in.record(Listing::read),
                in.records(item -> Day.read(item, table.sums)));
        in.recordInto(book.records::read);
        book.sums.rows.set(book.row, Sums.LIFETIME_CHARGED, in.amount());
        book.sums.rows.set(book.row, Sums.LIFETIME_HELD, in.amount());
        book.refusedNotices = in.amount();
        for (int left = in.index(); left > 0; left--) {
            in.recordInto(item -> table.read(item, book, leases));
        }
        if (in.more()) {
            in.recordInto(book.days::readOrder);
            book.listedWallMillis = in.amount();
            book.budget.lifetimeCarries = in.amount();
        }
        book.budget.finalLateWriteOffsNanoUsd = in.more() ? in.amount() : 0;
        if (in.more()) {
            book.sharedDays.recalledDay = in.index();
            String left = in.text();
            book.leftZoneName = left.isEmpty() ? null : left;
        }
        if (in.more()) {
            in.recordInto(book.budget.unspent::read);
        }
        book.deleted = in.more() && in.flag();
        book.firstDayInOrder = in.more() ? in.index() : 0;
        CampaignBook.Skip skip = in.more() ? new CampaignBook.Skip(in.index(), in.amount()) : NO_SKIP;
        book.skip = skip.equals(NO_SKIP) ? null : skip;
        book.budget.later = in.tagged(LATER_CHARGES);
        book.hasNamedWins = in.tagged(HAS_NAMED_WINS);
        book.capGrowths = in.tagged(CAP_GROWTHS);
        book.budget.repaidWriteOffsNanoUsd = in.tagged(REPAID_WRITE_OFFS);
        return book;
    }
}
