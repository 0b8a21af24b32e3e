package org.tamberlane.bidder.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.tamberlane.node.StartCheck;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;

/** Builds the settings that a bidder of each region would start with, and compares the keys with those that bidders here last had. */
public final class SettingsCheck implements StartCheck {
    @Override
    public Role role() {
        return Role.BIDDER;
    }

    @Override
    public void check(FleetConfig fleet) throws IOException {
        fleet.regions().forEach(region -> Settings.of(fleet, region.name()).newTokens());
        if (Files.isDirectory(fleet.dataDir()) && Files.isReadable(fleet.dataDir())) {
            try (Stream<Path> folders = Files.list(fleet.dataDir())) {
                folders.sorted()
                        .forEach(folder -> KeyRecord.requireUnchanged(
                                folder, fleet.signing().keys()));
            }
        }
    }
}
