package org.tamberlane.books.command;

import static java.util.Collections.disjoint;

import java.util.Set;
import org.tamberlane.books.command.Merge.Part;
import org.tamberlane.campaign.codec.PackedCampaign;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Which of the writes that came between a write's plan and its commit make it stale.
 *
 * @param seen what it was planned against
 * @param pinned these must still be as seen
 * @param yields it loosens nothing that may have been set since
 * @param refusesSteep it raises no amount steeply
 */
public record Guard(Limits seen, Set<Part> pinned, boolean yields, boolean refusesSteep) {
    public boolean allows(long seenVersion, PackedCampaign stored, PackedCampaign wanted) {
        Limits before = Limits.of(stored);
        Limits after = Limits.of(wanted);
        Set<Part> changed = before.otherThan(seen);
        // Two writes can change a setting and put it back.
        Set<Part> mayBeSet = stored.version() - seenVersion > 1 ? Set.of(Part.values()) : changed;
        return disjoint(pinned, changed)
                && (!yields || disjoint(mayBeSet, after.looserThan(before)))
                && !(refusesSteep && after.risesSteeplyFrom(before));
    }

    static void write(WireWriter out, Guard guard) {
        out.record(guard.seen, Limits::write)
                .list(guard.pinned.stream().sorted().toList(), WireWriter::choice)
                .flag(guard.yields)
                .flag(guard.refusesSteep);
    }

    static Guard read(WireReader in) {
        return new Guard(
                in.record(Limits::read), Set.copyOf(in.list(item -> item.choice(Part.values()))), in.flag(), in.flag());
    }
}
