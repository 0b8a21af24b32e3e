package org.tamberlane.profiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.tamberlane.escrow.wire.MalformedException;
import org.tamberlane.escrow.wire.WireReader;
import org.tamberlane.escrow.wire.WireWriter;

/** Keeps {@link Held} for a rebuild. It only shares out room, and so is never synced, and no fault of it stops the feed. */
record HeldFile(Path file) {
    private static final Logger LOG = LoggerFactory.getLogger(HeldFile.class);

    Held read() {
        if (!Files.exists(file)) {
            return Held.NONE;
        }
        try {
            var in = new WireReader(Files.readAllBytes(file));
            return new Held(in.number(), in.amount(), in.amount(), Set.copyOf(in.list(WireReader::number)));
        } catch (IOException | MalformedException e) {
            LOG.warn("Cannot read {}, so a crowded store that is rebuilt may drop members: {}", file, e.toString());
            return Held.NONE;
        }
    }

    void write(Held held) {
        var out = new WireWriter().number(held.epoch()).number(held.row()).number(held.wallMillis());
        try {
            Files.write(file, out.list(held.lacking(), WireWriter::number).toBytes());
        } catch (IOException e) {
            LOG.warn("Cannot write {}, so a crowded store that is rebuilt may drop members: {}", file, e.toString());
        }
    }
}
