package org.tamberlane.campaign;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What people call a campaign or a group, and file it under. It decides no bid. */
public record Naming(@Nullable String name, List<String> labels) {
    public static final Naming NONE = new Naming(null, List.of());
}
