package org.tamberlane.audit.summary;

import org.jspecify.annotations.Nullable;

/** A win that is checked on its own. It has no {@code day} if its bid was too near midnight to tell. */
public record ListedWin(Settlement settlement, @Nullable String day) {}
