package org.tamberlane.books.history;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.tamberlane.campaign.Group;
import org.tamberlane.campaign.codec.GroupCodec;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The head of the chain of one advertiser's or order's changes. Any thread may keep it. */
public final class GroupChanges {
    public static final GroupChanges NONE = new GroupChanges(Chain.EMPTY);

    private final Chain chain;

    /** @param before null for a creation */
    public record Change(
            String actor,
            long wallMillis,
            LocalDate day,
            @Nullable Group before,
            Group after) {
        private void write(WireWriter out) {
            out.text(actor)
                    .number(wallMillis)
                    .optional(before, (item, group) -> item.bytes(GroupCodec.encode(group)))
                    .bytes(GroupCodec.encode(after));
        }

        private static Change read(LocalDate day, WireReader in) {
            return new Change(
                    in.text(),
                    in.amount(),
                    day,
                    in.optional(item -> GroupCodec.decode(item.bytes())),
                    GroupCodec.decode(in.bytes()));
        }
    }

    private GroupChanges(Chain chain) {
        this.chain = chain;
    }

    public GroupChanges add(History history, int format, int group, Change change) {
        return new GroupChanges(chain.add(history, format, Chain.Kind.GROUP_CHANGE, group, change.day, change::write));
    }

    /** Those between two dates, both included, oldest first. Each is read from the log in its turn, so let go of the books first. */
    public Iterable<Change> between(History history, LocalDate from, LocalDate to) {
        HistoryLog log = history.log();
        long firstShown = history.firstShown();
        // A group's date goes back with a move west, as well as with the time.
        return () -> chain.find(log, firstShown, from, to, false)
                .longStream()
                .mapToObj(address -> Chain.readRecord(log, address, Change::read))
                .iterator();
    }

    public static void write(WireWriter out, GroupChanges changes) {
        Chain.write(out, changes.chain);
    }

    public static GroupChanges read(WireReader in) {
        return new GroupChanges(Chain.read(in));
    }
}
