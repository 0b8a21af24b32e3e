package org.tamberlane.profiles;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.tamberlane.profiles.feed.Catalog;

/** The lists that this node last put in force. A store that was set back has older ones, which must not come back. */
record LastCatalog(Path file) {
    /** Empty if the file is missing or damaged, which costs only the old lists of replacements that are loading. */
    Catalog read() {
        try {
            byte[] bytes = Files.readAllBytes(file);
            Catalog catalog = Catalog.decode(bytes);
            return Arrays.equals(catalog.encode(), bytes) ? catalog : Catalog.EMPTY;
        } catch (IOException | RuntimeException _) {
            return Catalog.EMPTY;
        }
    }

    void write(Catalog catalog) throws IOException {
        Files.write(file, catalog.encode(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    }
}
