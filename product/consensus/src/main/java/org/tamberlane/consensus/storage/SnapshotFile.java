package org.tamberlane.consensus.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/**
 * One snapshot on the disk.
 *
 * @param checksum empty if the file beside it is missing or makes no sense
 */
record SnapshotFile(Path file, TermIndex through, Optional<MD5Hash> checksum) {
    private static final String NAME = "snapshot\\.[0-9]{1,18}_[0-9]{1,18}";
    private static final int BUFFER_BYTES = 1 << 18;

    /** The newest comes first. */
    static List<SnapshotFile> list(Path folder) throws IOException {
        List<SnapshotFile> all = new ArrayList<>();
        for (Path file : Lookups.list(folder, NAME)) {
            String text = new String(Lookups.read(checksumFileOf(file)).orElse(new byte[0]), ISO_8859_1);
            Matcher line = Pattern.compile("([0-9a-f]{32}) [ *]"
                            + Pattern.quote(file.getFileName().toString()))
                    .matcher(text.trim());
            all.add(new SnapshotFile(
                    file,
                    SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file.toFile()),
                    line.matches() ? Optional.of(MD5Hash.newInstance(line.group(1))) : Optional.empty()));
        }
        all.sort(Comparator.comparingLong(each -> -each.through.getIndex()));
        return all;
    }

    /** Ratis's own function overflows at 2 GiB. */
    static MD5Hash checksumOf(Path file) throws IOException {
        MessageDigest digest = MD5FileUtil.newMD5();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        }
        return MD5Hash.newInstance(digest.digest());
    }

    /** Reads all of it. */
    boolean isSound() throws IOException {
        return checksum.isPresent() && checksum.get().equals(checksumOf(file));
    }

    /** It goes before its checksum does, so that no crash leaves it without one. */
    List<Path> files() {
        return List.of(file, checksumFileOf(file));
    }

    private static Path checksumFileOf(Path file) {
        return file.resolveSibling(file.getFileName() + MD5FileUtil.MD5_SUFFIX);
    }
}
