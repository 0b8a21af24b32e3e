package org.tamberlane.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tamberlane.system.TestCluster;

/** Damages data folders. */
final class Disks {
    static final Path PRLIMIT = Path.of("/usr/bin/prlimit");

    private Disks() {}

    /** Replaces {@code to}. */
    static void copy(Path from, Path to) throws IOException {
        TestCluster.delete(to);
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    /** The files whose names match, apart from those that the node has already set aside. */
    static List<Path> find(Path disk, String namePattern) throws IOException {
        try (Stream<Path> files = Files.walk(disk)) {
            return files.filter(file -> file.getFileName().toString().matches(namePattern))
                    .filter(file -> !disk.relativize(file).toString().contains("damaged"))
                    .toList();
        }
    }

    /** Flips a byte in the middle of what was written: a log segment ends in unused zeros. */
    static void corrupt(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
        bytes[written / 2] ^= 0x55;
        Files.write(file, bytes);
    }

    /** With a limit of zero every write to a file fails, as on a full disk, and no privilege is needed. */
    static void limitFileSize(ProcessHandle process, String bytes) throws IOException, InterruptedException {
        Process prlimit =
                new ProcessBuilder(PRLIMIT.toString(), "--pid=" + process.pid(), "--fsize=" + bytes + ":").start();
        assertThat(prlimit.waitFor()).as("prlimit's exit code").isZero();
    }
}
