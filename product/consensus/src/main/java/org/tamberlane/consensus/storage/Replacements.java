package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** The replacements of members that a replica has applied, each an empty file. Raft keeps only the present members. */
public record Replacements(Path folder) {
    public void note(Set<String> before, Set<String> after) throws IOException {
        for (String leaving : before) {
            for (String joining : after) {
                if (!after.contains(leaving) && !before.contains(joining)) {
                    Files.createDirectories(folder);
                    Files.write(folder.resolve(name(leaving, joining)), new byte[0]);
                    Durable.syncTree(folder);
                    Durable.sync(folder.resolve(".."));
                }
            }
        }
    }

    public boolean has(String leaving, String joining) throws IOException {
        return names().contains(name(leaving, joining));
    }

    public boolean hasLeft(String member) throws IOException {
        return names().stream().anyMatch(name -> name.startsWith(name(member, "")));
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
