package org.tamberlane.books.command;

import java.util.List;
import org.tamberlane.escrow.wire.Tag;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/**
 * The rows of a keyed file that a command's writes come from. The books store each row once, however its file is cut into
 * commands the next time.
 *
 * @param key the file's
 * @param indexes for each write, its row's place in the file, from zero
 */
public record FileRows(long key, List<Integer> indexes) {
    public static final FileRows NONE = new FileRows(Command.NO_KEY, List.of());

    /** Over twice as many as the admin API takes. */
    private static final int MOST_ROWS = 1 << 20;

    /** Whether it can go with a command of so many writes. */
    public boolean fits(int writes) {
        return equals(NONE)
                || (indexes.size() == writes && indexes.stream().allMatch(index -> index >= 0 && index < MOST_ROWS));
    }

    static Tag<FileRows> tag(int number) {
        return new Tag<>(number, NONE, FileRows::write, FileRows::read);
    }

    private static void write(WireWriter out, FileRows rows) {
        RisingNumbers.write(out.number(rows.key), rows.indexes);
    }

    private static FileRows read(WireReader in) {
        return new FileRows(in.number(), RisingNumbers.read(in));
    }
}
