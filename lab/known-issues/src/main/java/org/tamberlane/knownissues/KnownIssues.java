package org.tamberlane.knownissues;

/** For the tests that show one of the README's known issues. */
public final class KnownIssues {
    private KnownIssues() {}

    /** Takes the assertion that a fix would pass. */
    public static void expectToFail(Runnable promise) {
        try {
            promise.run();
        } catch (AssertionError _) {
            return;
        }
        throw new AssertionError("a known issue is fixed");
    }

    /** For a test whose other cases leave the trigger out, and must keep the promise. */
    public static void expectToFailIf(boolean isTriggered, Runnable promise) {
        if (isTriggered) {
            expectToFail(promise);
        } else {
            promise.run();
        }
    }
}
