package org.tamberlane.node;

import java.io.IOException;
import org.tamberlane.node.config.FleetConfig;
import org.tamberlane.node.config.Role;

/**
 * The part of a role's start that reads the fleet file and compares it with the data folder, for {@code config check} to run. Each module lists its own in
 * {@code META-INF/services/org.tamberlane.node.StartCheck}.
 */
public interface StartCheck {
    Role role();

    /** Throws the {@link org.tamberlane.command.UserError} that would stop the node. It opens no port and changes no file. */
    void check(FleetConfig fleet) throws IOException;
}
