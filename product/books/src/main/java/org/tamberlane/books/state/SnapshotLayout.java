package org.tamberlane.books.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.tamberlane.books.command.Zone;
import org.tamberlane.books.history.HistoryLog;
import org.tamberlane.books.snapshot.Page;
import org.tamberlane.books.snapshot.Snapshot;
import org.tamberlane.books.snapshot.SnapshotPart;
import org.tamberlane.books.snapshot.SnapshotReader;
import org.tamberlane.escrow.message.RateTable;
import org.tamberlane.escrow.message.Stops;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The order in which a snapshot holds the parts of a shard's state: a header, and then the pages. */
public final class SnapshotLayout {
    /** The parts that snapshots have gained since format 8, by their tags. A new one takes the next number. */
    private static final SortedMap<Integer, Function<ShardState, SnapshotPart>> TAGGED_PARTS =
            new TreeMap<>(Map.<Integer, Function<ShardState, SnapshotPart>>ofEntries(
                    Map.entry(1, state -> state.recentFiles),
                    Map.entry(2, state -> state.outcomes.events),
                    Map.entry(3, state -> state.campaigns.unpaid),
                    Map.entry(4, state -> state.leaderRegion),
                    Map.entry(5, state -> state.users.live()),
                    Map.entry(6, state -> state.userEdits.additionMarks),
                    Map.entry(7, state -> state.userEdits.unkeyedAdditions),
                    Map.entry(8, state -> state.nameClaims.hashes)));

    private SnapshotLayout() {}

    public static Snapshot capture(ShardState state) {
        var header = new WireWriter();
        header.record(state.timeline, (out, part) -> part.write(out));
        header.number(state.campaigns.sequence).records(state.zones(), Zone::write);
        header.record(state.leases, (out, part) -> part.write(out));
        state.leases.watermarks.write(header);
        header.record(state.outcomes, (out, part) -> part.write(out));
        header.record(state.switches.stops, Stops::write);
        state.epochs.writeRestores(header);
        List<Page> pages = new ArrayList<>(state.campaigns.all());
        header.number(pages.size())
                .number(state.outcomes.won.addPagesTo(pages))
                .number(state.outcomes.lost.addPagesTo(pages));
        header.number(state.outcomes.correctable.unpriced.addPagesTo(pages))
                .record(state.claimants, (out, part) -> part.write(out));
        header.number(state.epochs.foundingTag());
        pages.add(state.outcomes.recent);
        header.record(state.history, (out, part) -> part.write(out));
        state.recentEdits.write(header);
        state.timeline.sources.write(header);
        if (state.timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            header.number(state.outcomes.correctable.keeping.addPagesTo(pages))
                    .number(state.outcomes.correctable.addPagesTo(pages))
                    .number(state.kept.addPagesTo(pages));
        }
        if (state.timeline.format() >= Format.ORDERED_EDITS) {
            state.switches.writeTurns(header);
        }
        if (state.timeline.format() >= Format.LASTING_WINS) {
            state.outcomes.horizons.write(header);
            state.outcomes.known.write(header, pages);
        }
        if (state.timeline.format() >= Format.RESTORE_WAITS) {
            header.record(state.timeline.restoreWait, (out, part) -> part.write(out));
        }
        if (state.timeline.format() >= Format.LONG_CLAIMS) {
            header.number(state.timeline.lastGapMillis).record(state.claimants.silent, (out, part) -> part.write(out));
        }
        if (state.editOrder.isKept()) {
            state.editOrder.write(header);
            state.switches.writeMarks(header);
            header.number(state.campaignMarks.addPagesTo(pages)).number(state.uploads.addPagesTo(pages));
            header.number(state.models.addPagesTo(pages));
            state.timeline.delayNotes.write(header);
        }
        if (state.timeline.format() >= Format.USERS) {
            state.users.write(header, pages);
        }
        if (state.timeline.format() >= Format.RANDOM_EPOCHS) {
            header.number(state.epochs.upgradeMark);
        }
        if (state.timeline.isSteady()) {
            header.record(state.timeline, (out, timeline) -> {
                timeline.wallClock.write(out);
                timeline.keyVotes.write(out);
                out.record(timeline.rates, RateTable::write);
                timeline.wallClock.writeWitnesses(out);
                timeline.shortenings.write(out);
                out.number(timeline.leapFromMillis);
                timeline.wallClock.writeTagged(out);
            });
        }
        if (state.timeline.format() >= Format.GROUPS) {
            header.number(state.campaigns.groups.addPagesTo(pages)).number(state.groupMarks.addPagesTo(pages));
        }
        if (state.timeline.format() >= Format.DOUBTED_LOSSES) {
            state.outcomes.trust.write(header);
            header.number(state.outcomes.trust.doubted.addPagesTo(pages));
        }
        if (state.timeline.format() >= Format.MONTHLY_TOTALS) {
            state.campaigns.months.write(header, pages);
        }
        if (state.timeline.format() >= Format.FENCED_USERS) {
            header.record(state.users, (out, users) -> {
                state.rateEdits.write(out);
                state.userEdits.write(out);
                users.writeAdded(out);
            });
        }
        if (state.timeline.format() >= Format.NAMED_TURNS) {
            state.switches.past.write(header);
        }
        boolean hasTags = state.timeline.format() >= Format.TAGGED_FIELDS;
        TAGGED_PARTS.forEach((tag, part) -> header.tagged(tag, hasTags, pages, part.apply(state)::write));
        state.campaigns.accounts.sums.noteSnapshot();
        return new Snapshot(header.toBytes(), pages);
    }

    /** @param keepPages false to drop each page once it has been parsed */
    public static ShardState read(SnapshotReader snapshot, HistoryLog historyLog, boolean keepPages)
            throws IOException {
        var state = new ShardState(historyLog);
        WireReader header = snapshot.next();
        header.recordInto(state.timeline::read);
        Format.requireKnown("the shard's", state.timeline.format());
        state.campaigns.sequence = header.amount();
        state.campaigns.zones.learn(header.records(Zone::read));
        header.recordInto(state.leases::read);
        if (snapshot.format() >= 2) {
            state.leases.watermarks.read(header);
        }
        header.recordInto(state.outcomes::read);
        state.switches.stops = header.record(Stops::read);
        state.epochs.readRestores(header);
        List<CampaignBook> books = new ArrayList<>();
        for (int left = header.index(); left > 0; left--) {
            CampaignBook book = CampaignPage.read(
                    snapshot.next(), state.timeline, state.campaigns.zones, state.campaigns.accounts, state.leases);
            if (keepPages) {
                books.add(book);
            } else {
                book.accounts.forEach(state.campaigns.accounts::discard);
            }
        }
        state.campaigns.load(books);
        books.forEach(book -> book.accounts.clone().forEach(state.leases::load));
        state.outcomes.won.read(snapshot, header.index(), keepPages);
        state.outcomes.lost.read(snapshot, header.index(), keepPages);
        if (header.more()) {
            state.outcomes.correctable.unpriced.read(snapshot, header.index(), keepPages);
            header.recordInto(state.claimants::read);
            state.epochs.setFoundingTag(header.number());
            state.outcomes.recent.read(snapshot.next());
            header.recordInto(state.history::read);
        }
        if (header.more()) {
            state.recentEdits.read(header);
        }
        if (header.more()) {
            state.timeline.sources.read(header);
        }
        if (state.timeline.format() >= Format.KEPT_FOR_CORRECTIONS) {
            state.outcomes.correctable.keeping.read(snapshot, header.index(), keepPages);
            state.outcomes.correctable.read(snapshot, header.index(), keepPages);
            state.kept.read(snapshot, header.index());
        }
        if (state.timeline.format() >= Format.ORDERED_EDITS) {
            state.switches.readTurns(header);
        }
        if (state.timeline.format() >= Format.LASTING_WINS) {
            state.outcomes.horizons.read(header);
            state.outcomes.known.read(header, snapshot);
        }
        if (state.timeline.format() >= Format.RESTORE_WAITS) {
            header.recordInto(state.timeline.restoreWait::read);
        }
        if (state.timeline.format() >= Format.LONG_CLAIMS) {
            state.timeline.lastGapMillis = header.amount();
            header.recordInto(state.claimants.silent::read);
        }
        if (state.editOrder.isKept()) {
            state.editOrder.read(header);
            state.switches.readMarks(header);
            state.campaignMarks.read(snapshot, header.index());
            state.uploads.read(snapshot, header.index(), keepPages);
            state.models.read(snapshot, header.index(), keepPages);
            state.timeline.delayNotes.read(header);
        }
        if (state.timeline.format() >= Format.USERS) {
            state.users.read(header, snapshot, keepPages);
        }
        if (state.timeline.format() >= Format.RANDOM_EPOCHS) {
            state.epochs.upgradeMark = header.amount();
        }
        if (state.timeline.isSteady()) {
            header.recordInto(in -> {
                state.timeline.wallClock.read(in);
                state.timeline.keyVotes.read(in);
                state.timeline.rates = in.more() ? in.record(RateTable::read) : RateTable.NONE;
                state.timeline.wallClock.readWitnesses(in);
                state.timeline.shortenings.read(in);
                state.timeline.leapFromMillis = in.more() ? in.amount() : 0;
                state.timeline.wallClock.readTagged(in);
            });
        }
        if (state.timeline.format() >= Format.GROUPS) {
            state.campaigns.loadGroups(snapshot, header.index(), keepPages);
            state.groupMarks.read(snapshot, header.index());
        }
        if (state.timeline.format() >= Format.DOUBTED_LOSSES) {
            state.outcomes.trust.read(header);
            state.outcomes.trust.doubted.read(snapshot, header.index(), keepPages);
        }
        if (state.timeline.format() >= Format.MONTHLY_TOTALS) {
            state.campaigns.months.read(header, snapshot);
        }
        if (state.timeline.format() >= Format.FENCED_USERS) {
            header.recordInto(in -> {
                state.rateEdits.read(in);
                state.userEdits.read(in);
                state.users.readAdded(in);
            });
        }
        if (state.timeline.format() >= Format.NAMED_TURNS) {
            state.switches.past.read(header);
        }
        for (var part : TAGGED_PARTS.entrySet()) {
            WireReader in = header.tagged(part.getKey());
            if (in != null) {
                part.getValue().apply(state).read(in, snapshot, keepPages);
            }
        }
        return state;
    }
}
