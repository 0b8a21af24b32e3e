package org.tamberlane.books.command;

import org.tamberlane.escrow.wire.WireWriter;

/** One change to a shard's books. A log entry is a list of them. Each but a restore is harmless to repeat. */
public sealed interface Command
        permits GroupCommand,
                TimeCommand,
                LeaseCommand,
                PacerCommand,
                NoticeCommand,
                EditCommand,
                EpochCommand,
                UserCommand {
    /** An admin's command with any other key is applied once, however often it is logged. */
    long NO_KEY = 0;

    CommandType type();

    /** Writes the fields that the writer's format has. */
    void write(WireWriter out);
}
