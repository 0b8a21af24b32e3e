package org.tamberlane.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenFoldersTest {
    @ParameterizedTest
    @CsvSource({"755, 777, true", "755, 1777, false", "755, 775, false", "750, 777, false"})
    void othersCanRenameOnlyInAFolderThatTheyCanReachAndWriteAndThatIsNotSticky(
            String parentMode, String mode, boolean isOpen, @TempDir Path dir) throws IOException {
        for (Path above = dir.toRealPath().getParent(); above != null; above = above.getParent()) {
            assumeTrue(Files.getPosixFilePermissions(above).contains(PosixFilePermission.OTHERS_EXECUTE));
        }
        Path data = Files.createDirectory(dir.resolve("data"));
        Files.setAttribute(dir, "unix:mode", Integer.parseInt(parentMode, 8));
        Files.setAttribute(data, "unix:mode", Integer.parseInt(mode, 8));

        assertThat(OpenFolders.letsOthersRename(data)).isEqualTo(isOpen);
    }
}
