package org.tamberlane.command;

/** Has a node exit 0 at a SIGTERM that comes while it reads its arguments and settings, when it has nothing to drain. */
public final class EarlyStop {
    private static final Thread HOOK = new Thread(() -> Runtime.getRuntime().halt(0), "early-stop");

    private static boolean begun;

    private EarlyStop() {}

    /** Call {@link #end} before any exit, which would lose its status. */
    public static synchronized void begin() {
        Runtime.getRuntime().addShutdownHook(HOOK);
        begun = true;
    }

    /** Does nothing if it has not begun. If the process is stopping by then, it stops here. */
    public static synchronized void end() {
        if (!begun) {
            return;
        }
        begun = false;
        try {
            Runtime.getRuntime().removeShutdownHook(HOOK);
        } catch (IllegalStateException _) {
            Runtime.getRuntime().halt(0);
        }
    }
}
