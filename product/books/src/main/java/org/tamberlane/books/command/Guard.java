package org.tamberlane.books.command;

import static java.util.Collections.disjoint;

import java.util.HashSet;
import java.util.Set;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.campaign.json.NamedFields;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a write asks of the campaign at its commit, beside its version and its command's fence.
 *
 * @param seen what it was planned against
 * @param named the parts that its sender set, which may be fewer than it carries
 * @param pinned of these, the status and the amounts must still be as seen
 * @param refusesSteep it raises no amount steeply
 * @param yields in format 6, it loosens nothing that may have been set since it was planned
 * @param kept in these the stored campaign must agree with the one that the write carries
 * @param refusesOvertaken it changes nothing if what it names was set since its command's fence
 */
public record Guard(
        Limits seen,
        Set<Part> named,
        Set<Part> pinned,
        boolean refusesSteep,
        boolean yields,
        NamedFields kept,
        boolean refusesOvertaken) {
    static final Tag<NamedFields> KEPT = new Tag<>(
            1,
            NamedFields.NONE,
            (out, fields) -> out.list(fields.paths(), WireWriter::text),
            in -> new NamedFields(in.list(WireReader::text)));
    private static final Tag<Boolean> REFUSES_OVERTAKEN = Tag.ofFlag(2);

    public Guard(Limits seen, Set<Part> named, Set<Part> pinned, boolean refusesSteep, boolean yields) {
        this(seen, named, pinned, refusesSteep, yields, NamedFields.NONE, false);
    }

    public Guard pinning(Set<Part> more) {
        Set<Part> all = new HashSet<>(pinned);
        all.addAll(more);
        return new Guard(seen, named, all, refusesSteep, yields, kept, refusesOvertaken);
    }

    public boolean allows(PackedCampaign stored, PackedCampaign wanted) {
        Limits before = Limits.of(stored);
        return disjoint(pinned, before.otherThan(seen))
                && !(refusesSteep && Limits.of(wanted).risesSteeplyFrom(before));
    }

    static void write(WireWriter out, Guard guard) {
        Part.write(out.record(guard.seen, Limits::write), guard.pinned);
        out.flag(false).flag(guard.refusesSteep);
        Part.write(out, guard.named);
        out.tagged(KEPT, guard.kept).tagged(REFUSES_OVERTAKEN, guard.refusesOvertaken);
    }

    static Guard read(WireReader in) {
        Limits seen = in.record(Limits::read);
        Set<Part> pinned = Part.read(in);
        boolean yields = in.flag();
        boolean refusesSteep = in.flag();
        Set<Part> named = in.more() ? Part.read(in) : Part.ALL;
        return new Guard(seen, named, pinned, refusesSteep, yields, in.tagged(KEPT), in.tagged(REFUSES_OVERTAKEN));
    }
}
