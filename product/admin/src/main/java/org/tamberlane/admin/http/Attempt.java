package org.tamberlane.admin.http;

import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What came of one try of a {@link ConditionalWrite}. A try that can never succeed throws a {@link Problem} instead. */
public sealed interface Attempt<T> {
    record Made<T>(T result) implements Attempt<T> {}

    /**
     * Another write came first.
     *
     * @param byFence the write would loosen what was set after its fence
     * @param field names what the two writes both set. It is asked only when the write is given up
     * @param withDetails adds to the problem that ends the write, such as the stored version
     */
    record Refused<T>(boolean byFence, Supplier<String> field, UnaryOperator<Problem> withDetails)
            implements Attempt<T> {}

    static <T> Attempt<T> made(T result) {
        return new Made<>(result);
    }

    /** The write would loosen what was set after its fence. */
    static <T> Attempt<T> fenced(String field) {
        return new Refused<>(true, () -> field, problem -> problem);
    }

    /** What the write was worked out from has changed. */
    static <T> Attempt<T> overtaken(String field) {
        return new Refused<>(false, () -> field, problem -> problem);
    }
}
