package org.tamberlane.auction.key;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Utf8;
import org.tamberlane.auction.text.Words;

/** Unicode can write a letter such as ü as one character or as two. Names are compared in the composed form, NFC. */
final class Composition {
    private static final Normalizer2 NFC = Normalizer2.getNFCInstance();
    private static final int FIRST_MARK = 0x300;
    private static final int NO = 0;
    private static final int MAYBE = 2;

    private Composition() {}

    /** Whether composing could change that part. It makes no garbage. No name is longer than what is parsed of one. */
    static boolean mayChange(Text text, int from, int to) {
        int previous = 0;
        for (int at = from; at < to && to - from <= Kind.MAX_UNTIDY_BYTES; ) {
            long word = text.word(at);
            boolean ascii = (word & Words.HIGH_BITS) == 0;
            int letter = ascii ? (int) (word >>> (Long.SIZE - Byte.SIZE)) : Utf8.decode(word);
            if (letter >= FIRST_MARK && mayChange(previous, letter)) {
                return true;
            }
            previous = Math.max(letter, 0);
            at += ascii ? Long.BYTES : Utf8.length(letter);
        }
        return false;
    }

    /** Many an ordinary vowel sign joins a few letters, and stays as it is after all others. */
    private static boolean mayChange(int previous, int letter) {
        int check = UCharacter.getIntPropertyValue(letter, UProperty.NFC_QUICK_CHECK);
        int order = NFC.getCombiningClass(letter);
        int before =
                order == 0 ? 0 : UCharacter.getIntPropertyValue(previous, UProperty.TRAIL_CANONICAL_COMBINING_CLASS);
        if (check == NO || before > order) {
            return true;
        }
        // A mark can reach its letter past another mark, and some rare signs are themselves made of two.
        return check == MAYBE
                && (NFC.composePair(previous, letter) >= 0
                        || (order != 0 && NFC.getCombiningClass(previous) != 0)
                        || Character.isSupplementaryCodePoint(letter));
    }

    static Text composed(Text text, int from, int to) {
        Text part = new Text().view(text.bytes(), text.offset() + from, to - from);
        return part.isValidUtf8() ? Text.of(NFC.normalize(part.toString())) : part;
    }
}
