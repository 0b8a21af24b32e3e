package org.tamberlane.auction.protobuf;

import java.util.Objects;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.SoundJson;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;

/** Turns OpenRTB's JSON, which must be valid, into protobuf, and leaves out what has no number there. Belongs to one thread. */
public final class Transcoder {
    private static final int DECIMALS = 9;
    private static final double SCALE = 1e9;
    private static final int NATIVE_MARKUP = 4;
    private static final Member MARKUP_TYPE = ofBid("mtype");
    private static final Member MARKUP = ofBid("adm");
    private static final Member GOOGLE_EXT = ofBid("ext");
    private static final Member NATIVE_MESSAGE = ofBid("adm_native");

    private final SoundJson document = new SoundJson();
    private final SoundJson markup = new SoundJson();
    private final ProtobufOutput out = new ProtobufOutput();
    private final ProtobufValues request;
    private long markupType;

    /** Writes Google's extensions, and native ads as JSON. */
    public Transcoder() {
        this(new ProtobufValues());
    }

    /** Answers in the way in which the request last read was written. */
    public Transcoder(ProtobufValues request) {
        this.request = request;
    }

    /** The result is valid until the next call. */
    public Output<?> transcode(Shape shape, byte[] json, int offset, int length) {
        out.clear();
        document.open(json, offset, length);
        writeFields(shape, document);
        return out;
    }

    private void writeFields(Shape shape, SoundJson in) {
        in.enter();
        for (Text name = in.nextName(); name != null; name = in.nextName()) {
            Member member = shape.find(name, false);
            if (member == null && shape == NATIVE_MESSAGE.shape() && name.is("native")) {
                writeFields(shape, in);
            } else if (member == null) {
                in.skip();
            } else if (member.repeated() && in.atArray()) {
                for (in.enter(); !in.leave(); ) {
                    write(member, in);
                }
            } else if (member.field() == Field.EXT && request.hasIabExts()) {
                int position = in.position();
                write(Objects.requireNonNull(shape.find(name, true)), in);
                if (request.hasGoogleExts()) {
                    in.returnTo(position);
                    write(GOOGLE_EXT, in);
                }
            } else {
                write(member, in);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void write(Member member, SoundJson in) {
        if (member.type() == Member.ValueType.MESSAGE ? !in.atObject() : !in.atScalar()) {
            in.skip();
        } else if (member.type() == Member.ValueType.MESSAGE) {
            int start = out.open(member);
            writeFields(member.shape(), in);
            out.close(start);
        } else if (member == MARKUP && markupType == NATIVE_MARKUP && request.hasNativeMessages()) {
            Text json = in.scalar();
            markup.open(json.bytes(), json.offset(), json.length());
            write(NATIVE_MESSAGE, markup);
        } else {
            writeScalar(member, in.scalar());
        }
    }

    private void writeScalar(Member member, Text value) {
        if (member.type() == Member.ValueType.TEXT) {
            out.text(member, value);
        } else if (member.type() == Member.ValueType.INT) {
            writeInteger(member, value);
        } else {
            // The nearest double, for nine decimals of up to nine million, and for whole numbers beyond.
            long scaled = scaled(value, DECIMALS);
            out.real(member, Math.abs(scaled) < 1L << Double.PRECISION ? scaled / SCALE : (double) scaled(value, 0));
        }
    }

    /** A flag is 0 or 1, and any other word is left out. */
    @SuppressWarnings("ReferenceEquality")
    private void writeInteger(Member member, Text text) {
        long value = text.is("true") ? 1 : text.is("false") ? 0 : Decimals.scaled(text, 0, true);
        if (value != Decimals.NOT_A_NUMBER) {
            markupType = member == MARKUP_TYPE ? value : markupType;
            out.integer(member, value);
        }
    }

    private static Member ofBid(String name) {
        return Objects.requireNonNull(Shape.named("Bid").find(Text.of(name), false));
    }

    private static long scaled(Text number, int decimals) {
        long value = Decimals.scaled(number, decimals, true);
        return value == Decimals.NOT_A_NUMBER ? 0 : value;
    }
}
