package org.tamberlane.profiles.feed;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.Erasure;
import org.tamberlane.books.command.Members;
import org.tamberlane.campaign.Profile;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * A ledger node's answer to an {@link Ask}.
 *
 * @param refusal empty, or why it says nothing else
 * @param hasAllWins whether it reaches the end of the erasures and of each win log
 * @param wallMillis the books', or zero while they await the time
 * @param fingerprint of the key under which that node hashes ids
 * @param catalog null if the sender has it
 * @param mayLackErasures the books were restored, and some profiles node has yet to hand in its copy
 * @param erased the entries of those wins in it that had several ids, and that an erasure covers
 * @param winsUntil for each erasure, the date up to which it takes stored wins. Empty if those are the erasures' own dates
 */
public record Batch(
        long id,
        String refusal,
        Progress next,
        boolean hasAllWins,
        long wallMillis,
        long fingerprint,
        @Nullable Catalog catalog,
        List<Erasure> erasures,
        List<Impression> impressions,
        List<Members> members,
        boolean mayLackErasures,
        List<ErasedEntry> erased,
        List<Long> winsUntil) {
    private static final Tag<List<Long>> WINS_UNTIL = Tag.ofList(1, WireWriter::number, WireReader::amount);

    public Batch(
            long id,
            String refusal,
            Progress next,
            boolean hasAllWins,
            long wallMillis,
            long fingerprint,
            @Nullable Catalog catalog,
            List<Erasure> erasures,
            List<Impression> impressions,
            List<Members> members,
            boolean mayLackErasures) {
        this(
                id,
                refusal,
                next,
                hasAllWins,
                wallMillis,
                fingerprint,
                catalog,
                erasures,
                impressions,
                members,
                mayLackErasures,
                List.of(),
                List.of());
    }

    /**
     * A win, or an addition to a live list, as an entry of a profile.
     *
     * @param most how many entries with its key a profile needs
     * @param lostFromMillis its bid's time if books that a restore lost may have fed it too, with another notice's date. Else zero
     */
    public record Impression(long user, long head, long tail, int most, long lostFromMillis) {
        public boolean isAddition() {
            return Profile.keptHours(head) == 0;
        }
    }

    /** A win or a link that a store may have from before, with no link left that leads to it from the erased id. */
    public record ErasedEntry(long user, long tail) {}

    public static Batch refusing(long id, String reason) {
        return new Batch(id, reason, Progress.NONE, false, 0, 0, null, List.of(), List.of(), List.of(), false);
    }

    public static Batch ofErasures(long id, Progress next, boolean hasAll, List<Erasure> erasures) {
        return new Batch(id, "", next, hasAll, 0, 0, null, erasures, List.of(), List.of(), false);
    }

    /** For a store that takes only these of its entries and pages. */
    public Batch with(Progress reached, List<Impression> entries, List<Members> pages) {
        return new Batch(
                id,
                refusal,
                reached,
                hasAllWins,
                wallMillis,
                fingerprint,
                catalog,
                erasures,
                entries,
                pages,
                mayLackErasures,
                erased,
                winsUntil);
    }

    public long winsUntilMillis(int place) {
        return winsUntil.isEmpty() ? erasures.get(place).wallMillis() : winsUntil.get(place);
    }

    public byte[] encode() {
        // A node of revision 1 would pass over the live lists' terms, and so keep their members for good.
        boolean hasLiveLists = catalog != null && !catalog.live().isEmpty();
        return new WireWriter()
                .header(hasLiveLists ? Format.header(Format.REVISED, Format.LIVE_AUDIENCES_REVISION) : Format.USERS)
                .inFormat(Format.NEWEST)
                .number(id)
                .text(refusal)
                .record(next, Progress::write)
                .flag(hasAllWins)
                .number(wallMillis)
                .number(fingerprint)
                .optional(catalog, (out, all) -> out.bytes(all.encode()))
                .list(erasures, Erasure::write)
                .list(
                        impressions,
                        (out, each) -> out.number(each.user)
                                .number(each.head)
                                .number(each.tail)
                                .number(each.most))
                .list(members, Members::write)
                .list(impressions, (out, each) -> out.number(each.lostFromMillis))
                .flag(mayLackErasures)
                .list(erased, (out, each) -> out.number(each.user).number(each.tail))
                .tagged(WINS_UNTIL, winsUntil)
                .toBytes();
    }

    public static Batch decode(byte[] frame) {
        var in = new WireReader(frame);
        in.header("answer to a profiles node");
        var batch = new Batch(
                in.number(),
                in.text(),
                in.record(Progress::read),
                in.flag(),
                in.amount(),
                in.number(),
                in.optional(field -> Catalog.decode(field.bytes())),
                in.list(Erasure::read),
                in.list(item -> new Impression(item.number(), item.number(), item.number(), item.index(), 0)),
                in.list(Members::read),
                false);
        return batch.withAdded(in);
    }

    private Batch withAdded(WireReader in) {
        List<Long> millis = in.list(WireReader::amount);
        boolean lacks = in.flag();
        List<ErasedEntry> gone = in.list(item -> new ErasedEntry(item.number(), item.number()));
        List<Impression> dated = new ArrayList<>();
        for (Impression each : impressions) {
            dated.add(new Impression(each.user, each.head, each.tail, each.most, millis.get(dated.size())));
        }
        return new Batch(
                id,
                refusal,
                next,
                hasAllWins,
                wallMillis,
                fingerprint,
                catalog,
                erasures,
                dated,
                members,
                lacks,
                gone,
                in.tagged(WINS_UNTIL));
    }
}
