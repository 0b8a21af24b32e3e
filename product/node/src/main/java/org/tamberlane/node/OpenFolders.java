package org.tamberlane.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells whether every user of the machine can rename or delete a folder's entries. */
final class OpenFolders {
    private static final int STICKY = 01000;
    private static final int OTHERS_WRITE = 02;
    private static final int OTHERS_ENTER = 01;

    private OpenFolders() {}

    /** A mount point counts as closed, since a pod's own volume is one, and has mode 777. */
    static boolean letsOthersRename(Path folder) throws IOException {
        Path real = folder.toRealPath();
        Path parent = real.getParent();
        if ((modeOf(real) & (STICKY | OTHERS_WRITE)) != OTHERS_WRITE
                || parent == null
                || !Files.getAttribute(real, "unix:dev").equals(Files.getAttribute(parent, "unix:dev"))) {
            return false;
        }
        for (Path each = real; each != null; each = each.getParent()) {
            if ((modeOf(each) & OTHERS_ENTER) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int modeOf(Path folder) throws IOException {
        return (int) Files.getAttribute(folder, "unix:mode");
    }
}
