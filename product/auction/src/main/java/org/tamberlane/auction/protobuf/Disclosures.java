package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.MalformedRequest;

/** Looks for a {@code dsa} in an extension that can't be read. No fault beside it may hide that a disclosure is required. */
final class Disclosures {
    private static final int DSA_REQUIRED_TAG = 1 << ProtobufWire.TYPE_BITS | ProtobufWire.VARINT;

    private Disclosures() {}

    /** For the extension that has this head and this range of bytes. */
    static boolean mayBeRequired(int head, byte[] bytes, int from, int to) {
        int[] wanted = Wanted.in(head);
        try {
            for (int at = from; at < to; ) {
                long tagged = ProtobufWire.tag(bytes, at, to);
                int tag = ProtobufWire.value(tagged);
                if (isDsa(wanted, tag)) {
                    return true;
                }
                at = ProtobufWire.next(ProtobufWire.pass(tag, bytes, ProtobufWire.next(tagged), to));
            }
            return false;
        } catch (MalformedRequest _) {
            return hasTagsOfDsa(wanted, bytes, from, to);
        }
    }

    /**
     * Searches bytes that can't be parsed for the tag of a {@code dsa}, and after it that of its {@code dsarequired}. The
     * second is a control character, so text is not taken for one. A tag may be padded to several bytes.
     */
    private static boolean hasTagsOfDsa(int[] wanted, byte[] bytes, int from, int to) {
        boolean isInDsa = false;
        for (int at = from; at < to; at++) {
            int tag = bytes[at] & 0x7f;
            if (isInDsa && tag == DSA_REQUIRED_TAG) {
                return true;
            }
            isInDsa |= isDsa(wanted, tag);
        }
        return false;
    }

    private static boolean isDsa(int[] wanted, int tag) {
        int head = Wanted.head(wanted, tag);
        return head > 0 && Entry.field(head) == Field.DSA;
    }
}
