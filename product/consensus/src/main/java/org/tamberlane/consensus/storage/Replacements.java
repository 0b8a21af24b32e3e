package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.common.collect.Sets;

/** The replacements and removals of members that a replica has applied, each an empty file. Raft keeps only the present members. */
public record Replacements(Path folder) {
    private static final String REMOVED = "removed=";

    public void note(Set<String> before, Set<String> after) throws IOException {
        for (String leaving : Sets.difference(before, after)) {
            write(REMOVED + leaving);
            for (String joining : Sets.difference(after, before)) {
                write(name(leaving, joining));
            }
        }
    }

    public boolean hasRemoved(String member) throws IOException {
        return names().contains(REMOVED + member);
    }

    public boolean has(String leaving, String joining) throws IOException {
        return names().contains(name(leaving, joining));
    }

    public boolean hasLeft(String member) throws IOException {
        return names().stream().anyMatch(name -> name.startsWith(name(member, "")));
    }

    private void write(String name) throws IOException {
        Files.write(Files.createDirectories(folder).resolve(name), new byte[0]);
        Durable.syncTree(folder);
        Durable.sync(folder.resolve(".."));
    }

    /** Listed, since the names that are asked for may be any text. */
    private List<String> names() throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    private static String name(String leaving, String joining) {
        return leaving + "+" + joining;
    }
}
