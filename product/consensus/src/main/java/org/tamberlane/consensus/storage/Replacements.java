package org.tamberlane.consensus.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.common.collect.Sets;

/** The removals that a replica has applied, and the replacements that it knows to have begun, each an empty file. Raft keeps only the present members. */
public record Replacements(Path folder) {
    private static final String REMOVED = "removed=";
    private static final String OWN = "own";

    public record Replacement(String leaving, String joining) {}

    public void note(Replacement begun) throws IOException {
        write(name(begun.leaving, begun.joining));
    }

    /** Takes an entry of the log. Only an earlier release's leader swaps two names in one. */
    public void note(Set<String> before, Set<String> after) throws IOException {
        for (String leaving : Sets.difference(before, after)) {
            write(REMOVED + leaving);
            for (String joining : Sets.difference(after, before)) {
                note(new Replacement(leaving, joining));
            }
        }
    }

    /** This replica was a member when it heard that its own replacement had begun. */
    public void noteOwn() throws IOException {
        write(OWN);
    }

    public boolean hasOwn() throws IOException {
        return names().contains(OWN);
    }

    public boolean hasRemoved(String member) throws IOException {
        return names().contains(REMOVED + member);
    }

    public boolean has(String leaving, String joining) throws IOException {
        return names().contains(name(leaving, joining));
    }

    private void write(String name) throws IOException {
        if (name.contains("/")) {
            throw new IOException(name + " does not name nodes");
        }
        Files.write(Files.createDirectories(folder).resolve(name), new byte[0]);
        Durable.syncTree(folder);
        Durable.sync(folder.resolve(".."));
    }

    /** Listed, since the names that are asked for may be any text. */
    private List<String> names() throws IOException {
        return Lookups.list(folder, ".*").stream()
                .map(file -> file.getFileName().toString())
                .toList();
    }

    private static String name(String leaving, String joining) {
        return leaving + "+" + joining;
    }
}
