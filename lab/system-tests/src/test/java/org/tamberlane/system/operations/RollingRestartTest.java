package org.tamberlane.system.operations;

import org.junit.jupiter.api.Test;

class RollingRestartTest {
    @Test
    void fromTheOldestReleaseThatMayRunBesideThisOne() throws Exception {
        Roll.from("76440c80", 8);
    }

    @Test
    void toTheNextVersion() throws Exception {
        Roll.toTheNextVersion();
    }
}
