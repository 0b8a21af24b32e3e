package org.tamberlane.bidder.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.escrow.wallet.WindowNotes.Note;

class WindowNotesFileTest {
    @Test
    void noDamagedByteLosesANote(@TempDir Path dir) throws Exception {
        List<Note> notes = List.of(new Note(5, 12, 1_000, BitSet.valueOf(new long[] {77})));
        var disk = new WindowNotesFile(0, dir, Runnable::run);
        disk.save(notes).get();

        Path file = dir.resolve("shard-0.windows");
        byte[] sound = Files.readAllBytes(file);
        for (int place = 0; place < sound.length; place++) {
            byte[] damaged = sound.clone();
            damaged[place] ^= 4;
            Files.write(file, damaged);
            assertThat(disk.inherited()).isEqualTo(notes);
        }
    }
}
