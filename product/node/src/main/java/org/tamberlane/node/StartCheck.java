package org.tamberlane.node;

import java.io.IOException;
import java.util.List;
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

    /** What would not stop the node, but may not be meant. */
    default List<String> warnings(FleetConfig fleet) throws IOException {
        return List.of();
    }
}
