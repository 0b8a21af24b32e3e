package org.tamberlane.bidder.settings;

import org.tamberlane.node.StartCheck;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;

/** Builds the settings that a bidder of each region would start with, and checks the signing keys against their fingerprints. */
public final class SettingsCheck implements StartCheck {
    @Override
    public Role role() {
        return Role.BIDDER;
    }

    @Override
    public void check(FleetConfig fleet) {
        fleet.regions().forEach(region -> Settings.of(fleet, region.name()).newTokens());
        fleet.signing().requirePinned();
    }
}
