package org.tamberlane.books.command;

import java.time.DateTimeException;
import java.util.List;
import org.tamberlane.escrow.message.Message;
import org.tamberlane.escrow.message.Wire;
import org.tamberlane.escrow.wire.Format;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.NewerFormatException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Log entries as bytes. */
public final class CommandCodec {
    private static final CommandType[] TYPES = CommandType.values();

    private CommandCodec() {}

    public static byte[] encode(LogEntry entry) {
        return new WireWriter()
                .header(entry.format())
                .records(entry.commands(), (out, command) -> command.write(out.choice(command.type())))
                .toBytes();
    }

    /** In the newest format, so for a shard that may be behind it, use {@link #encode(LogEntry)}. */
    public static byte[] encode(List<Command> commands) {
        return encode(new LogEntry(Format.NEWEST, commands));
    }

    /** Throws {@link MalformedException} unless the bytes are exactly one entry. */
    public static LogEntry decode(byte[] entry) {
        var in = new WireReader(entry);
        int format = in.header("log entry");
        List<Command> commands;
        try {
            commands = in.records(fields -> fields.choice(TYPES).read(fields, format));
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new MalformedException("damaged log entry: " + e.getMessage());
        }
        if (!in.atEnd()) {
            throw new MalformedException("bytes follow the log entry");
        }
        return new LogEntry(format, commands);
    }

    static <M extends Message> M readMessage(WireReader in, Class<M> type) {
        Message message;
        try {
            message = Wire.read(in);
        } catch (NewerFormatException e) {
            throw new MalformedException("a message is newer than its entry: " + e.getMessage());
        }
        if (!type.isInstance(message)) {
            throw new MalformedException("expected a message of type " + type.getSimpleName());
        }
        return type.cast(message);
    }
}
