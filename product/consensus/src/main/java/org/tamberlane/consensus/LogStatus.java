package org.tamberlane.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tamberlane.consensus.gate.Gate;

/**
 * One replica's view of one shard's log.
 *
 * @param members the voters according to the log, which a change of members updates
 */
public record LogStatus(
        Gate.Stage stage,
        long term,
        @Nullable String leader,
        long committedIndex,
        long appliedIndex,
        List<String> members) {}
