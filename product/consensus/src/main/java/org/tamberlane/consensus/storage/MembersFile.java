package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;

/**
 * Ratis's file with the last list of members that a replica has applied. It has no checksum, and once the log is trimmed
 * the members are nowhere else. So a copy with a CRC32C is kept, and each start goes by that. Safe for any thread.
 */
public final class MembersFile {
    private final Path original;
    private final Path copy;
    private boolean isProtected;

    MembersFile(Path original, Path copy) {
        this.original = original;
        this.copy = copy;
    }

    /** None before the first leader. The node may be running. */
    List<String> names() throws IOException {
        Optional<LogEntryProto> sound = readCopy();
        return (sound.isPresent() ? sound : readOriginal())
                .stream()
                        .flatMap(entry -> entry.getConfigurationEntry().getPeersList().stream())
                        .map(peer -> peer.getId().toStringUtf8())
                        .sorted()
                        .toList();
    }

    /** Whether Ratis's file makes no sense, and has no sound copy. */
    boolean isDamaged() throws IOException {
        return readCopy().isEmpty()
                && Lookups.exists(original)
                && readOriginal().isEmpty();
    }

    /** Call it before Ratis loads the shard. If a crash kept a later list from the copy, that is still in the log. */
    synchronized void mend() throws IOException {
        Optional<byte[]> sound = readCopy().map(LogEntryProto::toByteArray);
        if (sound.isEmpty()) {
            Files.deleteIfExists(copy);
            if (isDamaged()) {
                Files.delete(original);
            }
        } else if (!Arrays.equals(sound.get(), Lookups.read(original).orElse(null))) {
            replace(original, sound.get());
        }
    }

    /** The index of the entry that Ratis's file has, or -1. */
    public long index() throws IOException {
        return readOriginal().map(LogEntryProto::getIndex).orElse(-1L);
    }

    /** Keeps a copy from now on. */
    public synchronized void protect() throws IOException {
        isProtected = true;
        if (!Lookups.exists(copy)) {
            copyIfChanged();
        }
    }

    /** Call it whenever Ratis has written its file. */
    public synchronized void refresh() throws IOException {
        if (isProtected || Lookups.exists(copy)) {
            copyIfChanged();
        }
    }

    /** Each new leader logs the same list again, and an election should not wait for more syncs. */
    private void copyIfChanged() throws IOException {
        Optional<LogEntryProto> entry = readOriginal();
        if (entry.isPresent()
                && !entry.map(LogEntryProto::getConfigurationEntry)
                        .equals(readCopy().map(LogEntryProto::getConfigurationEntry))) {
            byte[] bytes = entry.get().toByteArray();
            replace(
                    copy,
                    ByteBuffer.allocate(bytes.length + Integer.BYTES)
                            .put(bytes)
                            .putInt(checksum(bytes))
                            .array());
        }
    }

    private Optional<LogEntryProto> readOriginal() throws IOException {
        byte[] bytes = Lookups.read(original).orElse(new byte[0]);
        try {
            return Optional.of(LogEntryProto.parseFrom(bytes)).filter(LogEntryProto::hasConfigurationEntry);
        } catch (InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    private Optional<LogEntryProto> readCopy() throws IOException {
        byte[] file = Lookups.read(copy).orElse(new byte[0]);
        byte[] bytes = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
        return bytes.length > 0 && ByteBuffer.wrap(file).getInt(bytes.length) == checksum(bytes)
                ? Optional.of(LogEntryProto.parseFrom(bytes))
                : Optional.empty();
    }

    private void replace(Path file, byte[] bytes) throws IOException {
        Durable.replace(file, copy.resolveSibling("members.unfinished"), bytes);
        Durable.sync(file.resolveSibling("."));
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
