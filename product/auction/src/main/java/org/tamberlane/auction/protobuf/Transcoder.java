package org.tamberlane.auction.protobuf;

import java.util.Objects;
import org.tamberlane.auction.json.Field;
import org.tamberlane.auction.json.JsonValues;
import org.tamberlane.auction.text.Decimals;
import org.tamberlane.auction.text.Effort;
import org.tamberlane.auction.text.Output;
import org.tamberlane.auction.text.Text;

/** Turns OpenRTB's JSON into protobuf, and leaves out what has no number there. Belongs to one thread. */
public final class Transcoder {
    private static final int DECIMALS = 9;
    private static final double SCALE = 1e9;
    private static final int NATIVE_MARKUP = 4;
    private static final Member MARKUP_TYPE = ofBid("mtype");
    private static final Member MARKUP = ofBid("adm");
    private static final Member GOOGLE_EXT = ofBid("ext");
    private static final Member NATIVE_MESSAGE = ofBid("adm_native");

    private final Effort effort = new Effort();
    private final JsonValues document = new JsonValues(effort);
    private final JsonValues markup = new JsonValues(effort);
    private final ProtobufOutput out = new ProtobufOutput();
    private boolean iabExts;
    private boolean bothExts;
    private boolean nativeMessages;
    private long markupType;

    /** Answers in the way that this request was written. */
    public void follow(ProtobufValues request) {
        iabExts = request.hasIabExts();
        bothExts = iabExts && request.hasGoogleExts();
        nativeMessages = request.hasNativeMessages();
    }

    /** The result is valid until the next call. */
    public Output<?> transcode(Shape shape, byte[] json, int offset, int length) {
        effort.allow(Long.MAX_VALUE);
        out.clear();
        document.open(json, offset, length);
        writeFields(shape, document);
        return out;
    }

    private void writeFields(Shape shape, JsonValues in) {
        for (Text name = in.nextName(); name != null; name = in.nextName()) {
            Member member = shape.find(name, iabExts);
            if (member == null && shape == NATIVE_MESSAGE.shape() && name.is("native")) {
                writeFields(shape, in);
            } else if (member == null) {
                in.skip();
            } else if (bothExts && member.field() == Field.EXT) {
                int position = in.position();
                write(member, in);
                in.returnTo(position);
                write(GOOGLE_EXT, in);
            } else if (member.repeated()) {
                for (boolean more = in.firstItem(); more; more = in.nextItem()) {
                    write(member, in);
                }
            } else {
                write(member, in);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void write(Member member, JsonValues in) {
        if (member.type() == Member.ValueType.MESSAGE ? !in.atObject() : !in.atScalar()) {
            in.skip();
            return;
        }
        switch (member.type()) {
            case INT -> writeInteger(member, in.text());
            case DOUBLE -> out.real(member, readDouble(in));
            case TEXT -> {
                Text text = in.text();
                if (member == MARKUP && markupType == NATIVE_MARKUP && nativeMessages) {
                    markup.open(text.bytes(), text.offset(), text.length());
                    write(NATIVE_MESSAGE, markup);
                } else {
                    out.text(member, text);
                }
            }
            case MESSAGE -> {
                int start = out.open(member);
                writeFields(member.shape(), in);
                out.close(start);
            }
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

    /** The nearest double, for nine decimals of up to nine million, and for whole numbers beyond. */
    private static double readDouble(JsonValues in) {
        int position = in.position();
        long scaled = in.decimal(DECIMALS, 0);
        if (scaled > -(1L << Double.PRECISION) && scaled < 1L << Double.PRECISION) {
            return scaled / SCALE;
        }
        in.returnTo(position);
        return (double) in.decimal(0, 0);
    }
}
