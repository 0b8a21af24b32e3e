package org.tamberlane.profiles.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.tamberlane.node.config.FleetConfig;

/**
 * The fleet whose store it is. Keys, certificates and the ledger's origin can all change or be copied, so a fleet is known by its
 * nodes: one <em>mark</em> in common is enough, and each batch renews them all.
 */
public record Owner(List<String> marks) {
    /** Of a store that is empty. */
    public static final Owner NOBODY = new Owner(List.of());

    public static Owner of(FleetConfig fleet) {
        return new Owner(Stream.concat(
                        fleet.profiles().stream().map(node -> node.name() + " at " + node.linkAddress()),
                        fleet.ledgers().stream().map(node -> node.name() + " at " + node.linkAddress()))
                .toList());
    }

    /** Adds the mark of a profiles node's data folder, which outlasts a change of every address. */
    public Owner with(Path dataDir) throws IOException {
        Path file = dataDir.resolve("mark");
        if (!Files.exists(file) || Files.size(file) == 0) {
            Files.writeString(file, UUID.randomUUID().toString());
        }
        String mark = "folder " + UUID.nameUUIDFromBytes(Files.readAllBytes(file));
        return new Owner(Stream.concat(marks.stream(), Stream.of(mark)).toList());
    }

    public boolean admits(Owner fleet) {
        return marks.isEmpty() || !Collections.disjoint(marks, fleet.marks);
    }

    byte[] encode() {
        return String.join("\n", marks).getBytes(UTF_8);
    }

    static Owner decode(byte[] bytes) {
        return new Owner(new String(bytes, UTF_8).lines().toList());
    }
}
