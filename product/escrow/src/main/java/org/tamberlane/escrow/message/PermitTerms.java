package org.tamberlane.escrow.message;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a reply lets its holder do.
 *
 * @param nanos how long it may bid, counted from when it sent the renewal
 * @param stampMillis the ledger time at which that runs out, at the latest
 * @param loggedStampMillis never more than a bidder's permit ahead of ledger time, which stands still in an election
 *     while the stamps go on
 * @param embargoed the campaigns that it must not bid for, as an edit to them is under way
 */
public record PermitTerms(long nanos, long stampMillis, long loggedStampMillis, List<Integer> embargoed) {
    public PermitTerms(long nanos, long stampMillis) {
        this(nanos, stampMillis, stampMillis, List.of());
    }

    static void write(WireWriter out, PermitTerms permit) {
        out.number(permit.nanos()).number(permit.stampMillis()).number(permit.loggedStampMillis());
        out.list(permit.embargoed(), (item, campaign) -> item.number(campaign));
    }

    static PermitTerms read(WireReader in) {
        return new PermitTerms(in.amount(), in.amount(), in.amount(), in.list(WireReader::index));
    }
}
