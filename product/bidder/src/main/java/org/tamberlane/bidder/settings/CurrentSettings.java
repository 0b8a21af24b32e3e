package org.tamberlane.bidder.settings;

import java.util.function.Supplier;

/**
 * The settings in force, for any thread. Not a lambda, so that code compiled in the rehearsal meets the same class
 * afterwards.
 */
public final class CurrentSettings implements Supplier<Settings> {
    private volatile Settings settings;

    public CurrentSettings(Settings first) {
        settings = first;
    }

    public void set(Settings next) {
        settings = next;
    }

    @Override
    public Settings get() {
        return settings;
    }
}
