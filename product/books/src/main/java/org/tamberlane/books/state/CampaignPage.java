package org.tamberlane.books.state;

import java.util.Objects;
import org.tamberlane.escrow.message.Definition;
import org.tamberlane.escrow.message.Listing;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The bytes of a {@link CampaignBook} in a snapshot. */
final class CampaignPage {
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
        boolean hasEnd = book.deleted || book.firstDayInOrder != 0 || book.skip != null;
        boolean hasMore =
                book.leftZoneName != null || book.sharedDays.recalledDay != 0 || !budget.unspent.isEmpty() || hasEnd;
        if (budget.finalLateWriteOffsNanoUsd > 0 || hasMore) {
            out.number(budget.finalLateWriteOffsNanoUsd);
        }
        if (hasMore) {
            out.number(book.sharedDays.recalledDay).text(Objects.requireNonNullElse(book.leftZoneName, ""));
        }
        if (!budget.unspent.isEmpty() || hasEnd) {
            out.record(budget.unspent, (item, each) -> each.write(item));
        }
        if (hasEnd) {
            out.flag(book.deleted);
        }
        if (book.firstDayInOrder != 0 || book.skip != null) {
            out.number(book.firstDayInOrder);
        }
        if (book.skip != null) {
            out.number(book.skip.afterEpochDay()).number(book.skip.budgetNanoUsd());
        }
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
        book.skip = in.more() ? new CampaignBook.Skip(in.index(), in.amount()) : null;
        return book;
    }
}
