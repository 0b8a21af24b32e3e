package org.tamberlane.escrow.message;

import org.tamberlane.escrow.message.LeaseMessage.Renewal;
import org.tamberlane.escrow.message.NoticeMessage.BidsSent;
import org.tamberlane.escrow.message.NoticeMessage.Notices;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * Messages as bytes: the oldest format that can read them, then a record of shard, type and the fields in their
 * declared order. Spools and log entries hold messages too, so those of the first formats are still read.
 */
public final class Wire {
    private static final MessageType[] TYPES = MessageType.values();

    private Wire() {}

    public static byte[] encode(Message message) {
        return encode(message, Format.RECORDS);
    }

    /** For a reader that is known to have at least this format. */
    public static byte[] encode(Message message, int readersFormat) {
        return write(new WireWriter(), message, readersFormat).toBytes();
    }

    /**
     * For a spool. A release that meets a later format there forwards none of that file, and claims its money without end. So
     * what format 9 added goes under format 8, where such a release finds an unknown field, and sets only that record aside.
     */
    public static byte[] encodeForSpool(Notices batch) {
        int format = batch.notices().leastFormat();
        return format == Format.REVISED
                ? write(new WireWriter(), batch, Format.OLDEST_LIVE, format).toBytes()
                : encode(batch, Format.JOINED_RUNS);
    }

    /** @throws MalformedException unless the bytes are exactly one message */
    public static Message decode(byte[] bytes) {
        var in = new WireReader(bytes);
        Message message = read(in);
        if (!in.atEnd()) {
            throw new MalformedException("bytes follow the message");
        }
        return message;
    }

    public static WireWriter write(WireWriter out, Message message) {
        return write(out, message, Format.RECORDS);
    }

    public static WireWriter write(WireWriter out, Message message, int readersFormat) {
        int format = switch (message) {
            case BidsSent _ -> Format.SOURCES;
            case Notices batch -> Math.max(readersFormat, batch.notices().leastFormat());
            case Renewal _ -> Math.max(readersFormat, Format.RECORDS);
            default -> Format.RECORDS;
        };
        boolean hasFees = message instanceof Notices batch && batch.notices().hasFees();
        return write(out, message, hasFees ? Format.header(format, Format.FEES_REVISION) : format, format);
    }

    private static WireWriter write(WireWriter out, Message message, int header, int format) {
        return out.number(header)
                .record(
                        message,
                        (fields, _) ->
                                message.write(fields.number(message.shard()).choice(message.type()), format));
    }

    public static Message read(WireReader in) {
        return read(in, false);
    }

    /** Reads the message that another one carries. */
    static Message readPassedOn(WireReader in) {
        return read(in, true);
    }

    private static Message read(WireReader in, boolean passedOn) {
        int format = in.header("message");
        return in.record(fields -> {
            int shard = fields.index();
            MessageType type = fields.choice(TYPES);
            if (passedOn && (type == MessageType.FORWARD || type == MessageType.RETURN)) {
                throw new MalformedException("a message is passed on twice");
            }
            return type.read(fields, shard, format);
        });
    }
}
