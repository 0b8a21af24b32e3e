package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Padding;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;
import org.tamberlane.auction.text.Words;

/** A bid request in protobuf, shown to the readers as its JSON would be. Every value has the type that its reader expects. */
public final class ProtobufValues extends Values {
    private static final int IAB_EXT = 99;
    private static final int FIRST_GOOGLE_EXT = 1000;
    private static final int REQUEST_NATIVE = 50;

    private final Padding padding = new Padding();
    private final Tape tape = new Tape(effort);
    private final Text text = new Text();

    /** The entry ahead. */
    private int at;

    public ProtobufValues() {
        super(new Effort());
    }

    @Override
    public void open(byte[] bytes, int offset, int length) {
        read(Wanted.REQUEST, bytes, offset, length);
    }

    @Override
    public void openFeedback(byte[] bytes, int offset, int length) {
        read(Wanted.FEEDBACK, bytes, offset, length);
    }

    @SuppressWarnings("ReferenceEquality")
    private void read(int head, byte[] bytes, int offset, int length) {
        at = 0;
        doubt = false;
        byte[] padded = padding.around(bytes, offset, length);
        tape.read(head, padded, padded == bytes ? offset : 0, length);
    }

    /** Whether it has the IAB's {@code ext} messages. */
    boolean hasIabExts() {
        return tape.has(Field.EXT, number -> number == IAB_EXT);
    }

    boolean hasGoogleExts() {
        return tape.has(Field.EXT, number -> number >= FIRST_GOOGLE_EXT);
    }

    /** Whether it asks for native ads by messages, and not by JSON in a string. */
    boolean hasNativeMessages() {
        return tape.has(Field.REQUEST_NATIVE, number -> number == REQUEST_NATIVE);
    }

    @Override
    public boolean atScalar() {
        return !atObject() && !Entry.is(Entry.LIST, tape.entries[at]);
    }

    @Override
    public boolean atObject() {
        return Entry.is(Entry.MESSAGE, tape.entries[at]);
    }

    @Override
    public boolean atMisshapenObject() {
        return !atObject();
    }

    @Override
    public boolean atHiddenObject() {
        return false;
    }

    @Override
    public void skip() {
        at += Entry.span(tape.entries[at]);
    }

    @Override
    public int position() {
        return at;
    }

    @Override
    public void returnTo(int position) {
        at = position;
    }

    @Override
    public int bytesSince(int position) {
        return Entry.length(tape.entries[position]);
    }

    @Override
    public int firstField() {
        doubt |= !atObject();
        return firstFieldIfObject();
    }

    @Override
    public int firstFieldIfObject() {
        if (!atObject()) {
            skip();
            return Field.NONE;
        }
        at++;
        return nextField();
    }

    @Override
    public int nextField() {
        effort.spend(1);
        long entry = tape.entries[at];
        if (Entry.field(entry) == Field.NONE) {
            at++;
        }
        return Entry.field(entry);
    }

    @Override
    public boolean firstItem() {
        if (!Entry.is(Entry.LIST, tape.entries[at])) {
            return true;
        }
        at++;
        return nextItem();
    }

    @Override
    public boolean nextItem() {
        effort.spend(2);
        return Entry.isItem(tape.entries[at]);
    }

    @Override
    public Text text() {
        long entry = take(Entry.TEXT);
        effort.spend(Entry.length(entry) >>> 3);
        return text.view(tape.bytes, start(entry), Entry.length(entry));
    }

    @Override
    public int flagOrOther(int ifAbsent) {
        if (Entry.is(Entry.TEXT, tape.entries[at])) {
            return flagOf(text(), ifAbsent);
        }
        long value = whole(OTHER);
        return value >>> 1 == 0 ? (int) value : OTHER;
    }

    @Override
    public long decimal(int decimals, long ifAbsent) {
        if (Entry.is(Entry.INT, tape.entries[at])) {
            long whole = Math.clamp(whole(0), -Decimals.MAX, Decimals.MAX);
            return decimals == 0 ? whole : Decimals.scaledUp((double) whole, decimals);
        }
        long entry = take(Entry.DOUBLE);
        double value = entry == 0 ? Double.NaN : Double.longBitsToDouble(Words.whole(tape.bytes, start(entry)));
        doubt |= Double.isNaN(value);
        return Double.isNaN(value) ? ifAbsent : Decimals.scaledUp(value, decimals);
    }

    @Override
    public int integer(int ifAbsent) {
        return Math.clamp(whole(ifAbsent), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private long whole(long ifOther) {
        long entry = take(Entry.INT);
        return entry == 0 ? ifOther : ProtobufWire.varint(tape.bytes, start(entry));
    }

    /** Passes the value ahead, and returns its entry. One of another kind raises a doubt, and gives 0. */
    private long take(int kind) {
        long entry = tape.entries[at];
        if (!Entry.is(kind, entry)) {
            skipInDoubt();
            return 0;
        }
        at++;
        return entry;
    }

    private void skipInDoubt() {
        doubt = true;
        skip();
    }

    private int start(long entry) {
        return tape.origin + Entry.place(entry);
    }
}
