package org.tamberlane.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tamberlane.admin.fleet.Replicas;
import org.tamberlane.node.config.Role;
import org.tamberlane.status.NodeReport;
import org.tamberlane.status.Traffic;

class AdminWarmUpTest {
    /** An edit that was refused for another reason would leave the rest of its path cold. */
    @Test
    void itsEditsGoAllTheWayToTheirCommitOrTheirRefusal(@TempDir Path folder) throws Exception {
        var self = new NodeReport("a", Role.LEDGER, "r", List.of(), Traffic.NONE);
        try (var fleet = new TestFleet(folder, "a")) {
            assertThat(AdminWarmUp.rehearse(fleet.config(), new Replicas(() -> self, List::of, () -> List.of("a"))))
                    .map(line -> line.split(" ", -1)[1])
                    .containsExactly("201", "201", "200", "200", "200", "503");
        }
    }
}
