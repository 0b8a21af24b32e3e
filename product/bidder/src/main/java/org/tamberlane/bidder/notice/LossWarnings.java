package org.tamberlane.bidder.notice;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.tamberlane.escrow.spool.KeptFiles;
import org.tamberlane.escrow.spool.KeptShare;

/**
 * Keeps on disk the word of a loss for each audience that would lack a member if this process died now. This process forwards
 * none, and deletes each once its additions are safe. The next process finds the rest, and forwards them as any other. For the
 * thread that writes.
 */
final class LossWarnings {
    private static final KeptShare SHARE = KeptShare.LOST_ADDITIONS;

    /** Words of real losses have the queue of the first shard. A file goes only whole, so these need their own. */
    private static final int QUEUE = 1;

    private final KeptFiles files;
    private final LongFunction<byte[]> wordOf;
    private final Map<Long, KeptFiles.Ending> byAudience = new HashMap<>();

    /** These go once the file that replaces theirs is synced. */
    private final List<KeptFiles.Ending> replaced = new ArrayList<>();

    LossWarnings(KeptFiles files, LongFunction<byte[]> wordOf) {
        this.files = files;
        this.wordOf = wordOf;
    }

    /** Writes those that are missing. If it {@code syncs}, it also lets go of all others. */
    void keepFor(Set<Long> audiences, boolean syncs) {
        if (syncs && replaced.isEmpty() && !audiences.containsAll(byAudience.keySet())) {
            replaced.addAll(byAudience.values());
            byAudience.clear();
            files.closeFile(SHARE, QUEUE);
        }
        int before = byAudience.size();
        for (long audience : audiences) {
            byAudience.computeIfAbsent(audience, _ -> files.add(SHARE, QUEUE, wordOf.apply(audience)));
        }
        if (byAudience.size() > before) {
            files.write(syncs);
        }
        if (!replaced.isEmpty() && byAudience.keySet().containsAll(audiences) && files.isSynced(SHARE)) {
            replaced.forEach(warning -> warning.end(true));
            replaced.clear();
            files.deleteSettled();
        }
    }
}
