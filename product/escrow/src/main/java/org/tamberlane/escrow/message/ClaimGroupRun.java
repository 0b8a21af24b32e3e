package org.tamberlane.escrow.message;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The groups of one message of claims. Each has its campaigns as a bitmap or as differences. An instance reads one run. */
final class ClaimGroupRun {
    private int accountsLeft = ClaimGroup.MOST_ACCOUNTS;

    static void write(WireWriter out, ClaimGroup group) {
        out.number(group.brokerLease()).number(group.generation()).money(group.nanoUsd());
        if (group.isDense()) {
            var bitmap = new BitSet();
            group.campaigns().forEach(bitmap::set);
            out.number(0).bytes(bitmap.toByteArray());
            return;
        }
        out.number(group.campaigns().size() + 1L);
        int last = -1;
        for (int campaign : group.campaigns()) {
            out.number(campaign - last - 1L);
            last = campaign;
        }
    }

    ClaimGroup read(WireReader in) {
        var campaigns = new IntArrayList();
        var group = new ClaimGroup(in.amount(), in.index(), WireReader.upTo(Long.MAX_VALUE, in.money()), campaigns);
        int listed = in.index() - 1;
        BitSet bitmap = listed < 0 ? BitSet.valueOf(in.bytes()) : new BitSet();
        accountsLeft -= (int) WireReader.upTo(accountsLeft, listed < 0 ? bitmap.cardinality() : listed);
        bitmap.stream().forEach(campaigns::add);
        for (long last = -1; listed > 0; listed--) {
            last = WireReader.upTo(Integer.MAX_VALUE, last + 1 + in.index());
            campaigns.add((int) last);
        }
        return group;
    }
}
