package org.tamberlane.command;

import java.util.Objects;

/** This build of Tamberlane. */
public final class Build {
    /** From the jar's manifest. Classes that were never packed have none. */
    public static final String VERSION =
            Objects.requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");

    private Build() {}
}
