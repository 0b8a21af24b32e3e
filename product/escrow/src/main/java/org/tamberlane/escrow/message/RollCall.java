package org.tamberlane.escrow.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * What a renewal says of the bidders behind it, so that the ledger knows when one is missing, and when all are back.
 *
 * @param names the sum of {@link #hashOf} over a broker's bidders
 * @param hasKeptWins whether any of them keeps wins that had no receipt in time, or that an earlier process left
 * @param lostStampMillis the stamp at which a broker last heard the latest bidder that it has lost, or zero
 */
public record RollCall(int names, boolean hasKeptWins, long lostStampMillis) {
    public static final RollCall NONE = new RollCall(0, false, 0);

    /** A bidder's own, while it keeps wins. */
    public static final RollCall WITH_KEPT_WINS = new RollCall(0, true, 0);

    public static int hashOf(String bidder) {
        var hash = new CRC32C();
        hash.update(bidder.getBytes(UTF_8));
        // The checksums of like names could cancel in a sum.
        return HashCommon.murmurHash3((int) hash.getValue());
    }

    public static void write(WireWriter out, RollCall call) {
        out.number(Integer.toUnsignedLong(call.names)).flag(call.hasKeptWins).number(call.lostStampMillis);
    }

    public static RollCall read(WireReader in) {
        return new RollCall((int) in.amount(), in.flag(), in.amount());
    }
}
