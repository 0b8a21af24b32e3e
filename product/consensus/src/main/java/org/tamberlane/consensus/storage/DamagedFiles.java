package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** The folder in which a node keeps what it has set aside. Only a copy of a whole shard is ever read again. */
record DamagedFiles(Path folder) {
    private static final String SHARD = "log-";

    /** Takes those of the files that exist. */
    Path take(List<Path> files) throws IOException {
        Path aside = newFolder("files-");
        for (Path file : files) {
            if (Lookups.exists(file)) {
                Files.move(file, aside.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        return aside;
    }

    Path copy(Path file) throws IOException {
        return Files.copy(file, newFolder("files-").resolve(file.getFileName()));
    }

    /** Keeps a shard as it is. That takes little room, since only the files that are {@code changing} are really copied. */
    Path copyShard(Path root, List<Path> changing) throws IOException {
        Path draft = Files.createDirectories(folder).resolve("unfinished");
        FileUtils.deleteFully(draft);
        Path copy = Files.createDirectories(draft).resolve(root.getFileName());
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Path target = copy.resolve(root.relativize(path));
                if (changing.contains(path) || !link(target, path)) {
                    Files.copy(path, target, StandardCopyOption.COPY_ATTRIBUTES);
                }
            }
        }
        Durable.syncTree(draft);
        Path aside = Files.move(draft, newFolder(SHARD), StandardCopyOption.ATOMIC_MOVE);
        Durable.sync(folder);
        return aside;
    }

    /** The copies of a shard that have their witness mark, the newest first. */
    List<ShardFolder> witnessedCopiesOf(ShardFolder shard) throws IOException {
        Map<FileTime, List<ShardFolder>> byTime = new TreeMap<>();
        for (Path aside : Lookups.list(folder, SHARD + "[0-9]+")) {
            ShardFolder copy = shard.in(aside);
            Lookups.attributes(copy.witnessMark())
                    .ifPresent(mark -> byTime.computeIfAbsent(mark.lastModifiedTime(), _ -> new ArrayList<>())
                            .add(copy));
        }
        return byTime.values().stream().flatMap(List::stream).toList().reversed();
    }

    /** False for a folder, and on a file system that has no hard links. */
    static boolean link(Path link, Path file) throws IOException {
        try {
            Files.createLink(link, file);
            return true;
        } catch (UnsupportedOperationException | FileSystemException _) {
            return false;
        }
    }

    private Path newFolder(String prefix) throws IOException {
        return Files.createTempDirectory(Files.createDirectories(folder), prefix);
    }
}
