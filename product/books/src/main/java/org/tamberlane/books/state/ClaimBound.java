package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.NoticeFields;
import org.tamberlane.escrow.message.NoticeMessage.Claims;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Holds a taker to its {@link Claims#partial partial} claims, for the periods whose money only those have kept. An account's
 * kept money is pooled, so the wins that they left out would otherwise take that of other takers.
 */
final class ClaimBound {
    final Claims claims;

    /** It binds the wins of the periods before this one. */
    long endPeriod;

    private final ClaimSums sums;
    private final Map<AccountId, Long> takenNanoUsd = new LinkedHashMap<>();

    ClaimBound(Claims claims) {
        this.claims = claims;
        sums = new ClaimSums(List.of(claims), Long.MAX_VALUE);
    }

    boolean allows(NoticeFields win) {
        AccountId account = accountOf(win);
        return !binds(win) || win.reservedNanoUsd() <= sums.nanoUsd(account) - takenNanoUsd.getOrDefault(account, 0L);
    }

    void take(NoticeFields win) {
        if (binds(win)) {
            takenNanoUsd.merge(accountOf(win), win.reservedNanoUsd(), Claim::sum);
        }
    }

    static void write(WireWriter out, ClaimBound bound) {
        out.number(bound.endPeriod).record(bound.claims, (fields, claims) -> claims.write(fields, fields.format()));
        out.list(bound.takenNanoUsd.entrySet(), (item, each) -> {
            AccountId account = each.getKey();
            item.number(account.brokerLease()).number(account.campaign()).number(account.generation());
            item.number(each.getValue());
        });
    }

    static ClaimBound read(WireReader in, int shard) {
        long endPeriod = in.amount();
        var bound = new ClaimBound(in.record(fields -> Claims.read(fields, shard)));
        bound.endPeriod = endPeriod;
        for (int left = in.index(); left > 0; left--) {
            bound.takenNanoUsd.put(new AccountId(in.amount(), in.index(), in.index()), in.amount());
        }
        return bound;
    }

    private boolean binds(NoticeFields win) {
        return Timeline.periodOf(win.stampMillis()) < endPeriod;
    }

    private static AccountId accountOf(NoticeFields win) {
        return new AccountId(win.brokerLease(), win.campaign(), win.generation());
    }
}
