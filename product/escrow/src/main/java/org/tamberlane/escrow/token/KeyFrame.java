package org.tamberlane.escrow.token;

import java.util.List;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Signing keys, each by its id and the fingerprint of its value. A bidder sends its own to a broker, which answers with
 * those that other bidders have vouched for. It shares the links of the lease protocol.
 *
 * @param vouches whether the bidder has settled on these values, and is not only asking
 */
public record KeyFrame(List<Key> keys, boolean vouches) {
    public record Key(int id, String fingerprint) {}

    /** No other frame on these links starts with this number, which takes one byte. */
    private static final int MARK = 52;

    private static final byte MARK_BYTE = new WireWriter().number(MARK).toBytes()[0];
    private static final int MOST_KEYS = 4_096;

    public static boolean is(byte[] frame) {
        return frame.length > 0 && frame[0] == MARK_BYTE;
    }

    public byte[] encode() {
        return new WireWriter()
                .number(MARK)
                .list(keys, (out, key) -> out.number(key.id).text(key.fingerprint))
                .flag(vouches)
                .toBytes();
    }

    public static KeyFrame decode(byte[] frame) {
        var in = new WireReader(frame).expectVersion("key mark", MARK);
        return new KeyFrame(in.list(MOST_KEYS, each -> new Key(each.index(), each.text())), in.flag());
    }

    /** Whether it has this key's id, and only with other values. */
    public boolean contradicts(Key key) {
        return !keys.contains(key) && keys.stream().anyMatch(each -> each.id == key.id);
    }
}
