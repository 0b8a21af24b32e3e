package org.tamberlane.escrow.spool;

import static org.tamberlane.escrow.spool.SpoolFolder.COPY;
import static org.tamberlane.escrow.spool.SpoolFolder.NUMBER_DIGITS;
import static org.tamberlane.escrow.spool.SpoolFolder.PAGE;
import static org.tamberlane.escrow.spool.SpoolFolder.REFUSED;
import static org.tamberlane.escrow.spool.SpoolFolder.SEGMENT;
import static org.tamberlane.escrow.spool.SpoolFolder.SUMS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * A spool's segments by their numbers, which count from 1 whatever their files are called. Those that earlier processes left come
 * first. Their files of refused wins are segments too, with negative numbers.
 */
final class Segments {
    private static final Pattern NUMBERED = Pattern.compile("\\d{" + NUMBER_DIGITS + "}\\..*");

    private final SpoolFolder folder;
    private final Map<Long, Segment> byNumber = new ConcurrentHashMap<>();
    private final List<Long> refused = new ArrayList<>();
    private int inherited;
    private long lastInheritedFile;

    Segments(SpoolFolder folder) throws IOException {
        this.folder = folder;
        List<Path> pages = new ArrayList<>();
        Set<Path> strays = new LinkedHashSet<>();
        for (Path file : folder.files.list(folder.path)) {
            String name = file.getFileName().toString();
            if (NUMBERED.matcher(name).matches() && !name.contains(PAGE)) {
                lastInheritedFile = Long.parseLong(name.substring(0, NUMBER_DIGITS));
            }
            if (name.endsWith(SEGMENT) || Segment.isSetAside(file)) {
                inherit(file);
            } else if (name.endsWith(REFUSED)) {
                var _ = addRefused(Segment.inherit(folder, file));
            } else if (name.endsWith(PAGE)) {
                pages.add(file);
            } else if (name.endsWith(COPY) || name.endsWith(SUMS)) {
                strays.add(file);
            }
        }
        for (Segment segment : byNumber.values()) {
            strays.remove(segment.copy);
            strays.remove(segment.sums.path());
        }
        for (Path page : pages) {
            Path file = folder.fileOf(++lastInheritedFile, SEGMENT);
            folder.files.move(page, file);
            if (strays.remove(SpoolFolder.sibling(page, COPY))) {
                folder.files.move(SpoolFolder.sibling(page, COPY), SpoolFolder.sibling(file, COPY));
            }
            inherit(file);
        }
        for (Path stray : strays) {
            takeOver(stray);
        }
    }

    private void inherit(Path file) throws IOException {
        byNumber.put((long) ++inherited, Segment.inherit(folder, file));
    }

    /** A copy's file may be lost, and a repeat does no harm. But an operator gives refused wins up by deleting their file. */
    private void takeOver(Path stray) throws IOException {
        if (stray.toString().endsWith(COPY) && !stray.toString().endsWith(REFUSED + COPY)) {
            Path file = folder.fileOf(++lastInheritedFile, SEGMENT);
            folder.files.move(stray, file);
            inherit(file);
        } else {
            folder.files.delete(stray);
        }
    }

    int inherited() {
        return inherited;
    }

    /** Returns its number. One thread at a time may call it. */
    long addRefused(Segment segment) {
        refused.add(-1L - refused.size());
        byNumber.put(refused.getLast(), segment);
        return refused.getLast();
    }

    List<Long> refused() {
        return refused;
    }

    /** Makes it if it is new. */
    Segment get(long number) {
        long fileNumber = lastInheritedFile + number - inherited;
        return byNumber.computeIfAbsent(number, _ -> new Segment(folder, folder.fileOf(fileNumber, SEGMENT)));
    }

    /** As {@link Segment#remove}. */
    boolean remove(long number) {
        boolean isGone = get(number).remove();
        if (isGone) {
            byNumber.remove(number);
        }
        return isGone;
    }

    long bytes() {
        long bytes = 0;
        for (Segment segment : byNumber.values()) {
            bytes += segment.length();
        }
        return bytes;
    }
}
