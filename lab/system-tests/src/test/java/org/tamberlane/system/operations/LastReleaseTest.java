package org.tamberlane.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

class LastReleaseTest {
    private static final String COMMIT = "e23659a7";
    private static final String VERSION = "0.4.0-beta.2";
    private static final int FORMAT = 9;

    @Test
    void itsFleetRollsToThisBuild() throws Exception {
        Roll.from(COMMIT, FORMAT);
    }

    /** Archives of one version unpack to one folder, and the upgrade would overwrite the release to go back to. */
    @Test
    void thisBuildHasAVersionOfItsOwn() throws Exception {
        String version = XPathFactory.newInstance()
                .newXPath()
                .evaluate("/*/*[local-name()='version']", new InputSource("../../pom.xml"));
        assertThat(version).isNotBlank().isNotEqualTo(VERSION);
    }
}
