package org.tamberlane.escrow.message;

import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What some of a bidder's uncommitted wins have reserved in one account.
 *
 * @param fromStampMillis none of their bids is older, so they need nothing kept while that stamp's period is open
 */
public record Claim(AccountId account, long nanoUsd, long fromStampMillis) {
    /** For bids of any age. */
    public Claim(AccountId account, long nanoUsd) {
        this(account, nanoUsd, 0);
    }

    public Claim less(long settledNanoUsd) {
        return new Claim(account, nanoUsd - Math.min(nanoUsd, settledNanoUsd), fromStampMillis);
    }

    /** A claim is only an upper bound, so a sum of them may stop at the largest amount. */
    public static long sum(long nanoUsd, long moreNanoUsd) {
        return nanoUsd + Math.min(moreNanoUsd, Long.MAX_VALUE - nanoUsd);
    }

    static void write(WireWriter out, Claim claim) {
        AccountId account = claim.account();
        out.number(account.brokerLease())
                .number(account.campaign())
                .number(account.generation())
                .number(claim.nanoUsd());
        if (out.fills() || claim.fromStampMillis() > 0) {
            out.number(claim.fromStampMillis());
        }
    }

    static Claim read(WireReader in) {
        return new Claim(new AccountId(in.amount(), in.index(), in.index()), in.amount(), in.more() ? in.amount() : 0);
    }
}
