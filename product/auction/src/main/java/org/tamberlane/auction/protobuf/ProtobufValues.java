package org.tamberlane.auction.protobuf;

import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.protobuf.Member.ValueType;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Text;
import org.tamberlane.auction.text.Values;

/** A bid request in protobuf, shown to the readers as its JSON would be. Every value has the type that its reader expects. */
public final class ProtobufValues extends Values {
    private static final int IAB_EXT = 99;
    private static final int FIRST_GOOGLE_EXT = 1000;
    private static final int REQUEST_NATIVE = 50;

    private final Tree tree = new Tree(effort);
    private final Text text = new Text();

    /** The node ahead, or the one that was read last. */
    private int at;

    /** Whether that node stands for its whole list. */
    private boolean atList;

    public ProtobufValues() {
        super(new Effort());
    }

    @Override
    public void open(byte[] bytes, int offset, int length) {
        parse(Shape.BID_REQUEST, bytes, offset, length);
    }

    @Override
    public void openFeedback(byte[] bytes, int offset, int length) {
        parse(Shape.FEEDBACK_OF_REQUEST, bytes, offset, length);
    }

    private void parse(Shape shape, byte[] bytes, int offset, int length) {
        returnTo(Tree.ROOT);
        doubt = false;
        tree.parse(shape, bytes, offset, length);
    }

    /** Whether it has the IAB's {@code ext} messages. */
    public boolean hasIabExts() {
        return tree.has(Field.EXT, number -> number == IAB_EXT);
    }

    public boolean hasGoogleExts() {
        return tree.has(Field.EXT, number -> number >= FIRST_GOOGLE_EXT);
    }

    /** Whether it asks for native ads by messages, and not by JSON in a string. */
    public boolean hasNativeMessages() {
        return tree.has(Field.REQUEST_NATIVE, number -> number == REQUEST_NATIVE);
    }

    @Override
    public boolean atScalar() {
        return !atList && tree.type(at) != ValueType.MESSAGE;
    }

    @Override
    public boolean atObject() {
        return !atList && tree.type(at) == ValueType.MESSAGE;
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
    public void skip() {}

    @Override
    public int position() {
        return at;
    }

    @Override
    public void returnTo(int position) {
        at = position;
        atList = false;
    }

    @Override
    public int bytesSince(int position) {
        return tree.length(position);
    }

    @Override
    public int firstField() {
        doubt |= !atObject();
        return firstFieldIfObject();
    }

    @Override
    public int firstFieldIfObject() {
        effort.spend(1);
        return atList || tree.firstField(at) == Tree.NONE ? Field.NONE : moveTo(tree.firstField(at));
    }

    @Override
    public int nextField() {
        effort.spend(1);
        int next = tree.nextField(at);
        if (next < 0) {
            returnTo(~next);
            return Field.NONE;
        }
        return moveTo(next);
    }

    private int moveTo(int field) {
        at = field;
        atList = tree.isRepeated(field);
        return tree.field(field);
    }

    @Override
    public boolean firstItem() {
        effort.spend(2);
        atList = false;
        return true;
    }

    @Override
    public boolean nextItem() {
        effort.spend(2);
        int next = tree.nextItem(at);
        at = next < 0 ? ~next : next;
        return next >= 0;
    }

    @Override
    public Text text() {
        boolean isText = isAt(ValueType.TEXT);
        effort.spend(tree.length(at) >>> 3);
        return text.view(tree.bytes, isText ? (int) tree.value(at) : 0, isText ? tree.length(at) : 0);
    }

    @Override
    public int flagOrOther(int ifAbsent) {
        if (tree.type(at) == ValueType.TEXT) {
            return flagOf(text(), ifAbsent);
        }
        return isAt(ValueType.INT) && tree.value(at) >>> 1 == 0 ? (int) tree.value(at) : OTHER;
    }

    @Override
    public long decimal(int decimals, long ifAbsent) {
        if (!atList && tree.type(at) == ValueType.INT) {
            long whole = Math.clamp(tree.value(at), -Decimals.MAX, Decimals.MAX);
            return decimals == 0 ? whole : Decimals.scaledUp((double) whole, decimals);
        }
        double value = isAt(ValueType.DOUBLE) ? Double.longBitsToDouble(tree.value(at)) : Double.NaN;
        doubt |= Double.isNaN(value);
        return Double.isNaN(value) ? ifAbsent : Decimals.scaledUp(value, decimals);
    }

    @Override
    public int integer(int ifAbsent) {
        return isAt(ValueType.INT) ? Math.clamp(tree.value(at), Integer.MIN_VALUE, Integer.MAX_VALUE) : ifAbsent;
    }

    /** If not, it raises a doubt. */
    private boolean isAt(ValueType type) {
        boolean isAt = !atList && tree.type(at) == type;
        doubt |= !isAt;
        return isAt;
    }
}
