package org.tamberlane.auction.key;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import org.tamberlane.auction.json.Text;
import org.tamberlane.auction.json.Utf8;
import org.tamberlane.auction.json.Words;

/** Unicode can write a letter such as ü as one character or as two. Names are compared in the composed form, NFC. */
final class Composition {
    private static final Normalizer2 NFC = Normalizer2.getNFCInstance();
    private static final int FIRST_MARK = 0x300;
    private static final int YES = 1;

    private Composition() {}

    /** Whether composing could change that part. It makes no garbage. No name is longer than what is parsed of one. */
    static boolean mayChange(Text text, int from, int to) {
        for (int at = from; at < to && to - from <= Kind.MAX_UNTIDY_BYTES; ) {
            long word = text.word(at);
            boolean ascii = (word & Words.HIGH_BITS) == 0;
            int letter = ascii ? 0 : Utf8.decode(word);
            if (letter >= FIRST_MARK && UCharacter.getIntPropertyValue(letter, UProperty.NFC_QUICK_CHECK) != YES) {
                return true;
            }
            at += ascii ? Long.BYTES : Utf8.length(letter);
        }
        return false;
    }

    static Text composed(Text text, int from, int to) {
        Text part = new Text().view(text.bytes(), text.offset() + from, to - from);
        return part.isValidUtf8() ? Text.of(NFC.normalize(part.toString())) : part;
    }
}
