package org.tamberlane.bidder.settings;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tamberlane.command.UserError;
import org.tamberlane.node.StartCheck;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;

/** Builds the settings that a bidder of each region would start with, and checks the signing keys against their fingerprints and the notes of this machine's bidders. */
public final class SettingsCheck implements StartCheck {
    @Override
    public Role role() {
        return Role.BIDDER;
    }

    @Override
    public void check(FleetConfig fleet) {
        fleet.regions().forEach(region -> Settings.of(fleet, region.name()).newTokens());
        fleet.signing().requirePinned();
        fleet.signing().requireNeededKeys();
        if (!Files.isReadable(fleet.dataDir())) {
            return;
        }
        try (DirectoryStream<Path> nodes = Files.newDirectoryStream(fleet.dataDir())) {
            for (Path node : nodes) {
                new KeyNotes(node, Runnable::run).requireUnchanged(fleet.signing());
            }
        } catch (IOException e) {
            throw new UserError("data_dir: cannot read " + fleet.dataDir() + ": " + e, e);
        }
    }
}
