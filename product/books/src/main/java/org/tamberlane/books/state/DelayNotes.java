package org.tamberlane.books.state;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tamberlane.books.command.PacerCommand.NoteDelays;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** The pacer's latest note for each exchange and length of hold. */
public final class DelayNotes {
    /** Past this the stalest is dropped. */
    private static final int MOST = 1_000;

    private record Key(int exchangeMark, long holdMillis) {}

    private final SequencedMap<Key, NoteDelays> notes = new LinkedHashMap<>();

    public @Nullable NoteDelays get(int exchangeMark, long holdMillis) {
        return notes.get(new Key(exchangeMark, holdMillis));
    }

    void add(NoteDelays note) {
        notes.putLast(new Key(note.exchangeMark(), note.holdMillis()), note);
        if (notes.size() > MOST) {
            notes.pollFirstEntry();
        }
    }

    void write(WireWriter out) {
        out.records(notes.values(), (item, note) -> note.write(item));
    }

    void read(WireReader in) {
        in.records(NoteDelays::read).forEach(this::add);
    }
}
