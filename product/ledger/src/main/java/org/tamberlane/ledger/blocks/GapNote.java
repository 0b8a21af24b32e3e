package org.tamberlane.ledger.blocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tamberlane.consensus.storage.Durable;

/**
 * The stretch of a log that may have holes, kept as the name of an empty file beside it. Without one, a start checks only
 * the last file. The new name is durable before the old one goes, and a start that finds both believes the wider.
 */
final class GapNote {
    private static final String PREFIX = "lacking-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9]+)-([0-9]+)");

    private final Path folder;
    private long from = Long.MAX_VALUE;
    private long until;

    GapNote(Path folder) throws IOException {
        this.folder = folder;
        for (Path note : notes()) {
            Matcher name = NAME.matcher(note.getFileName().toString());
            if (name.matches()) {
                from = Math.min(from, Long.parseLong(name.group(1)));
                until = Math.max(until, Long.parseLong(name.group(2)));
            }
        }
    }

    /** Past any offset if there is no gap. */
    synchronized long from() {
        return from;
    }

    synchronized boolean isOpen() {
        return from < until;
    }

    /** Makes it cover this stretch too. */
    synchronized void open(long start, long end) throws IOException {
        if (start < from || end > until) {
            replace(Math.min(start, from), Math.max(end, until));
        }
    }

    /** Every block before {@code offset} has been synced. */
    synchronized void fillTo(long offset) throws IOException {
        if (offset > from) {
            replace(offset < until ? offset : Long.MAX_VALUE, offset < until ? until : 0);
        }
    }

    private void replace(long newFrom, long newUntil) throws IOException {
        Path note = Files.createDirectories(folder).resolve(PREFIX + newFrom + "-" + newUntil);
        if (newFrom < newUntil) {
            Files.write(note, new byte[0]);
            Durable.sync(folder);
        }
        for (Path old : notes()) {
            if (!old.equals(note)) {
                Files.deleteIfExists(old);
            }
        }
        from = newFrom;
        until = newUntil;
    }

    private List<Path> notes() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().startsWith(PREFIX))
                    .toList();
        }
    }
}
