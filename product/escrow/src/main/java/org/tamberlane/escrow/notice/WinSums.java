package org.tamberlane.escrow.notice;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.tamberlane.escrow.message.AccountId;
import org.tamberlane.escrow.message.Claim;
import org.tamberlane.escrow.message.Notice;
import org.tamberlane.escrow.message.PackedNotices;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** What some wins have reserved, by taker and account. It is packed, and the bytes of several may be joined. */
public final class WinSums {
    public static final WinSums NONE = new WinSums(new byte[0]);

    record Owner(long taker, AccountId account) {}

    private final byte[] bytes;

    public WinSums(byte[] bytes) {
        this.bytes = bytes;
    }

    public static WinSums of(List<Notice> wins) {
        Map<Owner, Long> sums = new LinkedHashMap<>();
        for (Notice win : wins instanceof PackedNotices packed ? packed.unpack() : wins) {
            sums.merge(
                    new Owner(win.takenBy().taker(), AccountId.of(win.bid())),
                    win.bid().reservedNanoUsd(),
                    Claim::sum);
        }
        var out = new WireWriter();
        sums.forEach((owner, nanoUsd) -> {
            out.number(owner.taker).number(owner.account.brokerLease());
            out.number(owner.account.campaign())
                    .number(owner.account.generation())
                    .number(nanoUsd);
        });
        return new WinSums(out.toBytes());
    }

    public byte[] bytes() {
        return bytes;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    void forEach(ObjLongConsumer<Owner> action) {
        for (var in = new WireReader(bytes); !in.atEnd(); ) {
            action.accept(new Owner(in.amount(), new AccountId(in.amount(), in.index(), in.index())), in.amount());
        }
    }
}
