package org.tamberlane.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** For the tests that show one of the README's known issues. */
final class KnownIssues {
    private KnownIssues() {}

    /** Takes the assertion that a fix would pass. */
    static void expectToFail(ThrowingCallable promise) {
        assertThatThrownBy(promise, "a known issue is fixed").isInstanceOf(AssertionError.class);
    }
}
